package placement

import (
	"math"
	"slices"

	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// Penalties rank the nodes for an assignment before their fill does. Each outweighs any
// fill, and all the penalties below it.
const (
	sameZonePenalty = 1e3
	suspectPenalty  = 1e4
	unablePenalty   = 1e5
)

// maxFill bounds the rooms that a node takes from one that has died. They have nowhere else to
// go, so it allows for a size that is judged too small.
const maxFill = 1.5

// assignment names the node in the placement of that version.
func assignment(m *cell.Node, version uint64) room.Assignment {
	return room.Assignment{Node: m.Name, Run: m.Run, Epoch: version}
}

// mixes reports whether a mixer has the room's engine.
func mixes(m *cell.Node, t *cell.Room) bool { return t.Placement.Engine != room.Real || m.Report.Real }

// best returns the one of some nodes that may be given work and has the least finite cost, or nil.
func best(c *cell.Cell, nodes []*cell.Node, cost func(*cell.Node) float64) (best *cell.Node) {
	least, anyUp := math.Inf(1), slices.ContainsFunc(nodes, (*cell.Node).IsUp)
	for _, m := range nodes {
		if !m.TakesWork(anyUp) && m.State != ledger.Degraded {
			continue
		}
		cost := cost(m)
		if c.Suspect(m) {
			cost += suspectPenalty
		}
		if !canTake(c, m) {
			cost += unablePenalty
		}
		if cost < least {
			best, least = m, cost
		}
	}
	return best
}

// canTake reports whether a node could carry a room that must leave another. It may be nil.
func canTake(c *cell.Cell, m *cell.Node) bool {
	return m != nil && !m.Missing() && (m.Fill(0) < maxFill || !c.Capacity.Enforced())
}

// bestRelay returns the relay that the room would leave least full.
func bestRelay(c *cell.Cell, t *cell.Room) *cell.Node {
	return bestRelayOf(c, t, c.NodesAt(t.Site, ledger.Relay))
}

func bestRelayOf(c *cell.Cell, t *cell.Room, relays []*cell.Node) *cell.Node {
	weight := c.Capacity.Weight(t, ledger.Relay)
	return best(c, relays, func(m *cell.Node) float64 { return m.Fill(m.Pending + weight) })
}

// bestMixer returns the mixer that the room would leave least full, of those that have its engine.
func bestMixer(c *cell.Cell, t *cell.Room) *cell.Node {
	weight := c.Capacity.Weight(t, ledger.Mixer)
	return best(c, c.Nodes(ledger.Mixer), func(m *cell.Node) float64 {
		if !mixes(m, t) {
			return math.Inf(1)
		}
		return m.Fill(weight)
	})
}

// bestStandby returns the relay, in another zone and on another machine if there is one, that
// would be least full after the primary's death. That spreads the standbys of one relay's
// rooms over all the others, so that the reserve is where it will be needed.
func bestStandby(c *cell.Cell, t *cell.Room) *cell.Node {
	primary, weight := c.Node(t.Placement.Relay.Node), c.Capacity.Weight(t, ledger.Relay)
	crowded := crowdedBy(c, primary)
	return best(c, c.NodesAt(t.Site, ledger.Relay), func(m *cell.Node) float64 {
		if m == primary {
			return math.Inf(1)
		}
		score := sameZonePenalty*m.SharedDomains(primary) + m.Fill(m.Pending+m.Inherits[primary.Name]+weight)
		if crowded(m) {
			score += sameZonePenalty / 2
		}
		return score
	})
}

// crowdedBy returns a test for the relays that stand by for over twice their share of the other rooms in a primary's zone.
// Every relay of a zone finds the same standby emptiest, and the loss of the zone would then swamp that one.
func crowdedBy(c *cell.Cell, primary *cell.Node) func(*cell.Node) bool {
	others := func(m *cell.Node) float64 { return float64(m.InheritsZone[primary.Zone] - m.Inherits[primary.Name]) }
	var load, size float64
	for _, m := range cell.Available(c.NodesAt(primary.FarSite(), ledger.Relay)) {
		if m.Zone != primary.Zone {
			load, size = load+others(m), size+m.Size
		}
	}
	return func(m *cell.Node) bool { return others(m)*size > 2*load*m.Size }
}

// Assign fills a new room's assignments, or returns the role that has no node for it.
func Assign(c *cell.Cell, t *cell.Room) (lacking ledger.Role) {
	p := &t.Placement
	relay := requested(c, t, p.Booking.Relay, nearestRelay)
	if relay == nil {
		return ledger.Relay
	}
	p.Relay = assignment(relay, p.Version)
	if standby := bestStandby(c, t); standby != nil {
		p.Standby = assignment(standby, p.Version)
	}
	p.ListSources(p.Since)
	mixer := requested(c, t, p.Booking.Mixer, bestMixer)
	if mixer == nil {
		return ledger.Mixer
	}
	p.Mixer = assignment(mixer, p.Version)
	return ""
}

// requested returns the node that the room's creator asked for if it is up and has room, and
// otherwise the best.
func requested(c *cell.Cell, t *cell.Room, name string, best func(*cell.Cell, *cell.Room) *cell.Node) *cell.Node {
	m := c.Node(name)
	suits := m != nil && !m.Far && m.State == ledger.Up && (m.Role == ledger.Relay || mixes(m, t))
	if suits && (m.Fill(c.Capacity.Weight(t, m.Role)) <= 1 || !c.Capacity.Enforced()) {
		return m
	}
	return best(c, t)
}
