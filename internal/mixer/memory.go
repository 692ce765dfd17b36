package mixer

import (
	"os"
	"runtime/debug"
)

// gcPercent trades CPU for memory. Most of a mixer's heap is packets, which are used again and hold no pointers,
// so a collection is cheap, and Go's default would only keep as much memory again idle. See journal/mixer-cpu.md.
const gcPercent = 40

// TuneHeap sets how often the mixer's process collects garbage, unless GOGC does.
func TuneHeap() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}
