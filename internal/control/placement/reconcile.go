package placement

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

const (
	// A node is handed up to handovers rooms a second for each of its cores, or of its share of
	// them, up to pacedCores. One costs a relay about 6 ms of handshakes, so a node that is over
	// half busy is handed fewer, down to fewestHandovers when it is full.
	handovers       = 15
	fewestHandovers = 2
	pacedCores      = 4
	busiest         = 0.85
)

// A sweep is one walk over the rooms, with the rules for moving them. A rule is
// handed a copy of a room with its next version. It changes the assignments and reports
// true, or reports false.
type sweep struct {
	cell    *cell.Cell
	now     clock.Time
	actions []Action
	tokens  map[string]float64

	sharers  map[string]float64 // How many nodes run on each set of cores.
	filled   map[string]int     // How many vacant standby assignments each relay has been given.
	unfilled int                // How many more wait for a later sweep.
}

func (s *sweep) pass(kind ActionKind, rooms []*cell.Room, rule func(*cell.Room) bool) {
	var moved []*cell.Room
	var reasons []string
	next := new(cell.Room)
	for _, r := range rooms {
		*next = *r
		next.Placement.Version++
		if rule(next) {
			next.Placement.Since, next.Placement.Sources = s.now, s.sourcesOf(r.Placement)
			next.Placement.ListSources(s.now)
			reasons = append(reasons, s.explain(&r.Placement, &next.Placement))
			s.cell.Assume(next)
			moved, next = append(moved, next), new(cell.Room)
		}
	}
	s.schedule(moved)
	for i, r := range moved {
		s.actions = append(s.actions, Action{kind, string(r.ID), reasons[i], ledger.Place(r.ID, r.PlacementRev, r.Placement)})
	}
}

// reconcile gives a room the standby that it lacks, replaces one that is impaired, and takes the room from draining nodes.
// A relay is left in two steps, so that every speaker is connected to the next
// before leaving the last: it changes places with the standby, and is then replaced.
func (s *sweep) reconcile(r *cell.Room) bool {
	c, p := s.cell, &r.Placement
	primary, standby, mixer := c.Holder(p.Relay), c.Holder(p.Standby), c.Holder(p.Mixer)
	mixed := mixer != nil && mixer.State == ledger.Draining && s.moveMixer(r, bestMixer(c, r))
	switch {
	case r.Ended || primary == nil:
	case s.returnToEncoder(r):
		return true
	case standby == nil:
		return s.settled(r, 0) && s.fillStandby(r) || mixed
	case !s.settled(r, room.MoveTime):
	case standby.State == ledger.Draining && isSoleRelay(standby, r):
	case standby.State == ledger.Draining:
		if target := bestStandby(c, r); target != nil {
			return s.moveStandby(r, target) || mixed
		}
		if standby.Rooms > 0 { // It cannot stop yet anyway, and its last room may take a minute to leave.
			break
		}
		p.Standby = room.Assignment{} // Of two relays, one can be drained only by doing without.
		return true
	case standby.Health.Impaired && !isSoleRelay(standby, r):
		if mixer != nil && slices.Contains(mixer.Report.Awaited, standby.Name) {
			p.Standby = room.Assignment{} // Feeds hold for it, so this waits for no successor.
			return true
		}
		return s.moveStandby(r, bestStandby(c, r)) || mixed
	case primary.State == ledger.Draining:
		return s.swapRelays(r, standby) || mixed
	case p.HandingOver() || p.Standby.Epoch < p.Relay.Epoch && !s.settled(r, formerPrimaryTime):
		// The standby is the next primary or the last one, and is needed in whatever zone it is.
	case standby.Zone == primary.Zone:
		better := bestStandby(c, r)
		return better != nil && better.Zone != primary.Zone && s.moveStandby(r, better) || mixed
	}
	return mixed
}

// returnToEncoder gives an assignment to a relay that lost the room while it was thought dead, and still gets its encoder's media.
// It takes one on which nobody depends, and goes by no pace or zone: the encoder is off the air until then.
func (s *sweep) returnToEncoder(r *cell.Room) bool {
	c, p := s.cell, &r.Placement
	for _, n := range c.Nodes(ledger.Relay) {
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

// moveMixer makes a move that can wait. It does wait while the room's mixer has a backlog, which would be lost.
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

// isSoleRelay reports whether a speaker of the room may have no other relay than this one, which may be nil.
func isSoleRelay(relay *cell.Node, r *cell.Room) bool {
	return relay != nil && relay.Report.SoleRelayOf.Has(r.ID)
}

// moveStandby makes a move that can wait. It does wait while it would take a speaker off the air.
func (s *sweep) moveStandby(r *cell.Room, to *cell.Node) bool {
	if isSoleRelay(s.cell.Holder(r.Placement.Standby), r) || !s.spend(to) {
		return false
	}
	r.Placement.Standby = assignment(to, r.Placement.Version)
	return true
}

func (s *sweep) swapRelays(r *cell.Room, standby *cell.Node) bool {
	if !s.spend(standby) {
		return false
	}
	r.Placement.Relay, r.Placement.Standby = r.Placement.Standby, r.Placement.Relay
	r.Placement.Successor = 0
	return true
}

// settled reports whether the room has stayed where it is for d, after its speakers' time to connect.
func (s *sweep) settled(r *cell.Room, d time.Duration) bool {
	p := &r.Placement
	return s.now.Sub(p.Since).Abs() >= d+max(0, p.ConnectBy.Sub(p.Since)) // Whoever moved it may have had the time wrong.
}
