package node

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node/tariff"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/machine"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

// withCPU adds to each of a role's reports how many cores the process has kept busy
// lately, how promptly it gets one, and whether it reaches the ledger.
func (n *Node) withCPU(ctx context.Context, report func() heartbeat.Report) func() heartbeat.Report {
	since, used, busy := time.Now(), n.cpuTime(), 0.0
	var wakeDelay atomic.Int64
	steal := func() int { return 0 }
	if n.Role == ledger.Relay || n.Role == ledger.Mixer {
		go measureWakeDelay(ctx, &wakeDelay)
		steal = recentSteal()
	}
	var speed tariff.Speed
	var stolen machine.StealMeter
	cores, late := n.resources().Cores, false
	return func() heartbeat.Report {
		r := report()
		late = late || n.gauge != nil && r.Lateness > n.punctual
		if elapsed := time.Since(since); elapsed >= feed.SegmentDuration { // A feed's work repeats with each segment.
			now := n.cpuTime()
			speed, late = n.readGauge(now-used, time.Duration(cores*float64(elapsed)), stolen.Read(), late), false
			since, used, busy = since.Add(elapsed), now, float64(now-used)/float64(elapsed)
		}
		r.Speed = speed
		r.LedgerLost, r.Rev = n.Ledger.Lost(), n.Mirror.LastChange()
		r.Busy, r.WakeDelay, r.Steal = busy, time.Duration(wakeDelay.Load()), steal()
		return r
	}
}

// recentSteal returns the function that gives each heartbeat its [heartbeat.Report.Steal].
func recentSteal() func() int {
	const decay = 0.98
	var meter machine.StealMeter
	var peak float64
	return func() int {
		peak = max(meter.Read(), decay*peak)
		return int(100 * peak)
	}
}

// measureWakeDelay keeps in mean by how many nanoseconds a sleep overruns, until ctx ends. The
// sleeps have random lengths, so that they cannot fall into step with another process's work.
func measureWakeDelay(ctx context.Context, mean *atomic.Int64) {
	for ctx.Err() == nil {
		wake := time.Now().Add(rand.N(heartbeat.Interval(ledger.Mixer)))
		time.Sleep(time.Until(wake))
		mean.Add((int64(time.Since(wake)) - mean.Load()) / 8)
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
