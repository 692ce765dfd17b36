package cluster

import (
	"math"
	"math/rand/v2"
	"slices"

	"kiteline.dev/kiteline/internal/lab/link"
	"kiteline.dev/kiteline/internal/lab/network"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

// A zonePair is one direction between two zones.
type zonePair struct{ from, to string }

// newZoneWires returns the wire from each zone to each other, which all their nodes share. A perfect link needs none.
func newZoneWires(s *scenario.Scenario) map[zonePair]*network.Wire {
	wires, seeds := map[zonePair]*network.Wire{}, rand.New(rand.NewPCG(s.Seed, math.MaxUint64-1))
	for from := 0; from < s.ZoneCount() && linksZones(s); from++ {
		for to := range s.ZoneCount() {
			if from != to {
				wire := network.NewWire(link.Across(s.BetweenZones, s.Seed, seeds.Uint64()))
				wire.Jumbo = s.BetweenZones == scenario.Link{Delay: s.BetweenZones.Delay}
				wires[zonePair{s.Zone(from), s.Zone(to)}] = wire
			}
		}
	}
	return wires
}

// linksZones reports whether anything befalls the traffic between the scenario's zones.
func linksZones(s *scenario.Scenario) bool {
	return s.BetweenZones != scenario.Link{} && s.ZoneCount() > 1
}

// zoneOf returns the zone that a selector of a whole zone names. While there is no leader, "zone:leader" is that of any control node.
func (c *Cluster) zoneOf(f *fault, s scenario.Selector) string {
	if s.Pick == scenario.Numbered {
		return c.cfg.Scenario.Zone(s.Index)
	}
	controls := inCell(c.role(scenario.Control), s.Cell)
	if i := slices.IndexFunc(controls, func(n *node) bool { return slices.Contains(f.record.Leaders, n.name) }); i >= 0 {
		return controls[i].zone
	}
	return anyOf(controls, f.draw).zone
}

// withZone adds the nodes of a zone to those chosen so far.
func (c *Cluster) withZone(chosen []*node, zone string) []*node {
	for _, n := range c.nodes {
		if n.zone == zone && !slices.Contains(chosen, n) {
			chosen = append(chosen, n)
		}
	}
	return chosen
}

// keepsTogether reports whether two nodes are in a zone that the fault names as a whole. They then still reach each other while they run.
func (f *fault) keepsTogether(a, b *node) bool {
	return a.zone == b.zone && slices.Contains(f.zones, a.zone) && !f.kills(a) && !f.kills(b)
}

// recordZone notes the zone in the fault's record, if the fault is on just one zone of a cluster that must survive that.
func (c *Cluster) recordZone(f *fault) {
	outside := func(n *node) bool { return n.zone != f.zones[0] }
	if len(f.zones) > 0 && c.cfg.Scenario.SurvivesAZone() && !slices.ContainsFunc(f.nodes, outside) {
		f.record.Zone = f.zones[0]
	}
}
