package packetlog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/space"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A volatileDisk knows how much of each of a relay's files is synced.
type volatileDisk struct {
	dir    string
	synced map[string]int64
	// losesTail has each sync of the tail's video fail, and those files then keep nothing more.
	losesTail bool
	failsOnce bool // the same, for the next such sync alone
	broken    map[string]bool
}

func onVolatileDisk(t *testing.T, rooms int) (*tailed, *volatileDisk) {
	d := &volatileDisk{dir: t.TempDir(), synced: map[string]int64{}, broken: map[string]bool{}}
	l := newTailed(d.dir, rooms, 2)
	l.store.syncFile = func(paths ...string) error {
		info, err := os.Stat(paths[0])
		if (d.losesTail || d.failsOnce) && filepath.Ext(paths[0]) == fmt.Sprint(".", videoLane) {
			d.broken[paths[0]], d.failsOnce, err = true, false, errors.New("the disk fails")
		}
		if err == nil && !info.IsDir() && !d.broken[paths[0]] {
			d.synced[paths[0]] = info.Size()
		}
		return err
	}
	return l, d
}

// afterPowerLoss returns the store that a process would open if the power failed now.
func (d *volatileDisk) afterPowerLoss(t *testing.T) *Store {
	dir := t.TempDir()
	for path, size := range d.synced {
		if data, err := os.ReadFile(path); err == nil { // Otherwise it has been removed.
			to := filepath.Join(dir, strings.TrimPrefix(path, d.dir))
			if err := errors.Join(os.MkdirAll(filepath.Dir(to), 0o700), os.WriteFile(to, data[:size], 0o600)); err != nil {
				t.Fatal(err)
			}
		}
	}
	return open(filepath.Join(dir, Folder))
}

// lacks returns how many packets of the first room a store lacks between two times, with those back to the keyframe before.
func lacks(s *Store, from, to clock.Time) (n int) {
	type packet struct {
		stream trunk.Stream
		seq    int64
	}
	has := map[packet]bool{}
	for r := replay(s, "room-0"); !r.Step(Span{Since: from, Until: never}, func(run trunk.Run) {
		for p := range run.Packets() {
			has[packet{run.Stream, p.Seq}] = int64(p.Capture) == p.Seq*int64(TailEvery)
		}
	}); {
		s.Work()
	}
	for seq := int64(from) / int64(TailEvery) / 100 * 100; seq <= int64(to)/int64(TailEvery); seq++ {
		for camera := range uint64(2) {
			if !has[packet{trunk.NewStream(1, camera), seq}] {
				n++
			}
		}
	}
	return n
}

// What goes wrong with the tail, for a second or for good.
var tailFaults = map[string]func(l *tailed, d *volatileDisk, begins bool){
	"nothing":                 func(*tailed, *volatileDisk, bool) {},
	"its video is capped":     func(l *tailed, _ *volatileDisk, _ bool) { l.store.SyncRate = 1 },
	"its video rests":         func(l *tailed, _ *volatileDisk, _ bool) { l.store.tail.videoFrom = l.store.tail.generation + 1 },
	"its syncs fail":          func(_ *tailed, d *volatileDisk, begins bool) { d.losesTail = begins },
	"one sync fails":          func(_ *tailed, d *volatileDisk, begins bool) { d.failsOnce = begins },
	"a write fails":           func(l *tailed, _ *volatileDisk, _ bool) { _ = l.store.tail.files[videoLane].Close() },
	"a layer was not wanted":  func(l *tailed, _ *volatileDisk, begins bool) { l.histories[0].Unwanted = begins },
	"there is little memory":  func(l *tailed, _ *volatileDisk, _ bool) { l.store.memory = l.store.Counts().InMemory + 400_000 },
	"it leaves rounds out":    func(l *tailed, _ *volatileDisk, begins bool) { l.store.tail.backlog = backlogIf(begins) },
	"it is the other relay's": func(l *tailed, _ *volatileDisk, _ bool) { l.histories[0].tail = nil },
}

func backlogIf(full bool) int {
	if full {
		return maxTailBacklog + 1
	}
	return 0
}

