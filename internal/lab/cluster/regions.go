package cluster

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"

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
// An error means that the lab fell behind in carrying that, or what passed between zones.
func (c *Cluster) MeterBorders(ctx context.Context, clock record.Clock) (record.Crossed, error) {
	before, crossed := map[*network.Wire]network.Counts{}, record.Crossed{}
	clock.Reach(ctx, 0)
	for _, wire := range slices.AppendSeq(slices.Collect(maps.Values(c.borders)), maps.Values(c.zoneWires)) {
		before[wire] = wire.Counts()
	}
	clock.Reach(ctx, clock.Duration)
	for route, wire := range c.borders {
		crossed[route] = wire.Counts().Bytes - before[wire].Bytes
	}
	punctual := func(between string, wires iter.Seq[*network.Wire]) error {
		var landed, late int64
		for wire := range wires {
			was, is := before[wire], wire.Counts()
			landed, late = landed+is.Landed-was.Landed, late+is.Late-was.Late
		}
		if 100*late > landed {
			return fmt.Errorf("the lab carried %d of %d packets between %s over %v late", late, landed, between, record.MaxLag)
		}
		return nil
	}
	return crossed, errors.Join(punctual("regions", maps.Values(c.borders)), punctual("zones", maps.Values(c.zoneWires)))
}
