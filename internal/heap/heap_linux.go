// Package heap asks the kernel to back Go's heap with huge pages.
//
// A process that serves thousands of rooms in turn finds little of each in the TLB, and in a virtual machine every
// miss walks two page tables. Many systems grant huge pages only on request, and Go's runtime does not ask.
package heap

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	// marked is more than a relay with 2,000 rooms holds. A heap may outgrow it, in ordinary pages.
	marked = 4 << 30
	// piece is small enough that no machine refuses to map it.
	piece = 256 << 20
)

// UseHugePages marks the addresses into which the heap will grow. Call it first thing. It takes no memory: it has the
// runtime map them for slices that nobody touches, marks the mappings, and gives the slices back.
func UseHugePages() {
	defer debug.FreeOSMemory()
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // a collection would hand us the same piece again
	for range marked / piece {
		_ = unix.Madvise(make([]byte, piece), unix.MADV_HUGEPAGE) // a kernel that has none does without
	}
}
