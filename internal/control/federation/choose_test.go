package federation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/wire/api"
)

func member(name string, rooms, left int) Member {
	return Member{
		Cell: ledger.Cell{ID: name, Name: name, State: ledger.CellActive}, Status: Status{Capacity: api.Capacity{Rooms: rooms, RoomsLeft: left}},
	}
}

func TestChoose(t *testing.T) {
	half, light, full, draining, silent := member("half", 50, 50), member("light", 10, 90),
		member("full", 100, 0), member("draining", 0, 100), member("silent", 0, 0)
	draining.State, silent.Err = ledger.CellDraining, errors.New("silent")
	half.Nodes, draining.Nodes = []string{"relay-h"}, []string{"relay-d"}
	half.Capacity.Sites = []api.Site{{Name: "paris", RoomsLeft: 3}, {Name: "oslo"}}
	light.Capacity.Sites = []api.Site{{Name: "oslo", RoomsLeft: -1}}
	noCodec := member("no-codec", 0, 0)
	noCodec.Capacity.Kinds = []api.RoomKind{{Engine: "real", Profile: "standard"}, {Engine: "synthetic", Profile: "standard", RoomsLeft: 9}}
	all := []Member{draining, full, half, light, silent}
	for _, c := range []struct {
		members []Member
		ask     api.NewRoom
		want    []string
	}{
		{all, api.NewRoom{}, []string{"half light", "light half"}},
		{all, api.NewRoom{Site: "nowhere"}, []string{"half light", "light half"}},
		{all, api.NewRoom{Site: "paris"}, []string{"half light"}},
		{all, api.NewRoom{Site: "oslo"}, []string{"light half"}},
		{all, api.NewRoom{Relay: "relay-h"}, []string{"half"}},
		{all, api.NewRoom{Relay: "relay-d"}, []string{""}},
		{[]Member{draining, full, silent}, api.NewRoom{}, []string{"full"}},
		{[]Member{full, noCodec}, api.NewRoom{Engine: "synthetic"}, []string{"no-codec"}},
		{[]Member{half, noCodec}, api.NewRoom{}, []string{"half"}},
	} {
		var got []string
		for seed := range uint64(100) {
			got = append(got, strings.Join(choose(c.members, c.ask, rand.New(rand.NewPCG(seed, 0))), " "))
		}
		if got = slices.Compact(slices.Sorted(slices.Values(got))); !slices.Equal(got, c.want) {
			t.Errorf("%+v gets the plans %q, want %q", c.ask, got, c.want)
		}
	}
}

// fill opens 20,000 rooms in 90 s through 15 nodes, each with news that is up to pollInterval old. It returns the
// widest gap between the cells' fills at the end, and the most rooms that one cell got in a second.
func fill(cells []Member, random *rand.Rand) (gap float64, burst int) {
	const rooms, nodes, period = 20_000, 15, 90 * time.Second
	cells = slices.Clone(cells)
	news, heard, perSecond := make([][]Member, nodes), make([]time.Duration, nodes), map[string]int{}
	for i := range rooms {
		now, node := period*time.Duration(i)/rooms, random.IntN(nodes)
		if news[node] == nil || now-heard[node] >= pollInterval {
			news[node], heard[node] = slices.Clone(cells), now
		}
		id := choose(news[node], api.NewRoom{}, random)[0]
		c := &cells[slices.IndexFunc(cells, func(m Member) bool { return m.ID == id })].Capacity
		c.Rooms, c.RoomsLeft = c.Rooms+1, max(0, c.RoomsLeft-1)
		second := fmt.Sprint(id, now/time.Second)
		perSecond[second]++
		burst = max(burst, perSecond[second])
	}
	share := func(m Member) float64 { return float64(m.Capacity.Rooms) / float64(m.size()) }
	return share(slices.MaxFunc(cells, byFill)) - share(slices.MinFunc(cells, byFill)), burst
}

func TestCellsFillEvenlyAndNoneGetsAHerd(t *testing.T) {
	for name, cells := range map[string][]Member{
		"equal":     {member("a", 0, 5000), member("b", 0, 5000), member("c", 0, 5000), member("d", 0, 5000), member("e", 0, 5000)},
		"unequal":   {member("a", 0, 7000), member("b", 0, 7000), member("c", 0, 5000), member("d", 0, 4000), member("e", 0, 2000)},
		"one added": {member("a", 3000, 6000), member("b", 3000, 6000), member("c", 3000, 6000), member("d", 3000, 6000), member("e", 0, 9000)},
	} {
		gap, burst := fill(cells, rand.New(rand.NewPCG(1, 2)))
		if gap > 0.02 || burst > 125 { // 222 rooms open in a second.
			t.Errorf("%s: the cells' fills differ by %.1f%%, and one got %d rooms in a second", name, 100*gap, burst)
		}
	}
}
