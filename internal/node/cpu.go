package node

import (
	"syscall"
	"time"

	"kiteline.dev/kiteline/internal/heartbeat"
)

// cpuWindow spans a feed's whole cycle of parts and keyframes.
const cpuWindow = time.Second

// withCPU adds to each of a role's reports how many cores the process has kept busy
// lately, and whether it reaches the ledger.
func (n *Node) withCPU(report func() heartbeat.Report) func() heartbeat.Report {
	since, used, busy := time.Now(), n.cpuTime(), 0.0
	return func() heartbeat.Report {
		if elapsed := time.Since(since); elapsed >= cpuWindow {
			now := n.cpuTime()
			since, used, busy = since.Add(elapsed), now, float64(now-used)/float64(elapsed)
		}
		r := report()
		r.LedgerLost = n.Ledger.Lost()
		r.Busy = busy
		return r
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
