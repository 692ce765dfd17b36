package packetlog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/space"
	"kiteline.dev/kiteline/internal/wire/addendum"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

func second(n int) clock.Time { return clock.Time(1_800_000_000e9).Add(time.Duration(n) * time.Second) }

func savedTo(n int) feed.Offsets { return feed.Offsets{{Source: 1, Before: second(n)}} }

func open(dir string) *Store {
	s := Open(dir, 64<<20)
	s.Space = func(string) (free, size space.Amount, _ error) {
		return space.Amount{Bytes: 1 << 40, Inodes: space.Unlimited}, size, nil
	}
	return s
}

// said returns a run of one packet, which is numbered as the second in which it was captured and arrived.
func said(id room.ID, n int) trunk.Run {
	p := trunk.Packet{Seq: int64(n), Payload: fmt.Appendf(nil, "%s says %d.", id, n)}
	p.Capture = second(n)
	return trunk.Run{Stream: trunk.NewStream(1, 1), Source: 1, Arrived: second(n), Records: p.Append(nil)}
}

// add makes a block for each second.
func add(s *Store, id room.ID, seconds ...int) {
	for _, n := range seconds {
		var d draft
		d.add(said(id, n))
		s.add(id, &d)
	}
}

func replay(s *Store, id room.ID) *Replay { return s.Replay(id, func(uint64) bool { return true }) }

func expectRead(t *testing.T, r *Replay, span Span, want ...int) {
	t.Helper()
	var got []int
	note := func(run trunk.Run) {
		for p := range run.Packets() {
			got = append(got, int(p.Seq))
		}
	}
	for !r.Step(span, note) {
		r.store.Work()
	}
	if !slices.Equal(got, want) {
		t.Errorf("the replay has the seconds %v, want %v", got, want)
	}
}

func contents(t *testing.T, dir string) (all []byte) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*"))
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, data...)
	}
	return all
}

func TestAReplayReadsEachRunOnceAndNoSoonerThanAsked(t *testing.T) {
	s := open(t.TempDir())
	add(s, "red", 1, 3, 2, 4)
	add(s, "blue", 2)
	s.Work()
	s = open(s.dir)
	r := replay(s, "red")
	expectRead(t, r, Span{Until: second(2)}, 1, 2)
	add(s, "red", 5, 0)
	expectRead(t, r, Span{Until: second(9)}, 0, 3, 4, 5)
}

func TestAReplayHasWhatIsUnsavedHoweverOldAndOnlyContextThatIsNeeded(t *testing.T) {
	s := open(t.TempDir())
	add(s, "red", 1, 11, 12, 30, 40)
	s.Commit("red", second(5), savedTo(11))
	expectRead(t, replay(s, "red"), Span{Since: second(35), Until: never}, 11, 12, 30, 40)
	s.Commit("red", second(5), savedTo(39))
	expectRead(t, replay(s, "red"), Span{Since: second(35), Until: never}, 30, 40)
}

func TestDamageCostsOnlyItsOwnBlocks(t *testing.T) {
	s := open(t.TempDir())
	for _, batch := range [][]int{{1, 2, 3}, {4, 5}} {
		add(s, "red", batch...)
		s.Work()
	}
	damaged := bytes.Replace(contents(t, s.dir), []byte("says 2"), []byte("says 7"), 1)
	if err := os.WriteFile(s.pathOf(s.segments[0]), damaged[:len(damaged)-1], 0o600); err != nil {
		t.Fatal(err)
	}
	s = open(s.dir)
	add(s, "red", 6)
	s.Work()
	expectRead(t, replay(open(s.dir), "red"), Span{Until: never}, 1, 3, 4, 6)
}

