package placement

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/control/health"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node/tariff"
	"kiteline.dev/kiteline/internal/room"
)

// Giving a room a new relay is one write. But each of its speakers must then connect to that relay, which costs control, the
// relay and the speaker far more. So it is the connections that are paced. A placement gives the length of a turn,
// and in each turn one speaker of every moved room connects.

const (
	// connectCost is a relay's CPU time for one connection, from the offer to the keys.
	connectCost = tariff.Reconnect
	// On cores that a relay shares, a connection is taken to cost sharedCost times connectCost. That allows for control's
	// work on it, for the media that then flows, and for other programs.
	sharedCost = 4
	// emptyDuty is the share of its cores that a relay with no rooms of its own spends on standbys' connections.
	emptyDuty = 2.0 / 3
	// emptyHandovers is how many rooms a second an empty node is handed for each of its cores. That is about a
	// third of what emptyDuty allows, because these rooms have standbys, and nothing is lost by waiting.
	emptyHandovers = 40
	// roomSpeakers is the size of room that the pace of handovers assumes.
	roomSpeakers = 6
)

// coreShare returns the cores that a node can count on: its own, or an even share of those
// that it has in common with other nodes.
func (s *sweep) coreShare(n *cell.Node) float64 {
	if s.sharers == nil {
		s.sharers = map[string]float64{}
		for _, role := range cell.Roles {
			for _, other := range s.cell.Available(role) {
				s.sharers[other.CoreSet()]++
			}
		}
	}
	return n.Cores() / max(1, s.sharers[n.CoreSet()])
}

// pacedShare returns how many cores count for a node, in the pace of moves that can wait.
func (s *sweep) pacedShare(n *cell.Node) float64 { return min(s.coreShare(n), pacedCores) }

// urgentShare returns how many cores count for a relay, in the pace of speakers who have no other relay. Their offers also cost
// control about half as much. So beyond pacedCores each, the relays together count for no more cores than control has.
func (s *sweep) urgentShare(relay *cell.Node) float64 {
	var control float64
	for _, n := range cell.Serving(s.cell.Available(ledger.Control)) {
		control += s.coreShare(n)
	}
	relays := float64(max(1, len(s.cell.Available(ledger.Relay))))
	share := s.coreShare(relay)
	if relays == 1 { // The even shares of several add up to about as much.
		share = max(share, s.idleCores(relay)/sharedCost)
	}
	return min(share, max(pacedCores, control/relays))
}

// idleCores returns how many of a node's cores no node that is up has lately used.
func (s *sweep) idleCores(n *cell.Node) float64 {
	idle := n.Cores()
	for _, role := range cell.Roles {
		for _, other := range s.cell.Available(role) {
			if other.CoreSet() == n.CoreSet() {
				idle -= other.Report.Busy
			}
		}
	}
	return idle
}

// handoverRate returns how many rooms a second a node may be handed by moves that can wait.
func (s *sweep) handoverRate(n *cell.Node) float64 {
	ease := min(1, (busiest-n.Report.Busy/n.Cores())/(busiest-0.5))
	return max(fewestHandovers, ease*handovers) * max(1, s.pacedShare(n))
}

// idleRate returns how many connections a second a relay has time for because it carries less than the average.
func (s *sweep) idleRate(relay *cell.Node) float64 {
	return s.emptiness(relay, relay.Load) * emptyDuty * s.pacedShare(relay) / connectCost.Seconds()
}

// emptiness falls from 1 for a node with no load, to 0 for one that is at least as full as the average of its role.
func (s *sweep) emptiness(n *cell.Node, load int64) float64 {
	total, size := 1.0, 0.0
	for _, other := range cell.Available(s.cell.NodesAt(n.FarSite(), n.Role)) {
		total, size = total+float64(other.Load), size+other.Size
	}
	return max(0, 1-float64(load)/n.Size*size/total)
}

// refill adds one sweep's tokens to each node's bucket. A move that can wait takes one token from its target.
//
// A node that carries less than the average has idle cores, and gets more tokens. The rooms on their way
// to a relay count as carried, so its pace falls before their media arrives. A mixer shows whether
// it is well only by carrying rooms, so in a second it gets at most as many extra as it has already.
func (s *sweep) refill() {
	for _, role := range []ledger.Role{ledger.Relay, ledger.Mixer} {
		for _, n := range s.cell.Nodes(role) {
			usual, idle := s.handoverRate(n), s.emptiness(n, n.Load+max(0, n.Pending))*emptyHandovers*s.pacedShare(n)
			if role == ledger.Mixer {
				idle = min(idle, usual+float64(n.Rooms))
			}
			s.tokens[n.Name] = min(s.tokens[n.Name], 1) + max(usual, idle)*sweepInterval.Seconds()
		}
	}
}

// spend reports whether a node can be given a room now, and takes the tokens for that. n may be nil.
// A move costs more than one token while there is little headroom for it, so the next must wait longer.
func (s *sweep) spend(n *cell.Node) bool {
	if !s.hasToken(n) {
		return false
	}
	s.tokens[n.Name] -= min(1/s.headroom(n), s.handoverRate(n)/fewestHandovers)
	return true
}

