package node

import (
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"kiteline.dev/kiteline/internal/ledger"
)

// timerSlack is how late the kernel may wake a thread. Go's timers are no finer while it waits for the network.
const timerSlack = time.Millisecond

// slackenTimers keeps the runtime's monitor from looking in every 70 µs whenever the process
// has just woken, which takes up to a fifth of a node's CPU. Threads that start later inherit
// the slack. A build with cgo cannot reach every thread, and does without.
//
// The monitor is also what frees a core that waits for a disk, so a role that syncs keeps it prompt if it has no other core.
func slackenTimers(role ledger.Role) {
	if syncs := role == ledger.Store || role == ledger.Control; syncs && runtime.GOMAXPROCS(0) == 1 {
		return
	}
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}