func TestAWriteThatFailsIsTriedAgain(t *testing.T) {
	dir := filepath.Join(t.TempDir(), Folder)
	if err := os.WriteFile(dir, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	s := open(dir)
	add(s, "red", 1, 2)
	s.Work()
	expectRead(t, replay(s, "red"), Span{Until: never}, 1, 2)
	if err := os.Remove(dir); err != nil {
		t.Fatal(err)
	}
	s.Work()
	expectRead(t, replay(open(dir), "red"), Span{Until: never}, 1, 2)
}

func TestAFeedThatHasEndedLeavesNoByteInAFileThatOthersNeed(t *testing.T) {
	s := open(t.TempDir())
	add(s, "red", 1, 20)
	add(s, "blue", 1)
	s.Work()
	s.Commit("red", second(40), savedTo(40))
	if s.Work(); !slices.Contains(s.Unheard(), "red") {
		t.Error("nobody would tell the store of the room's end")
	}
	s.End("red", savedTo(40))
	if s.Work(); bytes.Contains(contents(t, s.dir), []byte("red says")) {
		t.Error("its media is still on the disk")
	}
	expectRead(t, replay(open(s.dir), "blue"), Span{Until: never}, 1)
	s.End("blue", savedTo(1))
	if s.Work(); len(contents(t, s.dir))+len(s.Unheard()) > 0 || s.Counts().InMemory+s.Counts().OnDisk > 0 {
		t.Errorf("the store still has the rooms %v, and %+v", s.Unheard(), s.Counts())
	}
}

func TestAHeadIsReadOnlyOnceItsLogHasLongBeenOverdueOrHasStopped(t *testing.T) {
	s := open(t.TempDir())
	for n := range 12 {
		add(s, "red", n)
		if read := len(s.Unheard()) > 0; read != (time.Duration(n)*time.Second >= Reach) {
			t.Errorf("after %d s the head is read: %v", n, read)
		}
	}
	add(s, "blue", 1)
	if s.Unheard(); !slices.Contains(s.Unheard(), "blue") {
		t.Error("nobody reads the head of a room whose log has stopped")
	}
}

func TestALateLogIsKeptUntilAStoreHasTakenItInBoundedUploads(t *testing.T) {
	s := open(t.TempDir())
	const seconds = 200
	for n := range seconds {
		run, d := said("red", n), draft{}
		run.Records = (&trunk.Packet{Seq: int64(n), Payload: make([]byte, 60_000)}).Append(nil)
		d.add(run)
		s.add("red", &d)
	}
	s.End("red", savedTo(9))
	s.Late(1) // It fails.
	next := int64(10)
	for u := s.Late(1); u != nil; u = s.Late(1) {
		size := 0
		for _, run := range u.Logs[0].Runs {
			for p := range run.Packets() {
				if size += len(p.Payload); p.Seq != next || size > addendum.MaxBytes {
					t.Fatalf("packet %d comes in place of %d, after %d bytes", p.Seq, next, size)
				}
				next++
			}
		}
		s.HandedIn(u)
	}
	if next != seconds || !s.Empty() {
		t.Errorf("the uploads end before second %d, and the store is empty: %v", next, s.Empty())
	}
}

func TestLateVideoBringsItsKeyframeThoughThatTakesSeveralUploads(t *testing.T) {
	const frames, unsaved = 200, 10
	for _, key := range []int{0, 30, 100, 150} {
		s := open(t.TempDir())
		at := func(n int) clock.Time { return second(0).Add(time.Duration(n) * 30 * time.Millisecond) }
		for n := range frames {
			p, d := trunk.Packet{Video: true, Key: n == 0 || n == key, Seq: int64(n), Time: int64(n), Payload: make([]byte, 60_000)}, draft{}
			p.Capture = at(n)
			d.add(trunk.Run{Stream: trunk.NewStream(1, 1), Source: 1, Arrived: at(n), Records: p.Append(nil)})
			s.add("red", &d)
		}
		offsets := feed.Offsets{{Source: 1, Before: at(frames - 1 - unsaved)}}
		s.End("red", offsets)
		var kept []int
		for u := s.Late(1); u != nil; u = s.Late(1) {
			for _, log := range u.Logs {
				log.Sent = second(9)
				for _, run := range log.Unsaved(offsets) {
					for p := range run.Packets() {
						kept = append(kept, int(p.Seq))
					}
				}
			}
			s.HandedIn(u)
		}
		if i := slices.Index(kept, key); i < 0 || len(kept)-i != frames-key {
			t.Errorf("with a keyframe at %d, a store keeps the frames %v", key, kept)
		}
	}
}

func TestAStoreThatStopsWritesWhatIsLeft(t *testing.T) {
	s := open(t.TempDir())
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { s.Run(ctx) })
	add(s, "red", 1, 2)
	stop()
	running.Wait()
	expectRead(t, replay(open(s.dir), "red"), Span{Until: never}, 1, 2)
}

// A link to itself stands in for a file whose every read fails. A relay's drain ends once its store is empty.
func TestADrainEndsBesideAnUnreadableBlock(t *testing.T) {
	bug := knownbug.Expect(t, "A relay's drain does not end while its disk cannot read some of its packet log")
	s := open(t.TempDir())
	add(s, "red", 1)
	s.Work()
	s = open(s.dir)
	path := s.pathOf(s.segments[0])
	if err := errors.Join(os.Rename(path, path+".aside"), os.Symlink(path, path)); err != nil {
		t.Fatal(err)
	}
	s.End("red", savedTo(0))
	handIn := func() {
		for range 100 {
			if u := s.Late(1); u != nil {
				s.HandedIn(u)
			}
			s.Work()
		}
	}
	if handIn(); !s.Empty() {
		bug.Errorf("the store still owes the block")
	}
	if err := os.Rename(path+".aside", path); err != nil {
		t.Fatal(err)
	}
	if handIn(); !s.Empty() || s.counts.HandedIn == 0 {
		t.Errorf("once the disk is mended, %d bytes are handed in, and the store is empty: %v", s.counts.HandedIn, s.Empty())
	}
}
