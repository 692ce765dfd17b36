package control

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/clock"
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
	// them, up to pacedCores. One costs a relay about 12 ms of handshakes, so a node that is over
	// half busy is handed fewer, down to fewestHandovers when it is full.
	handovers       = 15
	fewestHandovers = 2
	pacedCores      = 4
	// rebalanceCost is how many handovers a move counts for that only evens the load.
	rebalanceCost = 6
	// uneven is the share of the fuller node's fill by which two nodes must differ
	// to be evened out. Seats that come and go make less of a difference than that.
	uneven = 0.25
	// crushing is the fill at which a node would fail its own rooms by taking in a
	// dead node's. It allows for a size that is judged too small.
	crushing = 1.5
)

// A sweep is one walk over the rooms, with the rules for moving them. A rule is
// handed a copy of a room with its next version. It changes the posts and reports
// true, or reports false.
type sweep struct {
	cell  *Cell
	now   clock.Time
	deeds []Deed
}

func (s *sweep) pass(kind DeedKind, rooms []*tenant, rule func(*tenant) bool) {
	next := new(tenant)
	for _, t := range rooms {
		*next = *t
		next.placement.Version++
		if rule(next) {
			next.placement.Since = s.now
			s.deeds = append(s.deeds, Deed{kind, string(t.id), ledger.Place(t.id, t.placementRev, next.placement)})
			s.cell.suppose(next)
			next = new(tenant)
		}
	}
}

// rescue takes a room from nodes that have failed. With nowhere to go it stays,
// since they may only be cut off from us, or come back.
func (s *sweep) rescue(t *tenant) bool {
	relays := !t.ended && s.rescueRelays(t)
	return s.rescueMixer(t) || relays
}

func (s *sweep) rescueRelays(t *tenant) bool {
	c, p := s.cell, &t.placement
	primary, standby := c.holder(p.Relay), c.holder(p.Standby)
	switch {
	case primary != nil && primary.limping && standby != nil && !c.suspect(standby):
		// It stays on for a moment, since what the speakers last sent is still on its way to the mixer.
		p.Relay, p.Standby = p.Standby, p.Relay
		return true
	case primary != nil && standby != nil && standby.limping && !c.suspect(primary) && s.dispensable(t, standby):
	case primary != nil && (standby != nil || p.Standby.Vacant() || c.suspect(primary)):
		return false
	case primary != nil:
	case standby != nil && standby.limping && s.canRescue(c.bestRelay(t)):
		// It keeps its post, since the speakers have nowhere else to send until they have connected anew.
		p.Relay = c.bestRelay(t).post(p.Version)
		return true
	case standby != nil && c.suspect(standby):
		return false
	case standby != nil:
		p.Relay = p.Standby
	default:
		heir := c.bestRelay(t)
		if !s.canRescue(heir) {
			return false
		}
		p.Relay = heir.post(p.Version)
	}
	p.Standby = room.Post{}
	return true
}

// dispensable reports whether a room's standby can go: no speaker needs it, and there is a sound one to be had.
func (s *sweep) dispensable(t *tenant, standby *member) bool {
	heir := s.cell.bestStandby(t)
	return t.settled(s.now, settling) && !standby.beat.Shelters && heir != nil && !s.cell.suspect(heir)
}

func (s *sweep) rescueMixer(t *tenant) bool {
	c, p := s.cell, &t.placement
	mixer := c.holder(p.Mixer)
	if mixer != nil && (!c.cutOff(mixer, p) || c.flushing(mixer, s.now)) || c.appointee(p.Mixer) != nil && c.unsaved(s.now) {
		return false
	}
	heir := c.bestMixer(t)
	if !s.canRescue(heir) || mixer != nil && c.unfit(heir, p) {
		return false
	}
	p.Mixer = heir.post(p.Version)
	return true
}

func (s *sweep) canRescue(heir *member) bool {
	return heir != nil && !s.cell.suspect(heir) && (heir.fill(0) < crushing || !s.cell.config.admits())
}

// allow gives each node its handovers for one sweep. They do not add up, except
// to pay for one move of the dearest kind.
func (s *sweep) allow() {
	sharers := map[string]float64{}
	for _, role := range roles {
		for _, m := range s.cell.up(role) {
			sharers[m.coreSet()]++
		}
	}
	for _, role := range []ledger.Role{ledger.Relay, ledger.Mixer} {
		for _, m := range s.cell.roster[role] {
			ease := min(1, (fullLoad-m.beat.Busy/m.cores())/(fullLoad-0.5))
			cores := min(max(1, m.cores()/max(1, sharers[m.coreSet()])), pacedCores)
			allowance := max(fewestHandovers, ease*handovers) * cores * sweepInterval.Seconds()
			m.credit = min(m.credit+allowance, max(allowance, rebalanceCost))
		}
	}
}