func (s *sweep) hasToken(n *cell.Node) bool {
	return n != nil && s.cell.IsWell(n) && s.tokens[n.Name] >= 1
}

// headroom returns the least [health.Headroom] of the nodes on which a move to one node puts load. Those are that node, the relays
// and mixers on the same cores, and for a relay the control nodes, which pass on its new speakers' offers.
func (s *sweep) headroom(to *cell.Node) float64 {
	if known, ok := s.headrooms[to]; ok {
		return known
	}
	least := 1.0
	for _, n := range slices.Concat(s.cell.Nodes(ledger.Relay), s.cell.Nodes(ledger.Mixer)) {
		if n == to || n.IsUp() && !n.Missing() && n.CoreSet() == to.CoreSet() {
			least = min(least, health.Headroom(n.Role, &n.Report))
		}
	}
	if to.Role == ledger.Relay {
		var controls []float64
		for _, n := range cell.Serving(s.cell.Available(ledger.Control)) {
			controls = append(controls, health.Headroom(n.Role, &n.Report))
		}
		if slices.Sort(controls); len(controls) > 0 { // The median counts, since speakers leave a single control node that is slow.
			least = min(least, controls[len(controls)/2])
		}
	}
	if s.headrooms == nil {
		s.headrooms = map[*cell.Node]float64{}
	}
	s.headrooms[to] = least
	return least
}

// connectRate returns how many connections a second a relay should be sent. Speakers who have no other
// relay may have all of its cores, as its handshake queue protects the rooms that it already carries.
// Standbys can wait, and go faster than other handovers only at a relay that is idle.
func (s *sweep) connectRate(relay *cell.Node, primary bool) float64 {
	if primary {
		return s.urgentShare(relay) / connectCost.Seconds()
	}
	return max(roomSpeakers*s.handoverRate(relay), s.idleRate(relay))
}

// fillStandby gives a room the standby that it lacks. If the chosen relay already carries its share of the rooms, this is paced like
// any other move, so that the survivor of a failover is not flooded. An idle relay gets more: in each sweep, one room for each
// connection that it has time for. So it fills within seconds, and a relay that starts a little later still gets its share.
func (s *sweep) fillStandby(r *cell.Room) bool {
	to := bestStandby(s.cell, r)
	if to == nil || to.State != ledger.Up || s.cell.Suspect(to) {
		return false
	}
	rate := s.idleRate(to)
	if rate <= roomSpeakers*s.handoverRate(to) {
		if !s.settled(r, room.MoveTime) || !s.hasToken(to) {
			return false
		}
		s.tokens[to.Name]-- // A room with one relay cannot wait for headroom.
		r.Placement.Standby = assignment(to, r.Placement.Version)
		return true
	}
	if s.filled == nil {
		s.filled = map[string]int{}
	}
	if float64(s.filled[to.Name]) >= rate*sweepInterval.Seconds() {
		s.unfilled++
		return false
	}
	s.filled[to.Name]++
	r.Placement.Standby = assignment(to, r.Placement.Version)
	return true
}

// schedule sets the turns of the rooms just moved. A turn is as long as the relay needs for one speaker
// of every room that is connecting to it, or soon will be.
func (s *sweep) schedule(moved []*cell.Room) {
	if len(moved) == 0 {
		return
	}
	rooms := map[string]int{}
	for name := range s.filled {
		rooms[name] = s.unfilled / len(s.filled)
	}
	count := func(p *room.Placement) {
		if p.ConnectBy > s.now || p.Since == s.now && newestRelay(p).Epoch == p.Version {
			rooms[newestRelay(p).Node]++
		}
	}
	for _, r := range s.cell.Rooms() {
		count(&r.Placement)
		for leaf := range r.Leaves {
			count(&leaf.Placement)
		}
	}
	for _, r := range moved {
		s.setTurns(r, rooms)
		for leaf := range r.Leaves {
			s.setTurns(leaf, rooms)
			r.Placement.SetAt(leaf.Site, &leaf.Placement)
		}
	}
}

// setTurns sets the turns of one pair of relays, given how many rooms are connecting to each relay.
func (s *sweep) setTurns(r *cell.Room, rooms map[string]int) {
	p := &r.Placement
	assignment := newestRelay(p)
	relay := s.cell.Node(assignment.Node)
	if relay == nil {
		return
	}
	turn := time.Duration(float64(rooms[assignment.Node]) / s.connectRate(relay, assignment == p.Relay) * float64(time.Second))
	switch left := p.ConnectBy.Sub(s.now); {
	case assignment.Epoch == p.Version:
		p.Turn, p.ConnectBy = turn, s.now.Add(turn*time.Duration(r.Seated))
	case turn < p.Turn && left > 0: // A standby has been promoted while its speakers still connect.
		p.Turn, p.ConnectBy = turn, s.now.Add(time.Duration(float64(left)*float64(turn)/float64(p.Turn)))
	}
}

// newestRelay returns the relay assignment that was filled last.
func newestRelay(p *room.Placement) room.Assignment {
	if p.Standby.Epoch > p.Relay.Epoch {
		return p.Standby
	}
	return p.Relay
}
