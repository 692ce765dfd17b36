package node

import (
	"runtime"
	"syscall"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
)

// cpuWindow spans a feed's whole cycle of parts and keyframes.
const cpuWindow = time.Second

// A cpuMeter is the process's CPU time at the start of a window, and its rate in the one before.
type cpuMeter struct {
	since time.Time
	used  time.Duration
	busy  float64
}

// Busy returns how many cores the process has kept busy lately. Only the report
// that was given to Announce may call it.
func (n *Node) Busy() float64 {
	if m := &n.cpu; time.Since(m.since) >= cpuWindow {
		now, used := time.Now(), n.cpuTime()
		*m = cpuMeter{now, used, float64(used-m.used) / float64(now.Sub(m.since))}
	}
	return n.cpu.busy
}

// withCPU adds to each of a role's beats how many cores the process may use, and
// how many it has kept busy lately.
func (n *Node) withCPU(report func() ledger.Beat) func() ledger.Beat {
	set := coreSet()
	n.cpu = cpuMeter{since: time.Now(), used: n.cpuTime()}
	return func() ledger.Beat {
		beat := report()
		beat.At = n.Clock.Now()
		// GOMAXPROCS follows a cgroup's quota, but may also be set above the cores that there are.
		beat.Cores = float64(min(runtime.GOMAXPROCS(0), runtime.NumCPU()))
		beat.Busy, beat.CoreSet = n.Busy(), set
		return beat
	}
}

func (n *Node) cpuTime() (used time.Duration) {
	if n.ChildCPU != nil {
		used = n.ChildCPU()
	}
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for bad arguments
	return used + time.Duration(usage.Utime.Nano()+usage.Stime.Nano())
}
