package control

import (
	"math"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// Penalties rank the nodes for a post before their fill does. Each outweighs any
// fill, and all the penalties below it.
const (
	sameZonePenalty = 1e3
	cutOffPenalty   = 1e4
	suspectPenalty  = 1e5
)

// fill returns the share of the node that its load and extra would take.
func (m *member) fill(extra int64) float64 { return float64(m.load+extra) / m.size }

// lagFill is how full a node that lags counts as, at least. That spares it work
// while the others have little, and changes nothing in a busy cell.
const lagFill = 0.25

// burden is the fill by which a node is chosen.
func (m *member) burden(extra int64) float64 {
	if m.lagging {
		return max(m.fill(extra), lagFill)
	}
	return m.fill(extra)
}

// post appoints the node in the placement of that version.
func (m *member) post(version uint64) room.Post {
	return room.Post{Node: m.Name, Run: m.Run, Epoch: version}
}

// on reports whether a node is the room's primary relay or its mixer.
func (t *tenant) on(name string) bool {
	return t.placement.Relay.Node == name || t.placement.Mixer.Node == name
}

// mixes reports whether a mixer has the room's engine.
func (m *member) mixes(t *tenant) bool { return t.placement.Engine != room.Real || m.beat.Real }

// best returns the node of a role that may be given work and has the least finite cost, or nil.
func (c *Cell) best(role ledger.Role, cost func(*member) float64) (best *member) {
	least, relieved := math.Inf(1), slices.ContainsFunc(c.roster[role], (*member).isUp)
	for _, m := range c.roster[role] {
		if !m.takesWork(relieved) {
			continue
		}
		cost := cost(m)
		if c.suspect(m) {
			cost += suspectPenalty
		}
		if cost < least {
			best, least = m, cost
		}
	}
	return best
}

// bestRelay returns the relay that the room would leave least full.
func (c *Cell) bestRelay(t *tenant) *member {
	weight := c.weigh(t.booked, ledger.Relay)
	return c.best(ledger.Relay, func(m *member) float64 { return m.burden(weight) })
}

// bestMixer returns the mixer that the room would leave least full, of those that
// can reach its relays and the stores.
func (c *Cell) bestMixer(t *tenant) *member {
	weight := c.weigh(t.booked, ledger.Mixer)
	return c.best(ledger.Mixer, func(m *member) float64 {
		switch {
		case !m.mixes(t):
			return math.Inf(1)
		case c.unfit(m, &t.placement):
			return cutOffPenalty + m.burden(weight)
		}
		return m.burden(weight)
	})
}

// bestStandby returns the relay, in another zone if there is one, that would be
// least full after the primary's death. That spreads the standbys of one relay's
// rooms over all the others, so that the reserve is where it will be needed.
func (c *Cell) bestStandby(t *tenant) *member {
	primary, weight := c.member(t.placement.Relay.Node), c.weigh(t.booked, ledger.Relay)
	return c.best(ledger.Relay, func(m *member) float64 {
		switch inherited := m.burden(m.backs[primary.Name] + weight); {
		case m == primary:
			return math.Inf(1)
		case m.Zone == primary.Zone:
			return sameZonePenalty + inherited
		default:
			return inherited
		}
	})
}

// house fills a new room's posts, or returns the role that has no node for it.
func (c *Cell) house(t *tenant) (lacking ledger.Role) {
	p := &t.placement
	relay := c.wished(t, p.Booking.Relay, c.bestRelay)
	if relay == nil {
		return ledger.Relay
	}
	p.Relay = relay.post(p.Version)
	if standby := c.bestStandby(t); standby != nil {
		p.Standby = standby.post(p.Version)
	}
	mixer := c.wished(t, p.Booking.Mixer, c.bestMixer)
	if mixer == nil {
		return ledger.Mixer
	}
	p.Mixer = mixer.post(p.Version)
	return ""
}

// wished returns the node that was wished for if it is up and has room, and
// otherwise the best.
func (c *Cell) wished(t *tenant, wish string, best func(*tenant) *member) *member {
	m := c.member(wish)
	if m.State == ledger.Up && (m.Role == ledger.Relay || m.mixes(t)) && (m.fill(c.weigh(t.booked, m.Role)) <= 1 || !c.config.admits()) {
		return m
	}
	return best(t)
}
