package placement

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	// Moving a room costs the relay that gets it about 6 ms of handshakes, so moves are paced. A node that is at most half busy
	// gets up to handovers rooms a second for each of its cores, of which at most pacedCores count. For a busier node the rate
	// falls towards zero at the CPU share busiest, but never below fewestHandovers.
	handovers       = 15
	fewestHandovers = 2
	pacedCores      = 4
	busiest         = 0.85
)

// A sweep is one pass of the planner over all rooms, which collects the moves to make. Its methods of the form func(*cell.Room) bool
// are the rules for moving. A rule gets a copy of a room, whose placement already has the next version. It either changes which
// nodes are assigned to the room and reports true, or changes nothing and reports false.
type sweep struct {
	cell    *cell.Cell
	now     clock.Time
	began   clock.Time // When the planner first ran. It has heard no node before.
	actions []Action
	moved   map[room.ID]bool   // The rooms of those actions.
	tokens  map[string]float64 // How many more rooms each node may be given now.

	overloads overloads

	sharers   map[string]float64     // How many nodes run on each set of cores.
	headrooms map[*cell.Node]float64 // See [sweep.headroom].
	filled    map[string]int         // How many rooms that lacked a standby each relay has been given.
	unfilled  int                    // How many such rooms wait for a later sweep.
}

func (s *sweep) pass(kind ActionKind, rooms []*cell.Room, rule func(*cell.Room) bool) {
	var moved []*cell.Room
	var reasons []string
	next := new(cell.Room)
	for _, r := range rooms {
		if s.moved[r.ID] { // A transaction may write a room once, and each of its pairs of relays may have cause to move.
			continue
		}
		*next = *r
		next.Placement.SkipLostVersions(s.cell.ColdStart())
		next.Placement.Version++
		home := rule(next)
		if home {
			next.Placement.Since = s.now
		}
		if s.applyToLeaves(next, rule) || home {
			next.Placement.Sources = s.sourcesOf(r.Placement)
			next.Placement.ListSources(s.now)
			reasons = append(reasons, s.explain(&r.Placement, &next.Placement))
			s.cell.Assume(next)
			s.moved[r.ID] = true
			moved, next = append(moved, next), new(cell.Room)
		}
	}
	s.schedule(moved)
	for i, r := range moved {
		s.actions = append(s.actions, Action{kind, string(r.ID), reasons[i], ledger.Reassign(r.ID, r.PlacementRev, r.Placement)})
	}
}

// reconcile is the rule that gives a room a missing standby, replaces an impaired one, and moves the room off draining nodes.
// It makes at most one change of relays, that of the first case that applies, and may move the mixer as well.
//
// A speaker must be connected to the next relay before leaving the last. So a draining primary leaves in two steps: it first
// changes places with the standby, and a later sweep replaces it as a draining standby.
func (s *sweep) reconcile(r *cell.Room) bool {
	c, p := s.cell, &r.Placement
	primary, standby, mixer := c.Holder(p.Relay), c.Holder(p.Standby), c.Holder(p.Mixer)
	mixerMoved := mixer != nil && mixer.State == ledger.Draining && s.moveMixer(r, bestMixer(c, r))
	switch {
	case !r.Ended && s.isAbandoned(r):
		p.Relay, p.Standby = room.Assignment{}, room.Assignment{}
		return true
	case r.Ended || primary == nil:
	case s.returnToEncoder(r), s.forgetLostLeaves(r):
		return true
	case standby == nil:
		return s.settled(r, 0) && s.fillStandby(r) || mixerMoved
	case !s.settled(r, room.MoveTime):
	// The speakers are still following the last move.
	case standby.State == ledger.Draining && isSoleRelay(standby, r):
		// Replacing the standby would take a speaker off the air. But it can stand in for a draining primary while that is replaced.
		if primary.State == ledger.Draining && !isSoleRelay(primary, r) && !standby.Health.Silent && !standby.Health.Impaired {
			return s.swapRelays(r, bestStandby(c, r)) || mixerMoved
		}
	case standby.State == ledger.Draining:
		if target := bestStandby(c, r); target != nil {
			return s.moveStandby(r, target) || mixerMoved
		}
		// No relay can replace it, as in a cell of two, so the room will have to do without a standby. That can wait while the
		// relay is still the primary of other rooms, since it cannot stop before they have left, which may take a minute.
		if standby.Rooms > 0 {
			break
		}
		p.Standby = room.Assignment{}
		return true
	case standby.Health.Impaired && !isSoleRelay(standby, r):
		if mixer != nil && slices.Contains(mixer.Report.Awaited, standby.Name) {
			p.Standby = room.Assignment{} // The mixer's feeds are stalled on it, so drop it without waiting for a replacement.
			return true
		}
		return s.moveStandby(r, bestStandby(c, r)) || mixerMoved
	case primary.State == ledger.Draining:
		return s.swapRelays(r, standby) || mixerMoved
	case p.HandingOver() || p.Standby.Epoch < p.Relay.Epoch && !s.settled(r, formerPrimaryTime):
		// The standby is about to become the primary, or was the primary until lately. Speakers need it, whatever its zone.
	case standby.Zone == primary.Zone:
		better := bestStandby(c, r)
		return better != nil && better.Zone != primary.Zone && s.moveStandby(r, better) || mixerMoved
	}
	return mixerMoved
}

