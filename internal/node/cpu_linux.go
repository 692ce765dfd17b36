package node

import (
	"fmt"
	"hash/crc32"
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// coreSet names this machine and the cores of it that the process may run on.
// It is empty for a process that is held to a quota of its own among them.
func coreSet() string {
	var cores unix.CPUSet
	machine, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || unix.SchedGetaffinity(0, &cores) != nil || runtime.GOMAXPROCS(0) < cores.Count() {
		return ""
	}
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE(fmt.Append(machine, cores)))
}

// timerSlack is how late the kernel may wake a thread. Go's timers are no finer while it waits for the network.
const timerSlack = time.Millisecond

// slackenTimers keeps the runtime's monitor from looking in every 70 µs whenever the process
// has just woken, which takes up to a tenth of a node's CPU. Threads that start later inherit
// the slack. A build with cgo cannot reach every thread, and does without.
func slackenTimers() {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}