func TestWhatIsOverdueOutlivesALossOfPowerWhateverHappensToTheTail(t *testing.T) {
	for name, fault := range tailFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, faultAt := range []time.Duration{0, 3 * time.Second} {
				// With four rooms, too little of the tail is overdue for all of its video to be synced.
				for _, rooms := range []int{1, 4} {
					expectDurable(t, rooms, faultAt, fault)
				}
			}
		})
	}
}

// expectDurable stops the commits of the first room, and cuts the power at many moments after that.
func expectDurable(t *testing.T, rooms int, faultAt time.Duration, fault func(*tailed, *volatileDisk, bool)) {
	l, disk := onVolatileDisk(t, rooms)
	l.carry(5*time.Second, time.Second)
	stopped, head := l.now, l.now.Add(-time.Second)
	l.stuck = l.logs[0]
	for l.now.Sub(stopped) < 13*time.Second {
		if since := l.now.Sub(stopped) - faultAt; since == 0 || since == time.Second {
			fault(l, disk, since == 0)
		}
		l.carry(500*time.Millisecond, time.Second)
		// A block is made every 200 ms. Syncs that fail, and a layer that no mixer takes, owe nothing meanwhile.
		if due := l.now.Add(-Overdue - 2*grain); due > head && !disk.losesTail && !l.histories[0].Unwanted {
			if n := lacks(disk.afterPowerLoss(t), head, due); n > 0 {
				t.Fatalf("with %d rooms and the fault after %v, a loss of power after %v loses %d packets", rooms, faultAt, l.now.Sub(stopped), n)
			}
		}
	}
}

func TestSavedPacketsAreWrittenIfUnsavedOnesNeedThemToDecode(t *testing.T) {
	l, disk := onVolatileDisk(t, 1)
	l.carry(12*time.Second, 3*time.Second)
	head := l.now.Add(-3 * time.Second) // That is a second after a keyframe.
	l.carry(12*time.Second, 0)
	if n := lacks(disk.afterPowerLoss(t), head, l.now.Add(-time.Second)); n > 0 {
		t.Errorf("a loss of power loses %d packets", n)
	}
}

func TestTheStoreKeepsSavedPacketsOnlyBackToTheKeyframesThatAreNeeded(t *testing.T) {
	l, _ := onVolatileDisk(t, 1)
	l.carry(12*time.Second, 3*time.Second)
	head := l.now.Add(-3 * time.Second) // That is a second after a keyframe.
	if n := lacks(l.store, head, l.now.Add(-syncEvery-grain)); n > 0 {
		t.Errorf("it lacks %d packets", n)
	}
	if kept := head.Sub(l.store.rooms["room-0"].blocks[0].First); kept > 3500*time.Millisecond {
		t.Errorf("it keeps %v from before the head's end", kept)
	}
}

func TestAPacketFromBeforeTheKeyframeThatTheStoreHasBringsItsOwnContext(t *testing.T) {
	l, _ := onVolatileDisk(t, 1)
	l.carry(12*time.Second, 1700*time.Millisecond)
	late := l.now.Add(-2100 * time.Millisecond) // That is just before a keyframe.
	if lacks(l.store, late, late) == 0 {
		t.Fatal("the store still has the packets that lead to it")
	}
	for _, h := range l.histories {
		p := trunk.Packet{Video: true, Seq: int64(late) / int64(TailEvery), Payload: []byte{1}}
		p.Capture = late
		h.Append(l.now, &p)
	}
	if l.carry(2*syncEvery, 0); lacks(l.store, late, late) > 0 {
		t.Errorf("the store lacks %d packets that lead to it", lacks(l.store, late, late))
	}
}

// The power may fail before the tail has synced the packets of the earlier blocks.
func TestTheSegmentsHaveNoHoleUnderTheirWatermark(t *testing.T) {
	l, disk := onVolatileDisk(t, 1)
	l.carry(5*time.Second, time.Second)
	head := l.now.Add(-time.Second)
	l.carry(2*time.Second+grain, 0)
	l.logs[0].Flush(Moment{Now: l.now, Own: 1})
	l.store.Work()
	maps.DeleteFunc(disk.synced, func(path string, _ int64) bool { return filepath.Base(filepath.Dir(path)) == TailFolder })
	s := disk.afterPowerLoss(t)
	if upTo := s.Watermark("room-0", 1); upTo != l.now || lacks(s, head, upTo) > 0 {
		t.Errorf("the watermark is %v old, and %d packets are missing before it", l.now.Sub(upTo), lacks(s, head, upTo))
	}
}

