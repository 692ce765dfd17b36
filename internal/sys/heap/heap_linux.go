// Package heap keeps a process from waiting for its memory, by asking the kernel for huge pages, and by touching them early.
//
// A process that serves thousands of rooms in turn finds little of each in the TLB, and in a virtual machine every
// miss walks two page tables. Many systems grant huge pages only on request, and Go's runtime does not ask.
package heap

import (
	"runtime"
	"runtime/debug"
	"slices"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// marked is more than a relay with 2,000 rooms holds. A heap may outgrow it, in ordinary pages.
	marked = 4 << 30
	// piece is small enough that no machine refuses to map it.
	piece = 256 << 20
)

// pieces has the address of each piece that is marked, the lowest first.
var pieces []uintptr

// UseHugePages marks the addresses into which the heap will grow. Call it first thing. It takes no memory: it has the
// runtime map them for slices that nobody touches, marks the mappings, and gives the slices back.
func UseHugePages() {
	if pieces != nil {
		return
	}
	defer debug.FreeOSMemory()
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // a collection would hand us the same piece again
	for range marked / piece {
		memory := make([]byte, piece)
		_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // a kernel that has none does without
		pieces = append(pieces, uintptr(unsafe.Pointer(&memory[0])))
	}
	slices.Sort(pieces)
}

// BreakIn uses so many bytes of the machine's memory, up to half of what is free, and gives them back.
//
// A virtual machine gets each page from its host when that is first touched, which stops the thread for
// milliseconds. The system hands out the pages that were freed last, so whoever comes next
// finds the machine as it is after a day's work.
func BreakIn(size int) {
	const step = 32 << 20
	var info unix.Sysinfo_t
	if unix.Sysinfo(&info) != nil {
		return
	}
	memory, err := unix.Mmap(-1, 0, min(size, int(info.Freeram/2)*int(info.Unit)),
		unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return
	}
	defer func() { _ = unix.Munmap(memory) }()
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	var touching errgroup.Group
	touching.SetLimit(runtime.GOMAXPROCS(0))
	for part := range slices.Chunk(memory, step) {
		touching.Go(func() error { return unix.Madvise(part, unix.MADV_POPULATE_WRITE) })
	}
	_ = touching.Wait() // memory that was not reached is only slower
}
