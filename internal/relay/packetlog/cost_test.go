package packetlog

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A loopCost is what some rooms have cost their loop and the store.
type loopCost struct {
	packets, received int // the latter in bytes
	onLoop, offLoop   time.Duration
	allocated         uint64 // bytes, anywhere
}

// carry runs the logs as a relay does, for a time. Their commits are so far behind, or never come if that is 0.
func (l *tailed) carry(d, behind time.Duration) (cost loopCost) {
	var before, after runtime.MemStats
	payload := make([]byte, 700)
	runtime.ReadMemStats(&before)
	for range d / TailEvery {
		began := time.Now()
		l.now = l.now.Add(TailEvery)
		p := trunk.Packet{Video: true, Seq: int64(l.now) / int64(TailEvery), Payload: payload}
		p.Key, p.Capture = p.Seq%100 == 0, l.now
		for _, h := range l.histories {
			if h.Append(l.now, &p); p.Seq%12 == 0 {
				h.Forget(l.now.Add(-Window - time.Duration(p.Seq%100)*TailEvery))
			}
		}
		for _, log := range l.logs {
			if log.Tick(Moment{Now: l.now, Own: 1, Ticked: l.now.Add(-TailEvery)}); p.Seq%25 == 0 && behind != 0 && log != l.stuck {
				log.Commit(1, l.now.Add(-behind), feed.Offsets{{Source: 1, Before: l.now.Add(-behind)}}, 0)
			}
		}
		l.tail.Step(l.now, 0, l.now, l.store)
		stepped := time.Now()
		if !l.diskHangs {
			l.store.Work()
		}
		cost.onLoop, cost.offLoop = cost.onLoop+stepped.Sub(began), cost.offLoop+time.Since(stepped)
		cost.packets, cost.received = cost.packets+len(l.histories), cost.received+len(l.histories)*(trunk.RecordHeader+len(payload))
	}
	runtime.ReadMemStats(&after)
	cost.allocated = after.TotalAlloc - before.TotalAlloc
	return cost
}

func TestALateLogCopiesNoPacketAndWritesNoneThatIsSavedWithinTheTail(t *testing.T) {
	l := newTailed(t.TempDir(), 10, 6)
	l.store.syncFile = func(...string) error { return nil }
	l.carry(15*time.Second, 3*time.Second)
	// The race detector has a sync.Pool drop a quarter of the pages. Each copy of the packets would count as 1.
	cost := l.carry(20*time.Second, 3*time.Second)
	if share := float64(cost.allocated) / float64(cost.received); share > 0.4 {
		t.Errorf("it allocates %.2f bytes for each that it receives", share)
	}
	if counts := l.store.Counts(); counts.Written > 0 || counts.InMemory == 0 {
		t.Errorf("the store has %+v", counts)
	}
}

func TestTheLoopCopiesNoPacketHoweverLongCommitsStop(t *testing.T) {
	l := newTailed(t.TempDir(), 1, 6)
	l.store.syncFile = func(...string) error { return nil }
	l.carry(5*time.Second, time.Second)
	l.carry(20*time.Second, 0)
	for _, b := range l.store.rooms["room-0"].blocks {
		if b.excerpt == nil {
			t.Fatalf("the block %+v is not in the histories' pages", b.summary)
		}
	}
}

func TestRoundsThatWaitForTheDiskTakeLittleMoreMemoryThanTheirBytes(t *testing.T) {
	l := newTailed(t.TempDir(), 50, 6)
	l.store.syncFile = func(...string) error { return nil }
	l.carry(8*time.Second, time.Second)
	l.diskHangs = true
	if cost := l.carry(time.Second, time.Second); cost.allocated > 2*uint64(cost.received) {
		t.Errorf("it allocates %.2f bytes for each that it receives", float64(cost.allocated)/float64(cost.received))
	}
}

// BenchmarkLateCommits measures what the log of a primary with 100 standard rooms costs while its commits are late, or have stopped.
func BenchmarkLateCommits(b *testing.B) {
	for _, late := range []struct{ behind, lasting time.Duration }{
		{time.Second, 20 * time.Second}, {3 * time.Second, 20 * time.Second}, {0, 3 * time.Second}, {0, 20 * time.Second},
	} {
		b.Run(fmt.Sprintf("behind=%v/for=%v", late.behind, late.lasting), func(b *testing.B) {
			for b.Loop() {
				l := newTailed(b.TempDir(), 100, 6)
				l.store.syncFile = func(...string) error { return nil }
				l.carry(10*time.Second, time.Second)
				if late.behind != 0 {
					l.carry(15*time.Second, late.behind)
				}
				written := l.store.Counts().Written
				cost := l.carry(late.lasting, late.behind)
				b.ReportMetric(float64(cost.onLoop)/float64(cost.packets), "loop-ns/packet")
				b.ReportMetric(float64(cost.offLoop)/float64(cost.packets), "store-ns/packet")
				b.ReportMetric(float64(cost.allocated)/float64(cost.received), "allocated/received")
				b.ReportMetric(float64(l.store.Counts().Written-written)/float64(cost.received), "written/received")
				b.ReportMetric(float64(l.store.Counts().InMemory>>20), "MB-in-store")
			}
		})
	}
}