func TestWhenMostIsOverdueTheTailsVideoIsSyncedAndNotWrittenAgain(t *testing.T) {
	l, disk := onVolatileDisk(t, 3)
	l.carry(5*time.Second, time.Second)
	head := l.now.Add(-time.Second)
	l.carry(time.Second, 0)
	l.store.tail.videoFrom = l.store.tail.generation + 2 // The disk has fallen behind.
	l.carry(2*time.Second, 0)
	if written, n := l.store.Counts().Written, lacks(disk.afterPowerLoss(t), head, l.now.Add(-2*syncEvery)); written > 0 || n > 0 {
		t.Errorf("%d bytes are written again, and a loss of power loses %d packets", written, n)
	}
}

func TestTheLastPacketsBeforeASilenceAreSynced(t *testing.T) {
	l, disk := onVolatileDisk(t, 1)
	l.carry(4*time.Second+syncEvery/2, time.Second)
	last := l.now
	l.histories = nil
	if l.carry(syncEvery+TailEvery, 0); lacks(disk.afterPowerLoss(t), last.Add(-time.Second), last) > 0 {
		t.Error("a loss of power loses them")
	}
}

func TestAStoreThatStopsWritesWhatOnlyItsTailHad(t *testing.T) {
	l, disk := onVolatileDisk(t, 1)
	l.store.syncFile = space.Sync
	l.carry(5*time.Second, time.Second)
	head := l.now.Add(-time.Second)
	l.carry(3*time.Second, 0)
	ctx, stop := context.WithCancel(t.Context())
	stop()
	l.store.Run(ctx)
	if n := lacks(open(filepath.Join(disk.dir, Folder)), head, l.now.Add(-time.Second)); n > 0 {
		t.Errorf("the next process lacks %d packets", n)
	}
}

func TestSharedPagesStayIntactUntilTheirBlocksAreWritten(t *testing.T) {
	l, disk := onVolatileDisk(t, 2)
	l.carry(5*time.Second, time.Second)
	head := l.now.Add(-time.Second)
	l.stuck, l.diskHangs = l.logs[0], true
	l.carry(20*time.Second, 2*time.Second) // The other room frees and reuses pages all the time.
	l.diskHangs = false
	l.carry(time.Second, 2*time.Second)
	if n := lacks(disk.afterPowerLoss(t), head, l.now.Add(-time.Second)); n > 0 {
		t.Errorf("the disk lacks %d packets", n)
	}
}

func TestNoPacketStaysInTheTailForOverTenSecondsThoughCommitsAreLate(t *testing.T) {
	l, disk := onVolatileDisk(t, 1)
	for range 30 {
		l.carry(700*time.Millisecond, 0)
		files, _ := filepath.Glob(filepath.Join(disk.dir, TailFolder, fmt.Sprint("*.", videoLane)))
		data, err := os.ReadFile(files[0])
		if err != nil {
			t.Fatal(err)
		}
		rooms := map[room.ID]*roomTail{}
		for _, batch := range soundBatches(data) {
			l.store.readBatch(batch, rooms, false)
		}
		if age := l.now.Sub(rooms["room-0"].runs[0].Arrived); age > 10*time.Second+syncEvery {
			t.Fatalf("the tail's first packet is %v old", age)
		}
	}
}

// It is for the race detector above all.
func TestALoopAndTheStoresGoroutinesSharePages(t *testing.T) {
	l, disk := onVolatileDisk(t, 4)
	l.store.syncFile = func(...string) error { return nil }
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { l.store.Run(ctx) })
	l.diskHangs = true // Only Run works.
	l.carry(5*time.Second, time.Second)
	head := l.now.Add(-time.Second)
	l.stuck = l.logs[0]
	for range 40 {
		l.carry(500*time.Millisecond, 3*time.Second)
		time.Sleep(grain / 4)
	}
	stop()
	running.Wait()
	if n := lacks(open(filepath.Join(disk.dir, Folder)), head, l.now.Add(-time.Second)); n > 0 {
		t.Errorf("the next process lacks %d packets", n)
	}
}