// hand reports whether a node can be handed a room now, and charges it for that.
func (s *sweep) hand(m *member, cost float64) bool {
	if m == nil || m.State != ledger.Up || s.cell.suspect(m) || m.credit < cost {
		return false
	}
	m.credit -= cost
	return true
}

// tend gives a room the standby that it lacks, and takes it from draining nodes.
// A relay is left in two steps, so that every speaker is connected to the next
// before leaving the last: it changes places with the standby, and is then replaced.
func (s *sweep) tend(t *tenant) bool {
	c, p := s.cell, &t.placement
	primary, standby, mixer := c.holder(p.Relay), c.holder(p.Standby), c.holder(p.Mixer)
	mixed := mixer != nil && mixer.State == ledger.Draining && s.moveMixer(t, c.bestMixer(t), 1)
	switch {
	case t.ended || primary == nil:
	case standby == nil:
		return t.settled(s.now, mourning) && s.moveStandby(t, c.bestStandby(t), 1) || mixed
	case !t.settled(s.now, settling):
	case standby.State == ledger.Draining:
		if heir := c.bestStandby(t); heir != nil {
			return s.moveStandby(t, heir, 1) || mixed
		}
		p.Standby = room.Post{} // Of two relays, one can be drained only by doing without.
		return true
	case primary.State == ledger.Draining:
		return s.swapRelays(t, standby, 1) || mixed
	case standby.Zone == primary.Zone:
		better := c.bestStandby(t)
		return better != nil && better.Zone != primary.Zone && s.moveStandby(t, better, 1) || mixed
	}
	return mixed
}

// rebalance makes one move towards a node that has much less to do. A room stays
// on a node that was wished for it, unless that is a relay that has turned slow.
func (s *sweep) rebalance(t *tenant) bool {
	c, p := s.cell, &t.placement
	primary, standby, mixer := c.holder(p.Relay), c.holder(p.Standby), c.holder(p.Mixer)
	// A new mixer could not get from a relay that is away what the old one has of it.
	if t.ended || !t.settled(s.now, settling) || primary == nil || c.suspect(primary) {
		return false
	}
	if to := c.bestMixer(t); to != nil && mixer != nil && mixer.Name != p.Booking.Mixer &&
		evens(mixer, 0, to, 0, c.weigh(t.booked, ledger.Mixer)) && s.moveMixer(t, to, rebalanceCost) {
		return true
	}
	if standby == nil || !t.settled(s.now, outliving) {
		return false
	}
	weight := c.weigh(t.booked, ledger.Relay)
	// If a narrow link were left to fill, what the relay could not pass on would be lost to the feed.
	spares := primary.lagging && !standby.slow() && standby.burden(weight) < lagFill
	heard := mixer == nil || !slices.Contains(mixer.beat.Unreachable, standby.Name)
	free := primary.Name != p.Booking.Relay || spares && primary.slow()
	if free && heard && (spares || evens(primary, 0, standby, 0, weight)) {
		return s.swapRelays(t, standby, rebalanceCost)
	}
	// Speakers who cannot reach their primary have nowhere to go if the standby is taken away.
	to := c.bestStandby(t)
	return to != nil && to.Zone != primary.Zone && !standby.beat.Shelters &&
		evens(standby, standby.backs[primary.Name], to, to.backs[primary.Name], weight) && s.moveStandby(t, to, rebalanceCost)
}

// evens reports whether two nodes, each with some extra load, are uneven, and
// would be no less even the other way after one room of this weight had moved.
// A slow node may have little to do only because it has just failed its rooms.
func evens(from *member, fromExtra int64, to *member, toExtra, weight int64) bool {
	return !to.slow() && to.burden(toExtra) < (1-uneven)*from.fill(fromExtra) && to.fill(toExtra+weight) <= from.fill(fromExtra-2*weight)
}

// moveMixer makes a move that can wait. It does wait while the room's mixer has a backlog, which would be lost.
func (s *sweep) moveMixer(t *tenant, to *member, cost float64) bool {
	if s.cell.member(t.placement.Mixer.Node).beat.Backlog {
		return false
	}
	if to == nil || s.cell.unsaved(s.now) || s.cell.unfit(to, &t.placement) || !s.canRescue(to) || !s.hand(to, cost) {
		return false
	}
	t.placement.Mixer = to.post(t.placement.Version)
	return true
}

func (s *sweep) moveStandby(t *tenant, to *member, cost float64) bool {
	if !s.hand(to, cost) {
		return false
	}
	t.placement.Standby = to.post(t.placement.Version)
	return true
}

func (s *sweep) swapRelays(t *tenant, standby *member, cost float64) bool {
	if !s.hand(standby, cost) {
		return false
	}
	t.placement.Relay, t.placement.Standby = t.placement.Standby, t.placement.Relay
	return true
}
