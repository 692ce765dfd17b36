package placement

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

const (
	// formerPrimaryTime is how long after a move a room's relays are left alone by rebalancing. The speakers may take
	// 4 s to leave the old primary, and a mixer that dies may need what only that holds. A speaker on a lossy
	// link may take as long to connect to a new standby, and would not hear the others if they moved there first.
	formerPrimaryTime = 8 * time.Second
	// Two nodes are evened out only if the emptier one's fill is lower than the fuller one's by at least the fraction uneven.
	// Speakers who join and leave make a smaller difference than that.
	uneven = 0.25
)

// rebalance takes rooms to their sites and evens out the load. It looks at one window of rooms after another
// for as long as some of them move, so a balanced cell costs one window. Standbys get the tokens that are left.
func (s *sweep) rebalance(window func() []*cell.Room) {
	var handingOver []*cell.Room
	for _, r := range s.cell.Rooms() {
		atLeaf := slices.ContainsFunc(r.Placement.Leaves, func(leaf room.Leaf) bool { return leaf.Successor != 0 })
		if (atLeaf || r.Placement.HandingOver()) && !r.Ended {
			handingOver = append(handingOver, r)
		}
	}
	s.pass(Rebalanced, handingOver, s.finishHandover())
	for moved := true; moved; {
		rooms, before := window(), len(s.actions)
		if s.pass(Rebalanced, rooms, s.rebalanceRoom); len(s.actions) == before {
			s.pass(Rebalanced, rooms, s.rebalanceStandby)
		}
		moved = len(s.actions) > before
	}
}

// atRest returns the room's relays if both may be changed for the sake of balance, and otherwise nil.
func (s *sweep) atRest(r *cell.Room) (primary, standby *cell.Node) {
	c, p := s.cell, &r.Placement
	primary, standby = c.Holder(p.Relay), c.Holder(p.Standby)
	lacksRelay := primary == nil || standby == nil
	if r.Ended || lacksRelay || c.Suspect(primary) || !s.settled(r, formerPrimaryTime) {
		return nil, nil
	}
	return primary, standby
}

// rebalanceRoom gives a room a better mixer or begins to give it a better primary relay.
func (s *sweep) rebalanceRoom(r *cell.Room) bool {
	if s.rebalanceMixer(r) {
		return true
	}
	primary, standby := s.atRest(r)
	if primary == nil || r.Placement.HandingOver() || isSoleRelay(primary, r) { // An encoder would not follow.
		return false
	}
	if to := s.betterAtSite(r, primary); to != nil && s.mayGrow(to, r) {
		return s.handOver(r, to)
	}
	if !mayLeave(r, primary) {
		return false
	}
	if s.worthMoving(r, primary, standby) { // That needs no new connections.
		return s.handOver(r, standby)
	}
	// A room has only its old and its new primary for the 16 s of a handover. So load passes within a zone by way of the other zones.
	candidates := s.cell.NodesAt(r.Site, ledger.Relay)
	if standby.Zone != primary.Zone {
		candidates = slices.DeleteFunc(slices.Clone(candidates), func(n *cell.Node) bool { return n.Zone == primary.Zone })
	}
	to := bestRelayOf(s.cell, r, candidates)
	return to != nil && s.worthMoving(r, primary, to) && s.handOver(r, to)
}

func (s *sweep) rebalanceMixer(r *cell.Room) bool {
	c, p := s.cell, &r.Placement
	primary, mixer := c.Holder(p.Relay), c.Holder(p.Mixer)
	nothingToMove := mixer == nil || mixer.Name == p.Booking.Mixer
	// If the primary is in trouble, the old mixer may hold media that a new one could not get from it.
	primaryInTrouble := primary == nil || c.Suspect(primary)
	if r.Ended || !s.settled(r, room.MoveTime) || primaryInTrouble || nothingToMove {
		return false
	}
	to := bestMixer(c, r)
	return to != nil && hears(to, primary) && s.worthMoving(r, mixer, to) && s.moveMixer(r, to)
}

// rebalanceStandby moves a room's standby to a relay that would be much less full after the primary's death.
func (s *sweep) rebalanceStandby(r *cell.Room) bool {
	primary, standby := s.atRest(r)
	if primary == nil || r.Placement.HandingOver() {
		return false
	}
	to, weight := bestStandby(s.cell, r), s.cell.Capacity.Weight(r, ledger.Relay)
	return to != nil && to.Zone != primary.Zone &&
		evens(standby, standby.Inherits[primary.Name], to, to.Inherits[primary.Name], weight) && s.moveStandby(r, to)
}

// worthMoving reports whether a room should move between two nodes. A failover may leave a node
// too full ever to catch up, so such a node gives rooms to any where they fit.
func (s *sweep) worthMoving(r *cell.Room, from, to *cell.Node) bool {
	weight := s.cell.Capacity.Weight(r, from.Role)
	overfull := from.Fill(from.Pending) > from.MaxFill && to.Fill(to.Pending+weight) <= 1
	return (overfull || evens(from, 0, to, 0, weight)) && s.mayGrow(to, r)
}

// evens reports whether moving a room of some weight would even out two nodes: they must be uneven now, and the move must not
// overshoot. Each node's load includes its extra, and the handovers that are under way.
func evens(from *cell.Node, fromExtra int64, to *cell.Node, toExtra, weight int64) bool {
	fromExtra, toExtra = fromExtra+from.Pending, toExtra+to.Pending
	return to.Fill(toExtra) < (1-uneven)*from.Fill(fromExtra) && to.Fill(toExtra+weight) <= from.Fill(fromExtra-2*weight)
}

// handOver begins to make a relay the room's primary. The speakers must be connected to it first, so
// unless it is the standby already, it becomes that, and [sweep.finishHandover] does the rest.
func (s *sweep) handOver(r *cell.Room, to *cell.Node) bool {
	c, p := s.cell, &r.Placement
	standby := c.Holder(p.Standby)
	if to == standby {
		return hears(c.Holder(p.Mixer), to) && s.swapRelays(r, to)
	}
	if !s.moveStandby(r, to) {
		return false
	}
	p.Successor = p.Standby.Epoch
	return true
}

// finishHandover returns the rule that makes successors primaries, for one sweep. One that is no longer fit for
// that becomes an ordinary standby. The promotion needs no connections, so it takes no token.
func (s *sweep) finishHandover() func(*cell.Room) bool {
	promoted := map[*cell.Node]int{}
	return func(r *cell.Room) bool {
		p := &r.Placement
		_, successor := s.atRest(r)
		if successor == nil || promoted[successor] >= evacuationsPerSweep {
			return false
		}
		if successor.IsUp() && s.isRefuge(successor, r) && hears(s.cell.Holder(p.Mixer), successor) {
			p.Relay, p.Standby = p.Standby, p.Relay
			promoted[successor]++
		}
		p.Successor = 0
		return true
	}
}
