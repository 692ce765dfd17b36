package packetlog

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

func TestWhatAFailedSyncLostIsWrittenAgain(t *testing.T) {
	s := open(t.TempDir())
	add(s, "red", 1)
	s.Work()
	g := s.segments[0]
	synced := g.size
	s.syncFile = func(...string) error { return errors.New("the disk fails") }
	add(s, "red", 2)
	s.Work()
	failed := g.size
	if s.syncedTail(9) > 0 {
		t.Error("the tail may be removed, though it is the only copy")
	}
	s.syncFile = func(...string) error { return nil }
	add(s, "red", 3)
	s.Work()
	if s.Work(); s.syncedTail(9) != 9 {
		t.Error("the tail is kept, though all is synced")
	}

	data := contents(t, s.dir)
	clear(data[synced:failed]) // The power fails.
	if err := os.WriteFile(s.pathOf(g), data[:g.size], 0o600); err != nil {
		t.Fatal(err)
	}
	expectRead(t, replay(open(s.dir), "red"), Span{Until: never}, 1, 2, 3)
}

func TestWhatCouldNotBeReadIsHandedInAfterARestart(t *testing.T) {
	for _, atStart := range []bool{false, true} {
		s := open(t.TempDir())
		add(s, "red", 1, 2)
		s.Work()
		s = open(s.dir)
		path, away := s.pathOf(s.segments[0]), filepath.Join(t.TempDir(), "away")
		if err := errors.Join(os.Rename(path, away), os.Symlink(path, path)); err != nil {
			t.Fatal(err)
		}
		if atStart {
			s = open(s.dir)
		}
		expectRead(t, replay(s, "red"), Span{Until: never})
		s.Work()
		if err := os.Rename(away, path); err != nil {
			t.Fatal(err)
		}

		s = open(s.dir)
		s.End("red", feed.Offsets{{Source: 1, Before: never}})
		u := s.Late(1)
		if u == nil || len(u.Logs) != 1 || len(u.Logs[0].Runs) != 2 {
			t.Fatalf("the upload is %+v (it failed at the start: %v)", u, atStart)
		}
		s.HandedIn(u)
		s.Work()
		if left, _ := os.ReadDir(s.dir); len(left) > 0 {
			t.Errorf("%v is left", left)
		}
	}
}

func TestAHistoryKeepsABurstUntilItIsSaved(t *testing.T) {
	var h History
	New(second(0), "red", new(Pool), nil, nil).Open(&h, Origin{Source: 1, Stream: trunk.NewStream(1, 1)})
	p := trunk.Packet{Payload: make([]byte, 1000)}
	first := h.Append(second(1), &p)
	for range 30_000 {
		h.Append(second(1), &p)
	}
	if !h.Read(first, new(trunk.Packet)) {
		t.Error("its first packet is gone")
	}
	h.Checkpoint(second(1), second(1))
	h.pass(second(1))
	for range 20 {
		h.Append(second(2), &p)
	}
	if h.Size() > maxPages*pageSize {
		t.Errorf("once it is saved, the history has %d bytes", h.Size())
	}
}
