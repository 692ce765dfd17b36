package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

func putSeats(id room.ID, version uint64) ledger.Op {
	return ledger.PutJSON(ledger.SeatsKey(id), room.Seats{Version: version})
}

func putAssignments(id room.ID, relay, standby, mixer string) ledger.Op {
	return ledger.PutJSON(ledger.PlaceKey(id), room.Placement{
		Relay: room.Assignment{Node: relay}, Standby: room.Assignment{Node: standby}, Mixer: room.Assignment{Node: mixer},
	})
}

func TestAShareHoldsOnlyItsNodesRooms(t *testing.T) {
	l, d := memory.New(), ledger.NewDispatcher()
	share := d.Open("relay-0", ledger.Holdings{})
	var now clock.Time
	var rev int64
	step := func(what string, want []string, ops ...ledger.Op) {
		t.Helper()
		write(t, l, ops...)
		u := l.Since(ledger.StatePrefix, rev)
		d.Apply(now, u)
		rev = u.Rev
		var got []string
		select {
		case <-share.C:
			u, _ := share.Take()
			for _, e := range u.Events {
				got = append(got, map[bool]string{true: "-"}[e.Deleted]+e.Key[len(ledger.StatePrefix):])
			}
			if u.Rev != rev || want == nil {
				t.Errorf("%s: the share woke at revision %d, and the ledger is at %d", what, u.Rev, rev)
			}
		default:
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s: the node was sent %v, want %v", what, got, want)
		}
	}
	step("two rooms open", []string{"place/a", "seats/a"}, putSeats("a", 1),
		putAssignments("a", "relay-0", "", ""), putSeats("b", 1), putAssignments("b", "relay-1", "", ""))
	step("another's room changes", nil, putSeats("b", 2))
	step("its own room changes", []string{"seats/a"}, putSeats("a", 2))
	step("a node starts", []string{"nodes/edge-0"}, ledger.PutJSON(ledger.NodeKey("edge-0"), ledger.Node{}))
	step("a new assignment brings the seats", []string{"place/b", "seats/b"}, putAssignments("b", "relay-1", "relay-0", ""))
	step("it loses both assignments", []string{"place/a", "place/b"},
		putAssignments("a", "relay-1", "", ""), putAssignments("b", "relay-1", "", ""))
	now = now.Add(room.MoveTime + time.Second)
	step("a kick while it may still be forwarding", []string{"seats/a"}, putSeats("a", 3))
	step("it regains one assignment", []string{"place/b"}, putAssignments("b", "relay-0", "", ""))
	now = now.Add(time.Minute)
	step("a later kick takes the lost room away", []string{"-place/a", "-seats/a"}, putSeats("a", 4))
	step("the lost room changes again", nil, putSeats("a", 5))
	step("a room is retired", []string{"-place/b", "-seats/b"}, ledger.Retire("b").Then...)
}

// A node moves at random among dispatchers that lag and lose their history. Its mirror must
// always show the ledger as it was at the mirror's revision, with every room in which it had an assignment.
func TestAShareIsTheLedgerAtOneRevision(t *testing.T) {
	for seed := range uint64(50) {
		random, l := rand.New(rand.NewPCG(seed, 0)), memory.New()
		node := func() string { return fmt.Sprint("node-", random.IntN(8)) }
		whole, history := ledger.NewMirror(), map[int64][]ledger.Room{}
		dispatchers, fed := [...]*ledger.Dispatcher{ledger.NewDispatcher(), ledger.NewDispatcher()}, [2]int64{}
		mirror, share := ledger.NewMirror(), dispatchers[0].Open("node-0", ledger.Holdings{})
		for i := range 400 {
			id := room.ID(fmt.Sprint("room-", random.IntN(6)))
			write(t, l, [][]ledger.Op{
				{putSeats(id, uint64(i))}, {putSeats(id, uint64(i)), putAssignments(id, node(), node(), node())},
				{putAssignments(id, node(), "", node())}, ledger.Retire(id).Then,
			}[random.IntN(4)]...)
			whole.Apply(l.Since(ledger.StatePrefix, whole.Rev()))
			history[whole.Rev()] = whole.Rooms()

			k := random.IntN(len(dispatchers))
			u := l.Since(ledger.StatePrefix, fed[k]*int64(min(1, random.IntN(10))))
			dispatchers[k].Apply(clock.Time(i)*clock.Time(time.Second), u)
			fed[k] = u.Rev
			if random.IntN(10) == 0 {
				share.Close()
				share = dispatchers[random.IntN(len(dispatchers))].Open("node-0", holdingsOf(mirror))
			}
			if random.IntN(3) == 0 {
				continue
			}
			if u, ok := share.Take(); ok {
				mirror.Apply(u)
			}
			want := slices.DeleteFunc(slices.Clone(history[mirror.Rev()]), func(r ledger.Room) bool {
				_, held := mirror.Room(r.ID)
				return !held && !slices.Contains([]string{r.Placement.Relay.Node, r.Placement.Standby.Node, r.Placement.Mixer.Node}, "node-0")
			})
			if got := mirror.Rooms(); len(got)+len(want) > 0 && !cmp.Equal(want, got) {
				t.Fatalf("seed %d, revision %d:\n%s", seed, mirror.Rev(), cmp.Diff(want, got))
			}
		}
	}
}

func holdingsOf(m *ledger.Mirror) ledger.Holdings {
	held := ledger.Holdings{Rev: m.Rev(), Keys: map[string]int64{}}
	for _, r := range m.Rooms() {
		held.Keys[ledger.SeatsKey(r.ID)], held.Keys[ledger.PlaceKey(r.ID)] = r.SeatsRev, r.PlacementRev
	}
	return held
}

func TestAnEtcdThatIsNotOursSendsEveryRoom(t *testing.T) {
	t.Parallel()
	c, m := startEtcd(t), ledger.NewMirror()
	go m.FollowShare(t.Context(), c, "relay-0")
	must(t, m.WaitFor(t.Context(), write(t, c, putSeats("a", 1), putAssignments("a", "relay-0", "", ""), putSeats("b", 1))))
	if len(m.Rooms()) != 2 {
		t.Errorf("the mirror holds %v", m.Rooms())
	}
}
