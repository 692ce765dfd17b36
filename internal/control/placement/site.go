package placement

import (
	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/ledger"
)

// A room's site is a preference and reserves nothing, so control nodes need not agree before they admit a room
// to one. If they overfill a site's relay between them, rebalancing takes the excess elsewhere.

// bestAtSite returns the relay at the room's site that it would leave least full, or nil if none is well.
func bestAtSite(c *cell.Cell, r *cell.Room) (best *cell.Node) {
	site := r.Placement.Booking.Site
	if site == "" {
		return nil
	}
	weight := c.Capacity.Weight(r, ledger.Relay)
	for _, n := range c.NodesAt(r.Site, ledger.Relay) {
		if n.Site == site && c.IsWell(n) && (best == nil || n.Fill(n.Pending+weight) < best.Fill(best.Pending+weight)) {
			best = n
		}
	}
	return best
}

// nearestRelay returns the relay for a new room: one at its site if one has space, and otherwise the least full.
func nearestRelay(c *cell.Cell, r *cell.Room) *cell.Node {
	if n := bestAtSite(c, r); n != nil && (n.Fill(n.Pending+c.Capacity.Weight(r, ledger.Relay)) <= 1 || !c.Capacity.Enforced()) {
		return n
	}
	return bestRelay(c, r)
}

// betterAtSite returns a relay at the room's site that should take over from its primary, or nil. A room that is away
// returns if there is space, or if it would be no worse off. One that is at its site moves to even out the relays there.
func (s *sweep) betterAtSite(r *cell.Room, primary *cell.Node) *cell.Node {
	to, weight := bestAtSite(s.cell, r), s.cell.Capacity.Weight(r, ledger.Relay)
	switch {
	case to == nil || primary.Name == r.Placement.Booking.Relay:
	case primary.Site != to.Site && to.Fill(to.Pending+weight) <= max(1, primary.Fill(primary.Pending-weight)):
		return to
	case primary.Site == to.Site && evens(primary, 0, to, 0, weight):
		return to
	}
	return nil
}

// mayLeave reports whether a room may be taken from its primary to even out the whole cell. It stays on
// a relay that it asked for, and at its site unless the relay there is too full to be on time.
func mayLeave(r *cell.Room, primary *cell.Node) bool {
	asked := r.Placement.Booking
	return primary.Name != asked.Relay && (asked.Site == "" || primary.Site != asked.Site || primary.Fill(primary.Pending) > primary.MaxFill)
}
