package load

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/room"
)

func load(t *testing.T, name string) *scenario.Scenario {
	s, err := scenario.Load("../../../scenarios/" + name + ".yaml")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestTheSeedChangesTheOrderButNotTheLoad(t *testing.T) {
	s := load(t, "main")
	var orders [][]int
	for _, seed := range []uint64{7, 7, 8} {
		s.Seed = seed
		var sizes []int
		bySize, odd, viewers := map[int]int{}, 0, 0
		for _, v := range plan(s) {
			sizes, viewers = append(sizes, v.speakers), viewers+v.viewers
			bySize[v.speakers]++
			if v.odd != nil {
				odd++
			}
		}
		if diff := cmp.Diff(map[int]int{2: 40, 4: 80, 6: 120, 8: 80, 9: 80}, bySize); diff != "" || odd != 80 || viewers != 3000 {
			t.Errorf("seed %d: %d odd guests, %d viewers, sizes %s", seed, odd, viewers, diff)
		}
		orders = append(orders, sizes)
	}
	if !slices.Equal(orders[0], orders[1]) || slices.Equal(orders[0], orders[2]) {
		t.Error("the order of the rooms does not follow from the seed")
	}
}

func TestRoomsOpenInTheRampOrAtTheirStart(t *testing.T) {
	const s = time.Second
	venues := plan(&scenario.Scenario{Ramp: 4 * s, Rooms: []scenario.Group{
		{Count: 2, Speakers: map[int]float64{1: 1}},
		{Count: 2, Speakers: map[int]float64{1: 1}, Start: new(0 * s)},
		{Count: 2, Speakers: map[int]float64{1: 1}, Start: new(10 * s), OpenOver: 2 * s},
	}})
	var got []time.Duration
	for _, v := range venues {
		got = append(got, v.opens)
	}
	if diff := cmp.Diff([]time.Duration{-4 * s, -2 * s, 0, 0, 10 * s, 11 * s}, got); diff != "" {
		t.Error(diff)
	}
}

func TestViewersFollowZipfUpToTheCap(t *testing.T) {
	for _, test := range []struct {
		viewers scenario.Viewers
		want    []int
	}{
		{scenario.Viewers{Total: 11, Zipf: 1}, []int{6, 3, 2}},
		{scenario.Viewers{Total: 9}, []int{3, 3, 3}},
		{scenario.Viewers{Total: 110_000, Zipf: 1}, []int{50_000, 36_000, 24_000}},
		{scenario.Viewers{Total: 200_000, Zipf: 1}, []int{50_000, 50_000, 50_000}},
	} {
		if diff := cmp.Diff(test.want, dealViewers(&scenario.Group{Count: 3, Viewers: test.viewers})); diff != "" {
			t.Errorf("%+v: %s", test.viewers, diff)
		}
	}
}

func TestEveryChangeThatIsPickedIsValid(t *testing.T) {
	draw := rand.New(rand.NewPCG(1, 2))
	seats, _, _ := room.Seats{}.Apply(room.Change{Op: room.Join, Speaker: room.Host, By: room.Host})
	made := map[room.Op]int{}
	for range 2000 {
		op := opAt(scenario.SeatOps{Join: 2, Leave: 1, Kick: 1, Mute: 2, Unmute: 2}, 8*draw.Float64())
		c, ok := target(seats, op, draw)
		if op == room.Join && seats.Taken() < room.MaxSeats {
			var invitation room.Event
			seats, invitation, _ = seats.Apply(room.Change{Op: room.Invite, By: room.Host})
			c, ok = room.Change{Op: room.Join, Speaker: invitation.Speaker, By: invitation.Speaker}, true
		}
		if !ok {
			continue
		}
		next, _, err := seats.Apply(c)
		if err != nil || next.Seat == seats.Seat {
			t.Fatalf("%+v makes no difference to %+v: %v", c, seats, err)
		}
		seats = next
		made[op]++
	}
	if len(made) != 5 {
		t.Errorf("made only %v", made)
	}
}
