package mixer

import (
	"runtime"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/recording/feed"
)

// Nothing is committed or spooled, as when the stores and the mixer share a full disk. The test is not parallel, since it reads the heap.
func TestARoomWhoseFeedIsHeldStopsGrowing(t *testing.T) {
	bug := knownbug.Expect(t, "A mixer grows for as long as a full disk holds its feeds")
	s := started(t)
	s.standStill(2 * feed.MaxBacklog)
	liveHeap := func() float64 {
		var stats runtime.MemStats
		s.history = nil
		runtime.GC()
		runtime.GC() // A pool's contents outlive one collection.
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	before, received := liveHeap(), 0
	s.wait(10 * time.Minute)
	for _, run := range s.history {
		received += len(run.Records)
	}
	bug.Measure("bytes kept for each byte received", (liveHeap()-before)/float64(received), 0.1, 6)
	runtime.KeepAlive(s)
}
