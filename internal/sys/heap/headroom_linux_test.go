package heap

import (
	"runtime"
	"runtime/debug"
	"testing"
)

func TestASmallHeapGrowsIntoItsHeadroomWithNoCollectionAndNoFreshPage(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(usualPercent))
	held = nil
	UseHugePages()
	debug.FreeOSMemory()
	idle, percent, ahead := residentMB(t), gcPercent(usualPercent), toucher{limit: marked}
	live := use(8)
	runtime.GC()
	percent.allow(300 << 20)
	ahead.settle()

	const cycles = "/gc/cycles/total:gc-cycles"
	resident, collected := residentMB(t), sumOf(cycles)
	burst := use(150)
	if fresh, collections := residentMB(t)-resident, sumOf(cycles)-collected; fresh > 20 || collections > 0 {
		t.Errorf("a burst of 150 MB met %d MB of fresh pages and %d collections", fresh, collections)
	}

	runtime.GC()
	if percent.allow(300 << 20); expectedSize() > 500<<20 {
		t.Errorf("a live heap of 158 MB with a headroom of 300 may grow to %d MB", expectedSize()>>20)
	}
	if percent.allow(100 << 20); percent != usualPercent {
		t.Errorf("a headroom that is less than the live heap has made GOGC %d", percent)
	}
	runtime.KeepAlive(live)
	runtime.KeepAlive(burst)
	if ahead.settle(); residentMB(t) > idle+32 {
		t.Errorf("%d MB are resident with no headroom, and %d were at the start", residentMB(t), idle)
	}
}
