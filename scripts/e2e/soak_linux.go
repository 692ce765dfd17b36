package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A soak pauses one of a test's processes after each gap, on average.
	pauseGap = 100 * time.Millisecond
	// A test with cores of its own judges times, and the promises allow for no more than a busy scheduler's pauses.
	longestPause, longestTimedPause = 300 * time.Millisecond, 25 * time.Millisecond
	// In a soak, a shared test books this part of its usual share.
	soakBooking = 0.75
)

// The main thread outlives a goroutine that is locked to it, so pause must never run there.
func init() { runtime.LockOSThread() }

// soaked returns the runs of a soak. Shared tests crowd their cores, and every second run of a test has a seed of its own.
func soaked(runs []test) []test {
	for i := range runs {
		runs[i].cost.CPU *= soakBooking
		if runs[i].nth%2 == 1 {
			runs[i].seed = 1 + rand.Uint32N(1e6)
		}
	}
	return runs
}

// pauseAtRandom pauses the descendants of a process, one at a time and for up to longest, until ctx ends. It counts the pauses.
func pauseAtRandom(ctx context.Context, root int, longest time.Duration) (pauses int) {
	for {
		select {
		case <-ctx.Done():
			return pauses
		case <-time.After(rand.N(2 * pauseGap)):
		}
		if pids := descendants(root); len(pids) > 0 && pause(pids[rand.N(len(pids))], rand.N(longest)) {
			pauses++
		}
	}
}

// pause stops the threads of a process for some time, and reports whether it could. The process may have ended.
// It uses ptrace, since a SIGCONT would undo a test's own SIGSTOP.
func pause(pid int, length time.Duration) bool {
	done := make(chan bool)
	go func() {
		runtime.LockOSThread() // The thread ends with this goroutine, and the kernel then lets its tracees go on.
		paused := false
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		for _, thread := range threads {
			if id, _ := strconv.Atoi(thread.Name()); unix.PtraceSeize(id) == nil && unix.PtraceInterrupt(id) == nil {
				paused = true
			}
		}
		time.Sleep(length)
		done <- paused
	}()
	return <-done
}
