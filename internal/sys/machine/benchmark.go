package machine

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// A Stopwatch adds up the CPU time of one thread. Unlike wall time, that does not grow while other
// processes have the core.
type Stopwatch struct{ total time.Duration }

// Time runs work and adds its CPU time. The goroutine must be locked to its thread, as it is under [Fastest].
func (s *Stopwatch) Time(work func()) {
	began := ThreadTime()
	work()
	s.total += ThreadTime() - began
}

// ThreadTime returns the CPU time that the calling thread has used.
func ThreadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // Every Unix has this clock.
	return time.Duration(t.Nano())
}

// Fastest runs rounds of equal work and returns the least CPU time that any of them put on its stopwatch.
// Cold caches, page faults and busy neighbours only ever add time, so the minimum is the figure that repeats.
// The first round is not counted, because it starts from nothing and has less to do.
func Fastest(rounds int, round func(*Stopwatch)) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	round(new(Stopwatch))
	least := time.Duration(1<<63 - 1)
	for range rounds {
		var watch Stopwatch
		round(&watch)
		least = min(least, watch.total)
	}
	return least
}
