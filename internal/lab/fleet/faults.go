package fleet

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/lab"
	"kiteline.dev/kiteline/internal/lab/cluster"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/wire/api"
)

// pickAhead is how long before a fault each machine decides whether it has the leader, or the busiest node. All must
// have decided before one of them kills, or the next leader would be killed too.
const pickAhead = 300 * time.Millisecond

func (f Fault) names(n *Node) bool { return f.Cell == n.Cell && slices.Contains(f.Nodes, n.Name) }

// apply does this machine's share of a fault, undoes it in time, and records both.
func (p *part) apply(ctx context.Context, f Fault) {
	planned := p.plan.Scenario.Faults[f.Index]
	if planned.At > p.clock.Duration || !p.clock.Reach(ctx, planned.At-pickAhead) {
		return
	}
	applied := AppliedFault{Index: f.Index, OutsideFault: lab.OutsideFault{Cell: f.Cell, Do: f.Do}}
	var victims []*process
	for _, n := range p.nodes {
		if n.Cell != f.Cell {
			continue
		}
		leads := n.Role == scenario.Control && n.leads(ctx)
		picked := slices.ContainsFunc(f.Picks, func(s scenario.Selector) bool {
			asLeader := s.Pick == scenario.Leader && leads
			return s.Role == n.Role && (asLeader || s.Pick == scenario.Busiest && p.isBusiest(ctx, n.Node))
		})
		if picked || f.names(n.Node) {
			victims, applied.Nodes = append(victims, n), append(applied.Nodes, n.Name)
			if leads {
				applied.Leader = n.Name
			}
		}
	}
	if len(victims) == 0 || !p.clock.Reach(ctx, planned.At) {
		return
	}
	each := func(do func(*process) error) {
		var doing sync.WaitGroup
		for _, n := range victims {
			doing.Go(func() { p.invalid("applying "+planned.String()+" to "+n.String(), do(n)) })
		}
		doing.Wait()
	}

	applied.At = time.Now()
	each(func(n *process) error { return n.strike(f.Do) })
	slog.Info(string(f.Do), "cell", scenario.CellName(f.Cell), "nodes", applied.Nodes, "at", p.clock.Of(applied.At).Round(time.Millisecond))
	if planned.For != nil && planned.At+*planned.For <= p.clock.Duration && p.clock.Reach(ctx, planned.At+*planned.For) {
		each((*process).revive)
		applied.Undone = time.Now()
		slog.Info("undo "+string(f.Do), "cell", scenario.CellName(f.Cell), "nodes", applied.Nodes, "at", p.clock.Now().Round(time.Millisecond))
	}
	p.note(func(r *Record) { r.Faults = append(r.Faults, applied) })
}

// leads reports whether a control node leads its ledger. One that does not answer does not.
func (n *Node) leads(ctx context.Context) bool {
	leader, _ := n.metric(ctx, "kiteline_ledger_leader")
	return leader == 1
}

// isBusiest reports whether a relay or a mixer has the most rooms of its cell. Check notices if no machine, or more than
// one, thought so of its own node.
func (p *part) isBusiest(ctx context.Context, n *Node) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	cell := p.cells[n.Cell]
	listed, _ := api.NewClient(cell.API, cell.AdminToken, direct).In(api.OwnCell).Nodes(ctx)
	listed = slices.DeleteFunc(listed, func(o api.Node) bool {
		return o.Role != string(n.Role) || p.plan.Cells > 1 && o.Cell != scenario.CellName(n.Cell)
	})
	return len(listed) > 0 && n.Name == slices.MaxFunc(listed, func(a, b api.Node) int {
		return cmp.Or(cmp.Compare(a.Rooms, b.Rooms), cmp.Compare(b.Name, a.Name))
	}).Name
}

// strike kills the node in silence. A store that loses its power first runs on for a moment in which no sync
// finishes, as it does on one machine, and then loses all that it had not synced.
func (n *process) strike(do scenario.Action) error {
	n.mu.Lock()
	n.faults++
	n.mu.Unlock()
	losesData := do == scenario.PowerLoss && n.Role == scenario.Store
	if losesData {
		n.disk.Slow(2 * cluster.DyingTime)
		defer n.disk.Slow(0)
		time.Sleep(cluster.DyingTime)
	}
	err := n.mute()
	n.kill()
	if losesData {
		err = errors.Join(err, n.disk.LosePower())
	}
	return err
}

// revive restarts the node on its disk, unless another fault holds it down.
func (n *process) revive() error {
	n.mu.Lock()
	n.faults--
	held := n.faults > 0
	n.mu.Unlock()
	if held {
		return nil
	}
	return errors.Join(n.unmute(), n.start())
}
