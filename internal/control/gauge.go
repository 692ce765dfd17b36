package control

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
)

const (
	// fullLoad is the share of its cores that a node can keep busy and still be on time.
	fullLoad = 0.85
	// A relay has nothing to hide its lag behind. It is late from about 90%, the guests
	// may add a tenth, and what a room costs wanders by as much again.
	fullRelayLoad = 0.7
	// A mixer can be fuller, since a viewer's buffer hides its lag. One at 95% has taken
	// over a dead one's rooms with no stall, and its fixed work does not wander.
	fullMixerLoad = 0.88
	// controlCores is the most of a control node's work that is taken to last. The
	// rest is the opening of rooms, which must not be a reason to refuse them.
	controlCores = 0.35
	copies       = 3
	// unknown is the limit of a gauge for which no node has reported one yet.
	unknown = 1 << 62
)

var roles = []ledger.Role{ledger.Control, ledger.Relay, ledger.Mixer, ledger.Store, ledger.Edge}

// A gauge predicts the use of one resource from the price of the rooms.
type gauge struct {
	name  string
	base  float64
	rates [goods]float64
	// limit leaves the reserve free. So does guestLimit, until a node is down and
	// the reserve is there to be used.
	limit, guestLimit float64
	reserve           string
	// taken is what a disk already holds. It is outside the limit, and only shown to the operator.
	taken float64
	// shortage tells the operator what is wrong when the gauge is full, and what to do.
	shortage string
}

func (g *gauge) use(p price) float64 {
	use := g.base
	for i, rate := range g.rates {
		use += rate * float64(p[i])
	}
	return use
}

// fill returns the share of the limit that p would use. It is finite.
func (g *gauge) fill(p price) float64 { return g.use(p) / max(g.limit, 1e-9) }

// shownFill is fill for the operator. Both reach 1 together.
func (g *gauge) shownFill(p price) float64 { return (g.taken + g.use(p)) / max(g.taken+g.limit, 1e-9) }

// calibrate sets the gauges, and each relay's and mixer's size, from the roster
// and the meter.
func (c *Cell) calibrate() {
	c.gauges = []gauge{c.carrierGauge(ledger.Relay), c.carrierGauge(ledger.Mixer)}
	synthetic := func(m *member) bool { return !m.beat.Real }
	if able := slices.DeleteFunc(slices.Clone(c.roster[ledger.Mixer]), synthetic); len(able) > 0 && len(able) < len(c.roster[ledger.Mixer]) {
		g := reserved(ledger.Mixer, able)
		g.name, g.guestLimit, g.rates[realTime] = "engine", 0, c.coresPer(ledger.Mixer)
		c.gauges = append(c.gauges, g)
	}
	if stores := c.up(ledger.Store); len(stores) > 0 {
		c.gauges = append(c.gauges, syncGauge(stores))
	}
	c.gauges = append(c.gauges, c.diskGauges()...)
	if edges := c.up(ledger.Edge); len(edges) > 0 {
		// An edge's work follows its viewers, who are not booked.
		g := reserved(ledger.Edge, c.roster[ledger.Edge])
		for _, m := range edges {
			g.base += m.busy
		}
		c.gauges = append(c.gauges, g)
	}
	c.gauges = append(c.gauges, c.coreGauges()...)
}

// up returns the nodes of a role that may be given work.
func (c *Cell) up(role ledger.Role) []*member { return upOf(c.roster[role]) }

func upOf(nodes []*member) []*member {
	relieved := slices.ContainsFunc(nodes, (*member).isUp)
	return slices.DeleteFunc(slices.Clone(nodes), func(m *member) bool { return !m.takesWork(relieved) })
}

func (m *member) isUp() bool { return m.State == ledger.Up }

// takesWork is told whether any node of the role is up. Until one is, a relay or
// a mixer that has rooms cannot finish draining, so it need turn nobody away.
func (m *member) takesWork(relieved bool) bool {
	return m.isUp() || !relieved && m.State == ledger.Draining && m.rooms > 0
}

// weigh returns what a room counts for on a relay or a mixer. Under the
// operator's cap, all rooms count alike.
func (c *Cell) weigh(p price, role ledger.Role) int64 {
	if c.config.NodeRooms > 0 {
		return p[roomCount]
	}
	return p[timeOf[role]]
}

