package publish

import (
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
)

// wantCheckpoint collects every pack that can be, and checks the furthest checkpoint that is left of a room.
func (w *world) wantCheckpoint(id room.ID, want feed.Part) {
	w.t.Helper()
	writers, err := ledger.Writers(w.t.Context(), w)
	w.must(err)
	var got feed.Part
	for _, writer := range writers {
		for _, seq := range writer.Marked {
			name := feed.PackID{Writer: writer.ID, Seq: seq}
			entries, err := pack.Contents(name, w.packs[name])
			w.must(err)
			for _, e := range entries {
				if e.Kind == pack.Checkpoint && e.Room == id {
					head, err := feed.DecodeHead(pack.Slice(w.packs[name], e.Ref))
					w.must(err)
					got = max(got, head.Next)
				}
			}
		}
	}
	if got != want {
		w.t.Fatalf("the furthest checkpoint of %s is at part %d, want %d", id, got, want)
	}
}

func TestASteadyFeedIsCheckpointedInItsOwnPacks(t *testing.T) {
	w, m := started(t)
	for _, part := range []string{"a", "b", "c", "d", "."} {
		m.add("red", part)
		m.settle()
	}
	if w.wantCheckpoint("red", 4); m.Counts().Packs != 5 {
		t.Errorf("five commits took %d packs", m.Counts().Packs)
	}
}

func TestRefusedPartsAreInNoCheckpoint(t *testing.T) {
	w, m := started(t)
	m.add("red", "a")
	m.settle()
	m.add("red", "bcdef")
	m.add("blue", "x")
	w.kick("red")
	m.want("red resume 1, blue committed 1")
	w.wantCheckpoint("red", 1)
}

func TestABacklogAndAnEndAreCheckpointedAtOnce(t *testing.T) {
	w, m := started(t)
	m.add("red", "abcd")
	m.add("blue", "xy.")
	m.settle()
	w.wantCheckpoint("red", 4)
	w.wantCheckpoint("blue", 2)
}

func TestACheckpointInAVoidPackIsSavedAgain(t *testing.T) {
	w, m := started(t)
	m.add("red", "ab.")
	for range 3 { // the parts' write, their commit, and the checkpoint's write
		m.run(m.poll()...)
	}
	writers, err := ledger.Writers(t.Context(), w)
	w.must(err)
	w.must(ledger.Settle(t.Context(), w, writers[0], 2, 2))
	m.settle()
	w.wantCheckpoint("red", 2)
}
