package placement

import (
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

const (
	// formerPrimaryTime is how long after a move a room's relays are left alone by rebalancing. The
	// speakers may take 4 s to leave the old primary, and a mixer that dies may need what only that holds.
	formerPrimaryTime = 8 * time.Second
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
			next.Placement.Since = s.now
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

// refill adds one sweep's tokens to each node's bucket, which limits the rate of moves that can wait.
// A bucket holds no more than that, or than the dearest move costs.
func (s *sweep) refill() {
	for _, role := range []ledger.Role{ledger.Relay, ledger.Mixer} {
		for _, n := range s.cell.Nodes(role) {
			allowance := s.handoverRate(n) * sweepInterval.Seconds()
			s.tokens[n.Name] = min(s.tokens[n.Name]+allowance, max(allowance, rebalanceCost))
		}
	}
}

// spend reports whether a node can be given a room now, and takes the tokens for that.
func (s *sweep) spend(n *cell.Node, cost float64) bool {
	if n == nil || n.State != ledger.Up || s.cell.Suspect(n) || s.tokens[n.Name] < cost {
		return false
	}
	s.tokens[n.Name] -= cost
	return true
}

// reconcile gives a room the standby that it lacks, replaces one that is impaired, and takes the room from draining nodes.
// A relay is left in two steps, so that every speaker is connected to the next
// before leaving the last: it changes places with the standby, and is then replaced.
func (s *sweep) reconcile(r *cell.Room) bool {
	c, p := s.cell, &r.Placement
	primary, standby, mixer := c.Holder(p.Relay), c.Holder(p.Standby), c.Holder(p.Mixer)
	mixed := mixer != nil && mixer.State == ledger.Draining && s.moveMixer(r, bestMixer(c, r), 1)
	switch {
	case r.Ended || primary == nil:
	case standby == nil:
		return s.settled(r, 0) && s.fillStandby(r) || mixed
	case !s.settled(r, room.MoveTime):
	case standby.State == ledger.Draining:
		if target := bestStandby(c, r); target != nil {
			return s.moveStandby(r, target, 1) || mixed
		}
		p.Standby = room.Post{} // Of two relays, one can be drained only by doing without.
		return true
	case standby.Health.Impaired && !standby.Report.Shelters:
		return s.moveStandby(r, bestStandby(c, r), 1) || mixed
	case p.HandingOver():
		return s.finishHandover(r, standby) || mixed
	case primary.State == ledger.Draining:
		return s.swapRelays(r, standby, 1) || mixed
	case standby.Zone == primary.Zone:
		better := bestStandby(c, r)
		return better != nil && better.Zone != primary.Zone && s.moveStandby(r, better, 1) || mixed
	}
	return mixed
}

// rebalance makes one move towards a node that has much less to do. A room stays
// on a node that its creator asked for.
func (s *sweep) rebalance(r *cell.Room) bool {
	c, p := s.cell, &r.Placement
	primary, standby, mixer := c.Holder(p.Relay), c.Holder(p.Standby), c.Holder(p.Mixer)
	// If the primary is in trouble, the old mixer may hold media that a new one could not get from it.
	if r.Ended || !s.settled(r, room.MoveTime) || primary == nil || c.Suspect(primary) {
		return false
	}
	if to := bestMixer(c, r); to != nil && mixer != nil && mixer.Name != p.Booking.Mixer {
		if cost, ok := s.worthMoving(r, mixer, to); ok && s.moveMixer(r, to, cost) {
			return true
		}
	}
	if standby == nil || p.HandingOver() || !s.settled(r, formerPrimaryTime) {
		return false
	}
	if to := s.betterAtSite(r, primary); to != nil {
		return s.handOver(r, to, rebalanceCost)
	}
	weight := c.Capacity.Weight(r, ledger.Relay)
	if cost, ok := s.worthMoving(r, primary, standby); ok && mayLeave(r, primary) && hears(mixer, standby) {
		return s.swapRelays(r, standby, cost)
	}
	// Speakers who cannot reach their primary have nowhere to go if the standby is taken away.
	to := bestStandby(c, r)
	return to != nil && to.Zone != primary.Zone && !standby.Report.Shelters &&
		evens(standby, standby.Inherits[primary.Name], to, to.Inherits[primary.Name], weight) && s.moveStandby(r, to, rebalanceCost)
}

// worthMoving reports whether a room should move between two nodes, and how many tokens that costs. A failover
// may leave a node too full ever to catch up, so such a node gives rooms at the full pace to any where they fit.
func (s *sweep) worthMoving(r *cell.Room, from, to *cell.Node) (cost float64, _ bool) {
	weight := s.cell.Capacity.Weight(r, from.Role)
	if from.Fill(0) > from.MaxFill && to.Fill(weight) <= 1 {
		return 1, true
	}
	return rebalanceCost, evens(from, 0, to, 0, weight)
}

// evens reports whether two nodes, each with some extra load, are uneven, and
// would be no less even the other way after one room of this weight had moved.
func evens(from *cell.Node, fromExtra int64, to *cell.Node, toExtra, weight int64) bool {
	return to.Fill(toExtra) < (1-uneven)*from.Fill(fromExtra) && to.Fill(toExtra+weight) <= from.Fill(fromExtra-2*weight)
}

// moveMixer makes a move that can wait. It does wait while the room's mixer has a backlog, which would be lost.
func (s *sweep) moveMixer(r *cell.Room, to *cell.Node, cost float64) bool {
	if from := s.cell.Node(r.Placement.Mixer.Node); from != nil && from.Report.Backlog {
		return false
	}
	if !canTake(s.cell, to) || !s.spend(to, cost) {
		return false
	}
	r.Placement.Mixer = assignment(to, r.Placement.Version)
	return true
}

func (s *sweep) moveStandby(r *cell.Room, to *cell.Node, cost float64) bool {
	if !s.spend(to, cost) {
		return false
	}
	r.Placement.Standby = assignment(to, r.Placement.Version)
	return true
}

func (s *sweep) swapRelays(r *cell.Room, standby *cell.Node, cost float64) bool {
	if !s.spend(standby, cost) {
		return false
	}
	r.Placement.Relay, r.Placement.Standby = r.Placement.Standby, r.Placement.Relay
	r.Placement.Successor = 0
	return true
}

// handOver begins to make a relay the room's primary. The speakers must be connected to it first, so
// unless it is the standby already, it becomes that, and [sweep.finishHandover] does the rest.
func (s *sweep) handOver(r *cell.Room, to *cell.Node, cost float64) bool {
	c, p := s.cell, &r.Placement
	standby := c.Holder(p.Standby)
	if to == standby {
		return hears(c.Holder(p.Mixer), to) && s.swapRelays(r, to, cost)
	}
	// Speakers who cannot reach their primary have nowhere to go if the standby is taken away.
	if standby != nil && standby.Report.Shelters || !s.moveStandby(r, to, cost) {
		return false
	}
	p.Successor = p.Standby.Epoch
	return true
}

// finishHandover makes the successor the primary. One that is no longer fit for that becomes an ordinary standby.
func (s *sweep) finishHandover(r *cell.Room, successor *cell.Node) bool {
	if !s.isRefuge(successor, r) || !hears(s.cell.Holder(r.Placement.Mixer), successor) {
		r.Placement.Successor = 0
		return true
	}
	return s.swapRelays(r, successor, 1)
}

// settled reports whether the room has stayed where it is for d, after its speakers' time to connect.
func (s *sweep) settled(r *cell.Room, d time.Duration) bool {
	p := &r.Placement
	return s.now.Sub(p.Since).Abs() >= d+max(0, p.ConnectBy.Sub(p.Since)) // Whoever moved it may have had the time wrong.
}
