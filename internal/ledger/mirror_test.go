package ledger_test

import (
	"context"
	"testing"

	"github.com/google/go-cmp/cmp"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/room"
)

func TestMirrorTellsWhatChanged(t *testing.T) {
	l, m := memory.New(), ledger.NewMirror()
	catchUp := func() { m.Apply(l.Since(ledger.StatePrefix, m.Rev())) }
	seats := func(id room.ID, version uint64) ledger.Op {
		return ledger.PutJSON(ledger.SeatsKey(id), room.Seats{Version: version})
	}
	write(t, l, seats("b", 1), seats("a", 1), ledger.PutJSON(ledger.PlaceKey("a"), room.Placement{Version: 4}))
	catchUp()
	sub := m.Subscribe()
	defer sub.Close()
	expect := func(step string, want ledger.Changes, rooms ...ledger.Room) {
		t.Helper()
		<-sub.C
		if diff := cmp.Diff(want, sub.Take()) + cmp.Diff(rooms, m.Rooms()); diff != "" {
			t.Fatalf("%s:\n%s", step, diff)
		}
	}
	a := ledger.Room{ID: "a", Seats: room.Seats{Version: 1}, SeatsRev: 2, Placement: room.Placement{Version: 4}, PlacementRev: 2}
	b := ledger.Room{ID: "b", Seats: room.Seats{Version: 1}, SeatsRev: 2}
	expect("at first all is new", ledger.Changes{Rooms: []room.ID{"a", "b"}, Nodes: true}, a, b)

	stale := l.Since(ledger.StatePrefix, 0)
	write(t, l, seats("b", 2))
	b.Seats.Version, b.SeatsRev = 3, write(t, l, seats("b", 3))
	catchUp()
	m.Apply(stale)
	expect("changes merge, and never go back", ledger.Changes{Rooms: []room.ID{"b"}}, a, b)

	write(t, l, ledger.Delete(ledger.SeatsKey("a")), ledger.Delete(ledger.PlaceKey("a")))
	m.Apply(l.Since(ledger.StatePrefix, 0))
	expect("a snapshot tells of what it lacks", ledger.Changes{Rooms: []room.ID{"a", "b"}, Nodes: true}, b)
}

func TestMirrorOfTheNodesAlone(t *testing.T) {
	onBoth(t, func(t *testing.T, l ledger.Ledger) {
		m := ledger.NewMirror()
		go m.FollowNodes(t.Context(), l)
		must(t, m.WaitFor(t.Context(), 1))
		write(t, l, ledger.PutJSON(ledger.SeatsKey("a"), room.Seats{}))
		want, err := ledger.Register(t.Context(), l, ledger.Node{Name: "store-0", Role: ledger.Store, Zone: "z0"})
		must(t, err)
		must(t, m.WaitFor(t.Context(), want.Rev))
		if diff := cmp.Diff([]ledger.Node{want}, m.Nodes(ledger.Store)); diff != "" || len(m.Nodes(ledger.Relay))+len(m.Rooms()) > 0 {
			t.Errorf("the mirror holds %v and %v:\n%s", m.Nodes(), m.Rooms(), diff)
		}

		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		if m.WaitFor(ctx, want.Rev+1) == nil {
			t.Error("the mirror has reached a revision that the ledger has not")
		}
	})
}

func TestSeatsThatCameAheadOfTheLedgerStayUntilItHasLaterOnes(t *testing.T) {
	l, m := memory.New(), ledger.NewMirror()
	var updates []ledger.Update
	for version := range uint64(4) {
		after := l.Since(ledger.StatePrefix, 0).Rev
		write(t, l, ledger.PutJSON(ledger.SeatsKey("a"), room.Seats{Version: version}))
		updates = append(updates, l.Since(ledger.StatePrefix, after))
	}
	expect := func(step string, want uint64) {
		t.Helper()
		if r, _ := m.Room("a"); r.Seats.Version != want || r.SeatsRev != updates[want].Rev {
			t.Errorf("%s: version %d at revision %d, want version %d", step, r.Seats.Version, r.SeatsRev, want)
		}
	}
	if m.Reseat("a", room.Seats{Version: 2}, updates[2].Rev) {
		t.Error("the mirror takes the seats of a room that it does not hold")
	}
	m.Apply(updates[0])
	m.Reseat("a", room.Seats{Version: 2}, updates[2].Rev)
	m.Reseat("a", room.Seats{Version: 1}, updates[1].Rev)
	expect("sent out of order", 2)
	updates[1].Snapshot = true
	m.Apply(updates[1])
	expect("after an earlier snapshot", 2)
	m.Apply(updates[3])
	expect("after a later change", 3)
}
