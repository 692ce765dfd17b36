package placement

import (
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

const (
	// settling is how long a room stays as it is between moves that can wait. It
	// lets the speakers connect to a new standby, or leave an old primary.
	settling = 2 * time.Second
	// outliving is how long a relay that was primary stays on for the sake of balance. The
	// speakers may take 4 s to leave it, and a mixer that dies may need what only it holds.
	outliving = 8 * time.Second
	// mourning is how long a room goes without a standby after a death, so that the
	// handshakes do not come on top of the keyframes.
	mourning = time.Second
	// A node is handed up to handovers rooms a second for each of its cores, or of its share of
	// them, up to pacedCores. One costs a relay about 6 ms of handshakes, so a node that is over
	// half busy is handed fewer, down to fewestHandovers when it is full.
	handovers       = 15
	fewestHandovers = 2
	pacedCores      = 4
	busiest         = 0.85
	// rebalanceCost is how many handovers a move counts for that only evens the load.
	rebalanceCost = 6
	// uneven is the share of the fuller node's fill by which two nodes must differ
	// to be evened out. Seats that come and go make less of a difference than that.
	uneven = 0.25
)

// A sweep is one walk over the rooms, with the rules for moving them. A rule is
// handed a copy of a room with its next version. It changes the posts and reports
// true, or reports false.
type sweep struct {
	cell    *cell.Cell
	now     clock.Time
	actions []Action
	credit  map[string]float64

	sharers  map[string]float64 // How many nodes run on each set of cores.
	filled   map[string]int     // How many vacant standby posts each relay has been given.
	unfilled int                // How many more wait for a later sweep.
}

func (s *sweep) pass(kind ActionKind, rooms []*cell.Room, rule func(*cell.Room) bool) {
	var moved []*cell.Room
	var reasons []string
	next := new(cell.Room)
	for _, t := range rooms {
		*next = *t
		next.Placement.Version++
		if rule(next) {
			next.Placement.Since = s.now
			reasons = append(reasons, s.explain(&t.Placement, &next.Placement))
			s.cell.Assume(next)
			moved, next = append(moved, next), new(cell.Room)
		}
	}
	s.schedule(moved)
	for i, r := range moved {
		s.actions = append(s.actions, Action{kind, string(r.ID), reasons[i], ledger.Place(r.ID, r.PlacementRev, r.Placement)})
	}
}

// allow gives each node its handovers for one sweep. They do not add up, except
// to pay for one move of the dearest kind.
func (s *sweep) allow() {
	for _, role := range []ledger.Role{ledger.Relay, ledger.Mixer} {
		for _, m := range s.cell.Nodes(role) {
			allowance := s.handoverRate(m) * sweepInterval.Seconds()
			s.credit[m.Name] = min(s.credit[m.Name]+allowance, max(allowance, rebalanceCost))
		}
	}
}

// hand reports whether a node can be handed a room now, and charges it for that.
func (s *sweep) hand(m *cell.Node, cost float64) bool {
	if m == nil || m.State != ledger.Up || s.cell.Suspect(m) || s.credit[m.Name] < cost {
		return false
	}
	s.credit[m.Name] -= cost
	return true
}

// reconcile gives a room the standby that it lacks, replaces one that is impaired, and takes the room from draining nodes.
// A relay is left in two steps, so that every speaker is connected to the next
// before leaving the last: it changes places with the standby, and is then replaced.
func (s *sweep) reconcile(t *cell.Room) bool {
	c, p := s.cell, &t.Placement
	primary, standby, mixer := c.Holder(p.Relay), c.Holder(p.Standby), c.Holder(p.Mixer)
	mixed := mixer != nil && mixer.State == ledger.Draining && s.moveMixer(t, bestMixer(c, t), 1)
	switch {
	case t.Ended || primary == nil:
	case standby == nil:
		return s.settled(t, mourning) && s.fillStandby(t) || mixed
	case !s.settled(t, settling):
	case standby.State == ledger.Draining:
		if target := bestStandby(c, t); target != nil {
			return s.moveStandby(t, target, 1) || mixed
		}
		p.Standby = room.Post{} // Of two relays, one can be drained only by doing without.
		return true
	case standby.Health.Impaired && !standby.Report.Shelters:
		return s.moveStandby(t, bestStandby(c, t), 1) || mixed
	case primary.State == ledger.Draining:
		return s.swapRelays(t, standby, 1) || mixed
	case standby.Zone == primary.Zone:
		better := bestStandby(c, t)
		return better != nil && better.Zone != primary.Zone && s.moveStandby(t, better, 1) || mixed
	}
	return mixed
}

// rebalance makes one move towards a node that has much less to do. A room stays
// on a node that was wished for it.
func (s *sweep) rebalance(t *cell.Room) bool {
	c, p := s.cell, &t.Placement
	primary, standby, mixer := c.Holder(p.Relay), c.Holder(p.Standby), c.Holder(p.Mixer)
	// A new mixer could not get from a relay that is away what the old one has of it.
	if t.Ended || !s.settled(t, settling) || primary == nil || c.Suspect(primary) {
		return false
	}
	if to := bestMixer(c, t); to != nil && mixer != nil && mixer.Name != p.Booking.Mixer &&
		evens(mixer, 0, to, 0, c.Capacity.Weight(t, ledger.Mixer)) && s.moveMixer(t, to, rebalanceCost) {
		return true
	}
	if standby == nil || !s.settled(t, outliving) {
		return false
	}
	weight := c.Capacity.Weight(t, ledger.Relay)
	if primary.Name != p.Booking.Relay && hears(mixer, standby) && evens(primary, 0, standby, 0, weight) {
		return s.swapRelays(t, standby, rebalanceCost)
	}
	// Speakers who cannot reach their primary have nowhere to go if the standby is taken away.
	to := bestStandby(c, t)
	return to != nil && to.Zone != primary.Zone && !standby.Report.Shelters &&
		evens(standby, standby.Inherits[primary.Name], to, to.Inherits[primary.Name], weight) && s.moveStandby(t, to, rebalanceCost)
}

// evens reports whether two nodes, each with some extra load, are uneven, and
// would be no less even the other way after one room of this weight had moved.
func evens(from *cell.Node, fromExtra int64, to *cell.Node, toExtra, weight int64) bool {
	return to.Fill(toExtra) < (1-uneven)*from.Fill(fromExtra) && to.Fill(toExtra+weight) <= from.Fill(fromExtra-2*weight)
}

// moveMixer makes a move that can wait. It does wait while the room's mixer has a backlog, which would be lost.
func (s *sweep) moveMixer(t *cell.Room, to *cell.Node, cost float64) bool {
	if from := s.cell.Node(t.Placement.Mixer.Node); from != nil && from.Report.Backlog {
		return false
	}
	if !canTake(s.cell, to) || !s.hand(to, cost) {
		return false
	}
	t.Placement.Mixer = assignment(to, t.Placement.Version)
	return true
}

func (s *sweep) moveStandby(t *cell.Room, to *cell.Node, cost float64) bool {
	if !s.hand(to, cost) {
		return false
	}
	t.Placement.Standby = assignment(to, t.Placement.Version)
	return true
}

func (s *sweep) swapRelays(t *cell.Room, standby *cell.Node, cost float64) bool {
	if !s.hand(standby, cost) {
		return false
	}
	t.Placement.Relay, t.Placement.Standby = t.Placement.Standby, t.Placement.Relay
	return true
}

// settled reports whether the room has stayed where it is for d, after its speakers' time to connect.
func (s *sweep) settled(t *cell.Room, d time.Duration) bool {
	p := &t.Placement
	return s.now.Sub(p.Since).Abs() >= d+max(0, p.ConnectBy.Sub(p.Since)) // Whoever moved it may have had the time wrong.
}
