package placement_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	. "kiteline.dev/kiteline/internal/control/controltest"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// bySources names a room's sources, those that have been dismissed in brackets.
func bySources(p room.Placement) string {
	var names []string
	for _, s := range p.Sources {
		if names = append(names, s.Node); s.To != 0 {
			names[len(names)-1] = fmt.Sprintf("(%s)", s.Node)
		}
	}
	return strings.Join(names, " ")
}

func commitTo(w *World, id room.ID, end clock.Time) {
	head := feed.Head{Profile: feed.Standard, Next: 2, Recent: make([]feed.Ref, 2)}
	head.Anchors = []feed.Anchor{{At: end.Add(-feed.SegmentDuration)}}
	w.Do(ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(id), head.Encode())}})
}

func TestADismissedSourceIsListedUntilTheHeadHasPassedIt(t *testing.T) {
	w := NewWorld(t, Config{}, 3, 1)
	id := w.Open(1, Pairs)[0]
	w.Want(bySources, Counts{"relay-0 relay-1": 1})
	w.Pass(time.Second)
	w.Node("relay-0").Dead = true
	commitTo(w, id, w.Now.Add(room.MoveTime))
	w.Pass(time.Minute)
	w.Want(bySources, Counts{"(relay-0) relay-1 relay-2": 1})
	commitTo(w, id, w.Now)
	w.Pass(time.Second)
	w.Want(bySources, Counts{"relay-1 relay-2": 1})
}

func TestARoomOfFormat5GetsTheRelaysThatMayHaveItOnDiskAsSources(t *testing.T) {
	for epoch, want := range map[uint64]string{1: "(relay-0) (relay-1) relay-", 2: "(relay-2) (relay-0) (relay-1) relay-"} {
		w := NewWorld(t, Config{}, 3, 1)
		id := w.Open(1, Pairs)[0]
		r, _ := w.Mirror.Room(id)
		r.Placement.Sources, r.Placement.Version, r.Placement.Relay.Epoch = nil, epoch, epoch
		w.Do(ledger.Place(id, r.PlacementRev, r.Placement))
		for i := range 3 {
			w.Start(ledger.Relay, i, fmt.Sprint("z", i))
		}
		w.Pass(time.Second)
		if r, _ = w.Mirror.Room(id); !strings.HasPrefix(bySources(r.Placement), want) {
			t.Errorf("with a primary of epoch %d its sources are %s, want %s...", epoch, bySources(r.Placement), want)
		}
	}
}

// A relay drops the packets that its source's offset has passed, whichever relay that offset was for.
func TestNoSourcesIDIsGivenOutAgainAfterAColdStartHasLostIt(t *testing.T) {
	w := NewWorld(t, Config{}, 4, 1)
	id := w.Open(1, Pairs)[0]
	before, _ := w.Mirror.Room(id)
	w.Node("relay-1").Dead = true
	w.Pass(10 * time.Second)
	lost, _ := w.Mirror.Room(id)
	former := lost.Placement.Sources[len(lost.Placement.Sources)-1]

	w.Node(former.Node).Dead = true
	rev := w.Do(ledger.Txn{Then: []ledger.Op{ledger.PutJSON(ledger.PlaceKey(id), before.Placement), ledger.NoteColdStart()}}).Rev
	if w.Do(ledger.Reassign(id, rev, lost.Placement)).OK {
		t.Fatal("a plan from before the cold start is carried out after it")
	}
	w.Pass(10 * time.Second)
	now, _ := w.Mirror.Room(id)
	p := &now.Placement
	if p.Standby.Vacant() || p.Standby.Node == former.Node || p.Standby.Node == "relay-1" {
		t.Fatalf("the room's standby is %v", p.Standby)
	}
	for _, s := range p.Sources {
		if s.From > former.From && s.ID <= former.ID {
			t.Errorf("%s is source %d, after %s was %d", s.Node, s.ID, former.Node, former.ID)
		}
	}
}
