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
	"kiteline.dev/kiteline/internal/wire/addendum"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A tailed is one loop's rooms, each with so many cameras of 35 KB/s, and commits that keep up.
type tailed struct {
	store     *Store
	tail      Tail
	logs      []*Log
	histories []*History
	now       clock.Time
	diskHangs bool
	stuck     *Log // it gets no commits
}

func newTailed(dir string, rooms, cameras int) *tailed {
	l := &tailed{store: Open(filepath.Join(dir, Folder), 1<<32), now: clock.Time(time.Hour)}
	l.store.Space = func(string) (free, size space.Amount, _ error) {
		return space.Amount{Bytes: 1 << 40, Inodes: space.Unlimited}, size, nil
	}
	for i := range rooms {
		log := New(l.now, room.ID(fmt.Sprint("room-", i)), new(Pool), &l.tail, l.store)
		for camera := range uint64(cameras) {
			h := new(History)
			log.Open(h, Origin{Source: 1, Speaker: 1, Stream: trunk.NewStream(1, camera), Local: true})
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

func TestADeathBetweenARoundsTwoWritesCostsTheTailOnlyThatRoundsWatermark(t *testing.T) {
	for missing, wantWhole := range map[int]bool{1: true, 2: false} {
		dir := t.TempDir()
		l := newTailed(dir, 1, 1)
		l.run(time.Second)
		l.histories[0].Append(l.now.Add(TailEvery), &trunk.Packet{Seq: 1, Payload: []byte{1}})
		l.run(TailEvery)
		path := l.store.tail.files[videoLane].Name()
		data, _ := os.ReadFile(path)
		batches := soundBatches(data)
		if err := os.WriteFile(path, slices.Concat(batches[:len(batches)-missing]...), 0o600); err != nil {
			t.Fatal(err)
		}

		next := Open(filepath.Join(dir, Folder), 1<<30)
		if whole := next.LostUpTo() == 0; whole != wantWhole {
			t.Errorf("without its last %d batches of video, the tail counts as whole: %v", missing, whole)
		}
		if upTo := next.Watermark("room-0", 1); wantWhole && (upTo == 0 || upTo >= l.now) {
			t.Errorf("the watermark is %v before the round that lacks its video", l.now.Sub(upTo))
		}
		next.End("room-0", nil)
		hasAudio := func(run addendum.Run) bool {
			return slices.ContainsFunc(slices.Collect(run.Packets()), func(p trunk.Packet) bool { return !p.Video })
		}
		if !slices.ContainsFunc(next.Late(1).Logs[0].Runs, hasAudio) {
			t.Error("the audio of that round is not handed in")
		}
	}
}

// A relay may die and go back to format 9, whose tail has no interim records. That build restores each run that opens with a packet.
func TestAnOlderRelayFindsOnlyWholePacketsAmongTheInterimRecords(t *testing.T) {
	dir := t.TempDir()
	l := newTailed(dir, 1, 0)
	l.run(TailEvery)
	onAir, payload := trunk.NewStream(1, 1), []byte("speech")
	record := func(kind trunk.Interim, stream trunk.Stream, p trunk.Packet) {
		l.logs[0].Interim(trunk.Run{Speaker: 1, Stream: stream, Interim: kind, Arrived: l.now, Records: p.Append(nil)})
	}
	redated := trunk.Packet{Seq: 1}
	redated.Capture = l.now.Add(-time.Second)
	record(trunk.Stated, onAir, trunk.Packet{Seq: 1, Payload: payload})
	record(trunk.Redated, onAir, redated)
	record(trunk.Stated, onAir, trunk.Packet{Seq: 2, Payload: payload})
	record(trunk.Withdrawn, trunk.QuarantineStream(uint64(onAir)), trunk.Packet{Seq: 2})
	l.run(TailEvery)

	data, _ := os.ReadFile(l.store.tail.files[audioLane].Name())
	var found []string
	for entries := soundBatches(data)[0][tailHeader:]; len(entries) > 0; {
		var m trunk.Message
		var p trunk.Packet
		size, _ := m.Read(entries[1+entries[0]:])
		if entries = entries[1+int(entries[0])+size:]; m.Kind == trunk.Packets && p.Read(m.Run.Records) > 0 {
			found = append(found, string(p.Payload))
		}
	}
	if !slices.Equal(found, []string{"speech", "speech"}) {
		t.Errorf("an older relay finds the payloads %q", found)
	}

	next := Open(filepath.Join(dir, Folder), 1<<30)
	next.End("room-0", nil)
	var handedIn []trunk.Packet
	for _, run := range next.Late(1).Logs[0].Runs {
		handedIn = slices.AppendSeq(handedIn, run.Packets())
	}
	if len(handedIn) != 1 || handedIn[0].Capture != redated.Capture || !slices.Equal(handedIn[0].Payload, payload) {
		t.Errorf("this build hands in %+v", handedIn)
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