// carrierGauge is the gauge of the relays, or of the mixers.
func (c *Cell) carrierGauge(role ledger.Role) gauge {
	if limit := c.config.NodeRooms; limit > 0 {
		for _, m := range c.roster[role] {
			m.size = float64(limit)
		}
		g, nodes := gauge{name: string(role), reserve: noReserve(role)}, len(c.up(role))
		if nodes > 1 {
			g.reserve, nodes = "any one "+string(role), nodes-1
		}
		g.rates[roomCount], g.limit = 1, float64(nodes*limit)
		return g
	}
	g, rate := reserved(role, c.roster[role]), c.coresPer(role)
	g.rates[timeOf[role]] = rate
	for _, m := range c.roster[role] {
		m.size = fullLoadOf(role) * m.cores() / rate
	}
	return g
}

func fullLoadOf(role ledger.Role) float64 {
	switch role {
	case ledger.Relay:
		return fullRelayLoad
	case ledger.Mixer:
		return fullMixerLoad
	default:
		return fullLoad
	}
}

func noReserve(role ledger.Role) string { return fmt.Sprintf("none: there is no second %s", role) }

// reserved returns a gauge of the nodes' cores, less those of their largest zone.
func reserved(role ledger.Role, nodes []*member) gauge {
	up, spare, loss := survivors(upOf(nodes))
	_, planned, _ := survivors(nodes)
	g := gauge{name: string(role), limit: fullLoadOf(role) * spare, guestLimit: fullLoadOf(role) * min(up, planned), reserve: noReserve(role)}
	if loss != "" {
		g.reserve = "any one " + loss
	}
	return g
}

// survivors returns the cores of all nodes, and of those that outlive the worst
// loss: that of a zone, or of one node if they are all in the same zone.
func survivors(nodes []*member) (all, left float64, loss string) {
	zones := map[string]float64{}
	var largestNode, largestZone float64
	for _, m := range nodes {
		all += m.cores()
		zones[m.Zone] += m.cores()
		largestNode, largestZone = max(largestNode, m.cores()), max(largestZone, zones[m.Zone])
	}
	switch {
	case len(nodes) < 2:
		return all, all, ""
	case len(zones) == 1 || len(zones) == len(nodes):
		return all, all - largestNode, string(nodes[0].Role)
	}
	return all, all - largestZone, "zone"
}

// syncGauge goes by the median store. A pack waits for two stores of three, so
// one slow disk delays nothing.
func syncGauge(stores []*member) gauge {
	slices.SortFunc(stores, func(a, b *member) int { return cmp.Compare(a.beat.Throughput, b.beat.Throughput) })
	g := gauge{name: "store", limit: cmp.Or(stores[len(stores)/2].beat.Throughput, unknown), reserve: noReserve(ledger.Store)}
	if len(stores) > 1 {
		g.reserve = "any one store"
	}
	g.rates[feedBytes] = min(1, copies/max(1, float64(len(stores)-1)))
	return g
}

// coreGauges has a gauge for each set of cores that is not one relay's, mixer's or
// edge's own: a store's, or one that several nodes share and each counts in full.
// It needs no reserve, because a node that dies leaves its cores to the others.
func (c *Cell) coreGauges() []gauge {
	sets := map[string][]*member{}
	perCore := map[ledger.Role]float64{} // The cores used for a unit of time, by each core of the role.
	for _, role := range roles {
		up := c.up(role)
		for _, m := range up {
			sets[m.coreSet()] = append(sets[m.coreSet()], m)
		}
		if _, priced := timeOf[role]; priced && len(up) > 0 {
			cores, _, _ := survivors(up)
			perCore[role] = c.coresPer(role) / cores
		}
	}
	var gauges []gauge
	for _, set := range slices.Sorted(maps.Keys(sets)) {
		nodes := sets[set]
		capped := c.config.NodeRooms > 0 && slices.ContainsFunc(nodes, (*member).carries)
		if !capped && (len(nodes) > 1 || nodes[0].Role == ledger.Store) {
			gauges = append(gauges, coreGauge(nodes, perCore))
		}
	}
	return gauges
}

func coreGauge(nodes []*member, perCore map[ledger.Role]float64) gauge {
	g := gauge{name: "cores", reserve: "none: these are the cores of " + nodes[0].Name + " and any that share them"}
	for _, m := range nodes {
		switch m.Role {
		case ledger.Control:
			g.base += min(m.busy, controlCores)
		case ledger.Edge:
			g.base += m.busy
		default:
			g.rates[timeOf[m.Role]] += perCore[m.Role] * m.cores()
		}
		g.limit = max(g.limit, m.cores())
	}
	// The other roles have a viewer's buffer to spend, and their batches grow under load.
	if slices.ContainsFunc(nodes, (*member).carries) {
		g.limit *= fullLoad
	}
	g.guestLimit = g.limit
	return g
}

// carries reports whether rooms are placed on the node.
func (m *member) carries() bool { return m.Role == ledger.Relay || m.Role == ledger.Mixer }
