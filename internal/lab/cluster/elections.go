package cluster

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

// CountLeaders returns how many leaders each member has seen, of those that answer and have never been restarted.
func (c *Cluster) CountLeaders(ctx context.Context) map[string]float64 {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	seen := map[string]float64{}
	for _, n := range c.running(c.role(scenario.Control)) {
		if metrics, err := n.metrics(ctx); err == nil && len(*n.lives.Load()) == 1 {
			seen[n.name] = metrics["etcd_server_leader_changes_seen_total"]
		}
	}
	return seen
}

// SpareElections describes each cell that has had more elections since an earlier count than faults on its leader.
func (c *Cluster) SpareElections(ctx context.Context, before map[string]float64, applied []record.Fault) (spare []string) {
	after := c.CountLeaders(ctx)
	for cell := range c.Cells {
		elections, struck := math.Inf(1), 0
		for _, n := range inCell(c.role(scenario.Control), cell) {
			if earlier, counted := before[n.name]; counted && after[n.name] >= earlier {
				elections = min(elections, after[n.name]-earlier)
			}
		}
		for _, f := range applied {
			if cell < len(f.Leaders) && slices.Contains(f.Nodes, f.Leaders[cell]) {
				struck++
			}
		}
		if !math.IsInf(elections, 1) && int(elections) > struck {
			spare = append(spare, fmt.Sprintf("cell %d had %.0f elections, and %d faults on its leader", cell, elections, struck))
		}
	}
	return spare
}
