package packetlog

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/space"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A tailed is one loop's rooms, each with so many cameras of 35 KB/s, and commits that keep up.
type tailed struct {
	store     *Store
	tail      Tail
	logs      []*Log
	histories []*History
	now       clock.Time
}

func newTailed(dir string, rooms, cameras int) *tailed {
	l := &tailed{store: Open(filepath.Join(dir, Folder), 1<<32), now: clock.Time(time.Hour)}
	l.store.Space = func(string) (free, size space.Amount, _ error) {
		return space.Amount{Bytes: 1 << 40, Inodes: space.Unlimited}, size, nil
	}
	for i := range rooms {
		log := New(l.now, room.ID(fmt.Sprint("room-", i)), new(Pool), &l.tail, l.store)
		for stream := range trunk.Stream(cameras) {
			h := new(History)
			log.Open(h, Origin{Source: 1, Speaker: 1, Stream: stream, Local: true})
			l.histories = append(l.histories, h)
		}
		l.logs = append(l.logs, log)
	}
	return l
}

func (l *tailed) run(d time.Duration) {
	payload := make([]byte, 700)
	for range d / TailEvery {
		l.now = l.now.Add(TailEvery)
		p := trunk.Packet{Video: true, Seq: int64(l.now) / int64(TailEvery), Payload: payload}
		p.Key, p.Capture = p.Seq%100 == 0, l.now
		for _, h := range l.histories {
			h.Append(l.now, &p)
		}
		for i := 0; p.Seq%25 == 0 && i < len(l.logs); i++ {
			l.logs[i].Commit(1, l.now.Add(-2*time.Second), feed.Offsets{{Source: 1, Before: l.now.Add(-time.Second)}}, 0)
		}
		l.tail.Step(l.now, 0, l.now, l.store)
		l.store.writeTail()
	}
}

func TestTheTailSyncsItsAudioAlwaysAndItsVideoUpToARate(t *testing.T) {
	for rate, want := range map[int64]bool{0: true, 50_000: true, 30_000: false} {
		l := newTailed(t.TempDir(), 1, 1)
		l.store.SyncRate = rate
		if audio, video := l.syncedAfter(generationTime + syncEvery); !audio || video != want {
			t.Errorf("with a limit of %d bytes a second, these are synced: %v", rate, l.store.syncs.paths)
		}
	}
}

func TestTheTailsVideoGivesWayToItsAudioWhileTheDiskIsBehind(t *testing.T) {
	l := newTailed(t.TempDir(), 1, 1)
	l.run(3 * syncEvery) // No sync begins.
	if audio, video := l.syncedAfter(generationTime); !audio || video {
		t.Errorf("just after the disk was behind, these are synced: %v", l.store.syncs.paths)
	}
	if audio, video := l.syncedAfter(generationTime); !audio || !video {
		t.Errorf("once the disk keeps up again, only these are synced: %v", l.store.syncs.paths)
	}
}

// syncedAfter runs for d on a disk that keeps up, and reports which lanes are due for the next sync.
func (l *tailed) syncedAfter(d time.Duration) (audio, video bool) {
	for range d/syncEvery + 1 {
		l.store.syncs.paths = nil
		l.run(syncEvery)
	}
	synced := func(lane int) bool { return slices.Contains(l.store.syncs.paths, l.store.tail.files[lane].Name()) }
	return synced(audioLane), synced(videoLane)
}

func TestADiskThatHangsCostsTheTailBoundedMemoryAndItsWatermark(t *testing.T) {
	dir := t.TempDir()
	l := newTailed(dir, 1, 1)
	l.run(time.Second)
	l.store.tail.backlog += maxTailBacklog + 1
	l.run(time.Second)
	if waiting := len(l.store.tail.waiting); waiting > 0 {
		t.Errorf("%d rounds wait", waiting)
	}
	hung := l.now
	l.store.tail.backlog = 0
	l.run(time.Second)
	if lost := Open(filepath.Join(dir, Folder), 1<<30).LostUpTo(); lost != hung {
		t.Errorf("the next process takes the tail as whole from %v before the end of its gap", hung.Sub(lost))
	}
}

// An outage has used up the log's share of the disk. What is left is for audio, and for the other nodes.
func TestTheTailStaysShortWhileTheLogHasNoSpace(t *testing.T) {
	l := newTailed(t.TempDir(), 1, 1)
	l.store.taken.Bytes = 1 << 39
	for n := range 40 {
		add(l.store, "red", n)
		if l.run(time.Second); l.store.flush() == nil {
			t.Fatal("the log has space")
		}
	}
	if files, _ := os.ReadDir(l.store.tail.dir); len(files) > lanes*(2*keptGenerations+1) {
		t.Errorf("the tail has %d files", len(files))
	}
}

// BenchmarkRestoreTail measures what the tail adds to the start of a relay that had 200 standard rooms.
func BenchmarkRestoreTail(b *testing.B) {
	dir := b.TempDir()
	newTailed(dir, 200, 6).run(8 * time.Second)
	for b.Loop() {
		b.ReportMetric(float64(Open(filepath.Join(dir, Folder), 1<<32).Counts().InMemory>>20), "MB-restored")
	}
}
