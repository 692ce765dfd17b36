package placement

import (
	"kiteline.dev/kiteline/internal/control/cell"
)

// A room has one pair of relays, in the region that has the most of its speakers.

// bestRegion returns the far site with the most of a room's speakers, or "" for the cell's own region. A tie leaves the room where it is.
func bestRegion(c *cell.Cell, r *cell.Room) (best string) {
	if primary := c.Node(r.Placement.Relay.Node); primary != nil {
		best = primary.FarSite()
	}
	most := 0
	if i := r.Placement.LeafAt(best); i >= 0 {
		most = r.SeatedAt(&r.Placement.Leaves[i])
	}
	for _, leaf := range r.Placement.Leaves {
		if n := r.SeatedAt(&leaf); n > most {
			best, most = leaf.Site, n
		}
	}
	return best
}

// distance returns the penalty of a relay that is outside a region.
func distance(n *cell.Node, region string) float64 {
	if n.FarSite() != region {
		return 4 * sameZonePenalty
	}
	return 0
}

// betterRegion returns a relay in the room's best region that should take over from a primary elsewhere, or nil.
func (s *sweep) betterRegion(r *cell.Room, primary *cell.Node) *cell.Node {
	region := bestRegion(s.cell, r)
	if to := bestRelay(s.cell, r); primary.FarSite() != region && to != nil && to.FarSite() == region {
		return to
	}
	return nil
}
