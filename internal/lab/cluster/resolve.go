package cluster

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/wire/api"
)

// resolveLimit is how long a fault may be put off while we find its nodes. It outlasts an election.
const resolveLimit = 1500 * time.Millisecond

// resolve turns a fault's selectors into nodes.
func (c *Cluster) resolve(ctx context.Context, f *fault) {
	ctx, cancel := context.WithTimeout(ctx, resolveLimit)
	defer cancel()
	f.Node, f.From = c.confineLeaders(f, f.Node), c.confineLeaders(f, f.From)
	named := slices.Concat(f.Node, f.From)
	if slices.ContainsFunc(named, func(s scenario.Selector) bool { return s.Role == scenario.Control }) || named.NamesZone() {
		for cell := range c.Cells {
			wanted := slices.ContainsFunc(named, func(s scenario.Selector) bool { return s.Pick == scenario.Leader && s.Cell == cell })
			f.record.Leaders = append(f.record.Leaders, c.leader(ctx, cell, wanted))
		}
		if len(c.Cells) == 1 {
			f.record.Leader = f.record.Leaders[0]
		}
	}
	for _, s := range f.Node {
		if s.Role == scenario.WholeZone {
			f.zones = append(f.zones, c.zoneOf(f, s))
			f.nodes = c.withZone(f.nodes, f.zones[len(f.zones)-1])
		} else {
			f.nodes = c.choose(ctx, f, s, f.nodes, nil)
		}
	}
	c.recordZone(f)
	for _, s := range f.From {
		switch {
		case s.Clients():
			f.record.From = append(f.record.From, string(s.Role))
		case s.Role == scenario.WholeZone:
			f.peers = c.withZone(f.peers, c.zoneOf(f, s))
		default:
			f.peers = c.choose(ctx, f, s, f.peers, f.nodes)
		}
	}
	for _, n := range f.nodes {
		f.record.Nodes = append(f.record.Nodes, n.name)
	}
	for _, n := range f.peers {
		f.record.From = append(f.record.From, n.name)
	}
}

// confineLeaders draws a cell for each "control:leader" or "zone:leader" that names none.
func (c *Cluster) confineLeaders(f *fault, selectors scenario.Selectors) scenario.Selectors {
	selectors = slices.Clone(selectors)
	for i, s := range selectors {
		if s.Pick == scenario.Leader && !s.InCell && len(c.Cells) > 1 {
			selectors[i].InCell, selectors[i].Cell = true, f.draw.IntN(len(c.Cells))
		}
	}
	return selectors
}

// choose adds what a selector names to the nodes chosen so far. Where it has the choice, it takes a node that runs,
// and that is neither chosen already nor one of others.
func (c *Cluster) choose(ctx context.Context, f *fault, s scenario.Selector, chosen, others []*node) []*node {
	all := c.role(s.Role)
	if s.InCell {
		all = inCell(all, s.Cell)
	}
	running := c.running(all)
	fresh := slices.DeleteFunc(slices.Clone(running), func(n *node) bool {
		return slices.Contains(chosen, n) || slices.Contains(others, n)
	})
	if len(fresh) == 0 {
		fresh = all
	}

	var picked []*node
	switch leader := slices.IndexFunc(all, func(n *node) bool { return slices.Contains(f.record.Leaders, n.name) }); {
	case s.Pick == scenario.Numbered:
		picked = all[s.Index : s.Index+1]
	case s.Pick == scenario.Leader && leader >= 0:
		picked = all[leader : leader+1]
	case s.Pick == scenario.Busiest:
		picked = busiest(fresh, c.work(ctx, running), func(n *node) string { return n.name })
	case s.Pick == scenario.Zone:
		zone := busiest(fresh, c.work(ctx, running), func(n *node) string { return n.zone })[0].zone
		picked = slices.DeleteFunc(all, func(n *node) bool { return n.zone != zone })
	default: // any, or a leader while there is none
		picked = []*node{anyOf(fresh, f.draw)}
	}
	for _, n := range picked {
		if !slices.Contains(chosen, n) {
			chosen = append(chosen, n)
		}
	}
	return chosen
}

func anyOf(nodes []*node, draw *rand.Rand) *node { return nodes[draw.IntN(len(nodes))] }

// running returns those of the nodes that have a process, and one that is not stopped.
func (c *Cluster) running(nodes []*node) []*node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.process == nil || n.paused })
}

// busiest groups nodes by a key, and returns the group with the most work. The first wins a tie.
func busiest(nodes []*node, work map[string]int64, key func(*node) string) []*node {
	sums := map[string]int64{}
	for _, n := range nodes {
		sums[key(n)] += work[n.name]
	}
	most := slices.MaxFunc(nodes, func(a, b *node) int { return cmp.Compare(sums[key(a)], sums[key(b)]) })
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return key(n) != key(most) })
}

// work measures the nodes of one role, by name: a relay or a mixer in rooms, a store in bytes, and a control node or
// an edge in open files, which are nearly all connections.
func (c *Cluster) work(ctx context.Context, nodes []*node) map[string]int64 {
	work := map[string]int64{}
	for _, n := range nodes {
		switch n.role {
		case scenario.Store:
			work[n.name] = n.disk.Size()
		case scenario.Control, scenario.API, scenario.Edge:
			work[n.name] = int64(n.latest().Usage().Files)
		default:
			return c.rooms(ctx, nodes)
		}
	}
	return work
}

// rooms returns how many rooms each node carries. If control can't say, the CPU time of each must do instead.
func (c *Cluster) rooms(ctx context.Context, nodes []*node) map[string]int64 {
	work := map[string]int64{}
	var err error
	for cell := 0; cell < len(c.Cells) && err == nil; cell++ {
		var listed []api.Node
		if len(inCell(nodes, cell)) > 0 {
			listed, err = c.operators[cell].Nodes(ctx)
		}
		for _, n := range listed {
			work[n.Name] = int64(n.Rooms)
		}
	}
	if err != nil {
		slog.Warn("control cannot say who is busiest, so CPU time decides", "err", err)
		for _, n := range nodes {
			work[n.name] = int64(n.latest().Usage().CPU)
		}
	}
	return work
}

// leader returns the name of the control node that leads a cell, or nothing. If patient, it waits out an election.
func (c *Cluster) leader(ctx context.Context, cell int, patient bool) string {
	for {
		var leaders []string
		for _, n := range c.running(inCell(c.role(scenario.Control), cell)) {
			if metrics, err := n.metrics(ctx); err == nil && metrics["kiteline_ledger_leader"] == 1 {
				leaders = append(leaders, n.name)
			}
		}
		// One that was cut off a moment ago may not have stepped down yet.
		if len(leaders) == 1 {
			return leaders[0]
		}
		if !patient || ctx.Err() != nil {
			return ""
		}
		time.Sleep(50 * time.Millisecond)
	}
}
