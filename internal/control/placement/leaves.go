package placement

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A room's own relays and its mixer stay in the cell's region. It has a leaf at each far site from which somebody speaks,
// and the rules for a pair of relays apply to each leaf within its site. So a site that falls silent as a whole keeps its
// leaves: it may only be cut off, with its speakers still talking. If it has died they go elsewhere, and empty the leaves.
// Silence never proves that a site has died. So a leaf that is given up is listed as lost, and revocations of its speakers
// wait for its relays, until each has been heard again, has restarted or has been removed.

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
	// Only a site that takes offers is rid of its former speakers, and not of the latest: it may have been cut off just now.
	seats := c.Mirrored(r.ID).Seats
	recent, _ := seats.EventsAfter(seats.Version - min(seats.Version, room.Remembered))
	gone := func(s room.Speaker) bool {
		return s == who || !r.Seats(s) && !slices.ContainsFunc(recent, func(e room.Event) bool { return e.Speaker == s })
	}
	leaf.Speakers = append(slices.DeleteFunc(slices.Clone(leaf.Speakers), gone), who)
	leaf.Moved = slices.DeleteFunc(slices.Clone(leaf.Moved), gone)
	leaf.Elsewhere = slices.DeleteFunc(slices.Clone(leaf.Elsewhere), gone)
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

// NoteMove gives a room its next placement if a speaker whom a relay at a site has just answered was last at another.
// It reports whether it has.
func NoteMove(c *cell.Cell, r *cell.Room, who room.Speaker, site string) (moved bool) {
	p := &r.Placement
	list := func(speakers *[]room.Speaker, listed bool) {
		if slices.Contains(*speakers, who) == listed {
			return
		}
		*speakers, moved = slices.DeleteFunc(slices.Clone(*speakers), func(s room.Speaker) bool { return s == who }), true
		if listed {
			*speakers = append(*speakers, who)
		}
	}
	p.Leaves, p.Lost = slices.Clone(p.Leaves), slices.Clone(p.Lost)
	for i, leaf := range p.Leaves {
		list(&p.Leaves[i].Elsewhere, leaf.Site != site && slices.Contains(leaf.Speakers, who))
		if leaf.Site != site && leaf.Serves(who) && c.Holder(leaf.Relay) == nil && c.Holder(leaf.Standby) == nil {
			list(&p.Leaves[i].Moved, true)
		}
	}
	for i, leaf := range p.Lost {
		list(&p.Lost[i].Elsewhere, slices.Contains(leaf.Speakers, who))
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
			if leaf.Placement.Since, moved = s.now, true; leaf.Placement.Relay.Vacant() {
				s.listAsLost(r, r.Placement.Leaves[r.Placement.LeafAt(leaf.Site)])
			}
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

// listAsLost keeps a leaf that is being given up, if any of its speakers may still be connected there.
func (s *sweep) listAsLost(r *cell.Room, leaf room.Leaf) {
	if s.hasHeard(leaf, s.cell.Mirrored(r.ID).SeatsRev) {
		leaf.Speakers = slices.DeleteFunc(slices.Clone(leaf.Speakers), func(who room.Speaker) bool { return !r.Seats(who) })
	}
	if len(leaf.Staying()) > 0 {
		r.Placement.Lost = append(slices.Clip(r.Placement.Lost), leaf)
	}
}

// forgetLostLeaves is the rule that strikes off each lost leaf whose relays know that they have lost the room.
func (s *sweep) forgetLostLeaves(r *cell.Room) bool {
	heard := func(leaf room.Leaf) bool { return s.hasHeard(leaf, r.PlacementRev) }
	if r.Site != "" || !slices.ContainsFunc(r.Placement.Lost, heard) {
		return false
	}
	r.Placement.Lost = slices.DeleteFunc(slices.Clone(r.Placement.Lost), heard)
	return true
}

// hasHeard reports whether each relay of a leaf has a revision of the ledger, has restarted or has been removed.
func (s *sweep) hasHeard(leaf room.Leaf, rev int64) bool {
	has := func(n *cell.Node) bool { return n == nil || n.Report.Rev >= rev }
	return has(s.cell.Assignee(leaf.Relay)) && has(s.cell.Assignee(leaf.Standby))
}

// isInLostLeaf reports whether a relay may still be forwarding a live room that it has lost.
func isInLostLeaf(c *cell.Cell, n *cell.Node) bool {
	holds := func(leaf room.Leaf) bool {
		return leaf.Relay.HeldBy(n.Name, n.Run) || leaf.Standby.HeldBy(n.Name, n.Run)
	}
	return n.Far && slices.ContainsFunc(c.Rooms(), func(r *cell.Room) bool { return !r.Ended && slices.ContainsFunc(r.Placement.Lost, holds) })
}