// returnToEncoder gives a room back to a relay that still receives its encoder's media. An encoder cannot follow a move. So if its
// relay was taken for dead and lost the room, the encoder is off the air until that relay is assigned again. The relay replaces
// one that is no speaker's only relay, the standby if possible. This is urgent, so it ignores the pace of moves, and zones.
func (s *sweep) returnToEncoder(r *cell.Room) bool {
	c, p := s.cell, &r.Placement
	for _, n := range c.NodesAt(r.Site, ledger.Relay) {
		switch {
		case !slices.Contains(n.Report.Stranded, r.ID) || n.Health.Silent || n.Health.Overdue:
		case p.Relay.Node == n.Name || p.Standby.HeldBy(n.Name, n.Run) || p.HandingOver():
		case !isSoleRelay(c.Holder(p.Standby), r):
			p.Standby = assignment(n, p.Version)
			return true
		case !isSoleRelay(c.Holder(p.Relay), r) && s.settled(r, room.MoveTime):
			p.Relay = assignment(n, p.Version)
			return true
		}
	}
	return false
}

// moveMixer moves a room to another mixer, if that has capacity and the pace of moves allows. It does nothing while the present
// mixer has a backlog of uncommitted parts, which the new one would have to compose again.
func (s *sweep) moveMixer(r *cell.Room, to *cell.Node) bool {
	if from := s.cell.Node(r.Placement.Mixer.Node); from != nil && from.Report.Backlog {
		return false
	}
	if !canTake(s.cell, to) || !s.spend(to) {
		return false
	}
	r.Placement.Mixer = assignment(to, r.Placement.Version)
	return true
}

// isSoleRelay reports whether a relay may be the only one that some speaker of the room can use. It is false for a nil relay.
func isSoleRelay(relay *cell.Node, r *cell.Room) bool {
	return relay != nil && relay.Report.SoleRelayOf.Has(r.ID)
}

// moveStandby replaces a room's standby, if the pace of moves allows. It does nothing while some speaker has only the present standby.
func (s *sweep) moveStandby(r *cell.Room, to *cell.Node) bool {
	if isSoleRelay(s.cell.Holder(r.Placement.Standby), r) || !s.spend(to) {
		return false
	}
	r.Placement.Standby = assignment(to, r.Placement.Version)
	return true
}

// swapRelays has a room's relays change places, at the pace of the relay that is to carry the room in the end.
func (s *sweep) swapRelays(r *cell.Room, heir *cell.Node) bool {
	if !s.spend(heir) {
		return false
	}
	r.Placement.Relay, r.Placement.Standby = r.Placement.Standby, r.Placement.Relay
	r.Placement.Successor = 0
	return true
}

// settled reports whether the room's speakers have had their time to connect since its last move, and d more.
// A move that is dated in the future counts by its distance too, since the node that made it may have had a wrong clock.
// For the same reason the time to connect is at most a turn for each seat.
func (s *sweep) settled(r *cell.Room, d time.Duration) bool {
	p := &r.Placement
	return s.now.Sub(p.Since).Abs() >= d+min(max(0, p.ConnectBy.Sub(p.Since)), p.Turn*room.MaxSeats)
}
