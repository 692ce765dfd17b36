package placement

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// A room's own relays and its mixer stay in the cell's region. It has a leaf at each far site from which somebody speaks,
// and the rules for a pair of relays apply to each leaf within its site. So a site that falls silent as a whole keeps its
// leaves: it may only be cut off, with its speakers still talking. If it has died they go elsewhere, and empty the leaves.

// longestCut is how long a silent site keeps a leaf whose speakers have not turned up elsewhere. Their seats cannot time out until then.
const longestCut = time.Minute

// Locate gives a room its next placement, in which a far site serves a speaker. It reports false if the site has no relay for them.
// The speaker stays in any other leaf: their offer may yet be refused, and another client with their token may be on air there.
func Locate(c *cell.Cell, r *cell.Room, who room.Speaker, site string, now clock.Time) bool {
	p := &r.Placement
	if p.Version, p.Leaves = p.Version+1, slices.Clone(p.Leaves); p.LeafAt(site) < 0 {
		p.Leaves = append(p.Leaves, room.Leaf{Site: site, Since: now})
	}
	leaf := &p.Leaves[p.LeafAt(site)]
	// Only a site that takes offers is rid of its former speakers. One that is cut off may still be forwarding them.
	gone := func(s room.Speaker) bool { return s == who || !r.Seats(s) }
	leaf.Speakers = append(slices.DeleteFunc(slices.Clone(leaf.Speakers), gone), who)
	leaf.Moved = slices.DeleteFunc(slices.Clone(leaf.Moved), gone)
	view := r.At(leaf)
	at := &view.Placement
	if !at.Relay.Vacant() {
		return c.Holder(at.Relay) != nil || c.Holder(at.Standby) != nil
	}
	primary := bestRelay(c, view) // One that is only overdue will do, as a client that is refused does not come back.
	// A draining relay that took new rooms might never be rid of them all, and the speaker can use another site.
	if len(p.Leaves) > room.MaxLeaves || primary == nil || primary.State == ledger.Draining {
		return false
	}
	at.Relay = assignment(primary, p.Version)
	if standby := bestStandby(c, view); standby != nil {
		at.Standby = assignment(standby, p.Version)
	}
	p.SetAt(site, at)
	p.ListSources(now)
	return true
}

// NoteMove gives a room its next placement if a speaker whom a relay has just answered had a leaf that is down. It reports whether it has.
func NoteMove(c *cell.Cell, r *cell.Room, who room.Speaker) (moved bool) {
	p := &r.Placement
	p.Leaves = slices.Clone(p.Leaves)
	for i, leaf := range p.Leaves {
		if leaf.Serves(who) && c.Holder(leaf.Relay) == nil && c.Holder(leaf.Standby) == nil {
			p.Leaves[i].Moved, moved = append(slices.Clip(leaf.Moved), who), true
		}
	}
	if moved {
		p.Version++
	}
	return moved
}

// applyToLeaves applies a rule to each of a room's leaves, and reports whether it has changed any.
func (s *sweep) applyToLeaves(r *cell.Room, rule func(*cell.Room) bool) (moved bool) {
	for leaf := range r.Leaves {
		if rule(leaf) {
			leaf.Placement.Since, moved = s.now, true
			r.Placement.SetAt(leaf.Site, &leaf.Placement)
		}
	}
	return moved
}

// isAbandoned reports whether r is the view of a leaf that has no speakers, or whose site has long been silent.
func (s *sweep) isAbandoned(r *cell.Room) bool {
	heard := func(n *cell.Node) bool {
		return n.State != ledger.Down || s.now.Sub(max(n.Report.Relayed, s.began)) < longestCut
	}
	return r.Site != "" && (r.Here == 0 || !slices.ContainsFunc(s.cell.NodesAt(r.Site, ledger.Relay), heard))
}
