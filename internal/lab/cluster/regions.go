package cluster

import (
	"context"
	"math"
	"math/rand/v2"
	"net/netip"

	"kiteline.dev/kiteline/internal/lab/link"
	"kiteline.dev/kiteline/internal/lab/network"
	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

// newBorders returns the wire from each region to each other, which all their nodes share.
func newBorders(s *scenario.Scenario) map[record.Route]*network.Wire {
	borders, seeds := map[record.Route]*network.Wire{}, rand.New(rand.NewPCG(s.Seed, math.MaxUint64))
	for from := range s.Regions.Names {
		for to := range s.Regions.Names {
			if from != to {
				borders[record.Route{From: from, To: to}] = network.NewWire(link.Between(s, seeds.Uint64()))
			}
		}
	}
	return borders
}

// Regions returns the region of each node that is not in the first, by its address.
func (c *Cluster) Regions() map[netip.Addr]int {
	regions := map[netip.Addr]int{}
	for _, n := range c.nodes {
		if n.region != 0 {
			regions[n.host.Addr] = n.region
		}
	}
	return regions
}

// MeterBorders returns what the nodes sent each other between regions in the judged time, once that is over.
func (c *Cluster) MeterBorders(ctx context.Context, clock record.Clock) record.Crossed {
	crossed := record.Crossed{}
	clock.Reach(ctx, 0)
	for route, wire := range c.borders {
		crossed[route] = -wire.Sent()
	}
	clock.Reach(ctx, clock.Duration)
	for route, wire := range c.borders {
		crossed[route] += wire.Sent()
	}
	return crossed
}
