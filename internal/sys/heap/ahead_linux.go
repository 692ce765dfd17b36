package heap

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"

	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/machine"
)

const (
	// Touching takes one part in touchShare of one core's time at most. The collector's goal doubles in a failover,
	// and to follow it at once would take a whole core from the failover, for pages that are mostly needed later.
	touchShare = 8
	// leastRelease is how many bytes must be spare, beyond as many as are needed, to be worth a collection.
	leastRelease = 64 << 20
	// touchPerCall keeps each system call short, since the process can map no memory meanwhile.
	touchPerCall = 4 << 20
)

// TouchAhead keeps the heap resident up to the size at which the next collection is due, but for no more than limit bytes.
// It looks once in each interval, until ctx ends, and tells spent how much CPU time that took.
// It does nothing unless [UseHugePages] has been called.
//
// The first touch of a page stops the thread, and in a virtual machine for milliseconds. A process that allocates little
// would otherwise meet those pages in a failover, when it has no time for them. The collector would let the heap grow
// that far in any case, so GOGC and GOMEMLIMIT keep their meaning, and a small heap stays small.
func TouchAhead(ctx context.Context, limit int64, interval time.Duration, spent func(time.Duration)) {
	touchUpTo(ctx, expectedSize, limit, interval, spent)
}

// TouchJustAhead is like [TouchAhead], but goes no more than lead bytes beyond what the heap has used.
// It suits a process that grows steadily, and may end long before it reaches the size at which a collection is due.
func TouchJustAhead(ctx context.Context, lead, limit int64, interval time.Duration) {
	touchUpTo(ctx, func() uintptr { return nearSize(uintptr(lead)) }, limit, interval, func(time.Duration) {})
}

func touchUpTo(ctx context.Context, size func() uintptr, limit int64, interval time.Duration, spent func(time.Duration)) {
	t := toucher{limit: uintptr(limit)}
	for clock.Sleep(ctx, interval) {
		spent(t.follow(size(), time.Now().Add(interval/touchShare)))
	}
}

// expectedSize returns how many bytes of the heap's addresses will be in use when the next collection ends.
func expectedSize() uintptr {
	return sumOf("/gc/heap/goal:bytes", "/memory/classes/heap/stacks:bytes", "/memory/classes/heap/unused:bytes")
}

// nearSize is expectedSize, but at most lead bytes more than the heap has used and kept.
func nearSize(lead uintptr) uintptr {
	const class = "/memory/classes/heap/"
	return min(expectedSize(), lead+sumOf(class+"objects:bytes", class+"stacks:bytes", class+"unused:bytes", class+"free:bytes"))
}

func sumOf(names ...string) (size uintptr) {
	samples := make([]metrics.Sample, len(names))
	for i, name := range names {
		samples[i].Name = name
	}
	metrics.Read(samples)
	for _, s := range samples {
		size += uintptr(min(s.Value.Uint64(), marked)) // With GOGC=off the goal is infinite.
	}
	return size
}

// A toucher relies on the runtime's allocator, which always takes the lowest free addresses.
type toucher struct {
	limit    uintptr
	touched  uintptr // so many of the first marked bytes are resident
	furthest uintptr // the most that touched has been since the last release
}

// follow touches the first size bytes of the heap, or as many as it can until a deadline. It returns the CPU time of the touching.
func (t *toucher) follow(size uintptr, deadline time.Time) (spent time.Duration) {
	size = min(size, t.limit, uintptr(len(pieces))*piece)
	t.touched = min(t.touched, size) // The runtime may give what lies beyond back to the system.
	if t.furthest > 2*size+leastRelease {
		t.release()
	}
	for ; t.touched+touchPerCall <= size && time.Now().Before(deadline); t.touched += touchPerCall {
		spent += touch(t.touched - t.touched%touchPerCall)
	}
	t.furthest = max(t.furthest, t.touched)
	return spent
}

// touch makes touchPerCall bytes of the heap resident from an offset on, and returns the CPU time that this took.
// It changes no byte, so the pages may be in use. If the kernel refuses, they are only touched later.
func touch(at uintptr) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began := machine.ThreadTime()
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, pieces[at/piece]+at%piece, touchPerCall, unix.MADV_POPULATE_WRITE)
	return machine.ThreadTime() - began
}

// release gives back the pages that were touched for a heap which has since shrunk. The runtime gives back only pages that it
// has used, so we have it allocate them first.
func (t *toucher) release() {
	var held [][]byte
	for range (t.furthest - t.touched) / touchPerCall {
		held = append(held, make([]byte, touchPerCall))
	}
	runtime.KeepAlive(held)
	debug.FreeOSMemory()
	t.touched, t.furthest = 0, 0
}
