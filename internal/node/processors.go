package node

import (
	"context"
	"os"
	"runtime"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// Control nodes, stores and edges work in short steps, each of which readies the goroutine for the next. For each, Go wakes another thread
// if it has an idle processor, and that thread mostly finds nothing to do. So a node whose load is light keeps only two processors.
// One would save more, but a sync would then hold up all else. See journal/cost-of-control.md.
const (
	fewProcessors = 2
	// A node takes all of its processors once it has used more than widenAbove cores between two looks.
	// It gives them up when it has not for calmLooks in a row.
	widenAbove = 0.9
	calmLooks  = 20
)

// A processorGovernor decides how many processors a node keeps. A node starts with all.
type processorGovernor struct{ calm int }

// needsAll takes the cores that the node has used since the last look.
func (g *processorGovernor) needsAll(busy float64) bool {
	if g.calm++; busy > widenAbove {
		g.calm = 0
	}
	return g.calm < calmLooks
}

// fitProcessors keeps GOMAXPROCS in step with the node's load until ctx ends. It looks when the node wakes for its probes anyway.
func (n *Node) fitProcessors(ctx context.Context) {
	all := runtime.GOMAXPROCS(0)
	if all <= fewProcessors {
		return
	}
	widen := runtime.SetDefaultGOMAXPROCS // which goes on following the cgroup's quota
	if os.Getenv("GOMAXPROCS") != "" {
		widen = func() { runtime.GOMAXPROCS(all) }
	}
	defer widen()
	var governor processorGovernor
	since, used, hasAll := time.Now(), n.cpuTime(), true
	for clock.Sleep(ctx, clock.UntilGrid(ledger.ProbeInterval)) {
		elapsed, now := time.Since(since), n.cpuTime()
		needsAll := governor.needsAll(float64(now-used) / float64(elapsed))
		if needsAll && !hasAll {
			widen()
		} else if !needsAll && hasAll {
			runtime.GOMAXPROCS(fewProcessors)
		}
		since, used, hasAll = since.Add(elapsed), now, needsAll
	}
}
