package node

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may wake a thread. Go's timers are no finer while it waits for the network.
const timerSlack = time.Millisecond

// slackenTimers keeps the runtime's monitor from looking in every 70 µs whenever the process
// has just woken, which takes up to a tenth of a node's CPU. Threads that start later inherit
// the slack. A build with cgo cannot reach every thread, and does without.
func slackenTimers() {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}
