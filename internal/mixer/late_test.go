package mixer

import (
	"runtime"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/machine"
)

func TestARoomThatCatchesUpDoesNotCopyItsBacklog(t *testing.T) {
	b := newBenchmark(feed.Standard, 1)
	receive := func(length time.Duration) (bytes int) {
		for end := b.now.Add(length); b.now < end; {
			b.now = b.now.Add(time.Second / batchesPerSecond)
			for i := range b.speakers {
				run := b.speakers[i].upTo(b.now)
				b.rooms[0].Receive(run)
				bytes += len(run.Records)
			}
		}
		return bytes
	}
	var before, after runtime.MemStats
	var backlog int
	for range 3 { // The first times grow the room's lists.
		for range 3 {
			b.round(new(machine.Stopwatch))
		}
		backlog = receive(2500 * time.Millisecond)
		runtime.ReadMemStats(&before)
		for range 6 {
			b.mix(nil)
		}
		runtime.ReadMemStats(&after)
	}
	if allocated := int(after.TotalAlloc - before.TotalAlloc); allocated > backlog/4 {
		t.Errorf("mixing a backlog of %d bytes allocated %d", backlog, allocated)
	}
}

// Lateness must make no work, or a mixer that is nearly full would not recover from a pause.
func TestARoomAllocatesNoMoreForBeingSteadilyLate(t *testing.T) {
	allocated := func(lag time.Duration) uint64 {
		b := newBenchmark(feed.Standard, 1)
		var stats [2]runtime.MemStats
		for i := range stats {
			for range 12 {
				b.round(new(machine.Stopwatch))
				b.lag = lag
			}
			runtime.ReadMemStats(&stats[i])
		}
		return stats[1].Mallocs - stats[0].Mallocs
	}
	onTime := allocated(0)
	for _, lag := range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond, 2 * time.Second, 6 * time.Second} {
		if late := allocated(lag); late > onTime*11/10 {
			t.Errorf("a room that is %v late made %d allocations, and one that is on time %d", lag, late, onTime)
		}
	}
}
