package admission

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"kiteline.dev/kiteline/internal/control/cell"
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

// Resize implements [cell.Capacity]. It sets the gauges, and each relay's and mixer's size, from the roster
// and the meter.
func (c *Controller) Resize() {
	c.gauges = []gauge{c.carrierGauge(ledger.Relay), c.carrierGauge(ledger.Mixer)}
	synthetic := func(m *cell.Node) bool { return !m.Report.Real }
	if able := slices.DeleteFunc(slices.Clone(c.cell.Nodes(ledger.Mixer)), synthetic); len(able) > 0 && len(able) < len(c.cell.Nodes(ledger.Mixer)) {
		g := reserved(ledger.Mixer, able)
		g.name, g.guestLimit, g.rates[realTime] = "engine", 0, c.coresPer(ledger.Mixer)
		c.gauges = append(c.gauges, g)
	}
	if stores := c.cell.Available(ledger.Store); len(stores) > 0 {
		c.gauges = append(c.gauges, syncGauge(stores))
	}
	c.gauges = append(c.gauges, c.diskGauges()...)
	if edges := c.cell.Available(ledger.Edge); len(edges) > 0 {
		// An edge's work follows its viewers, who are not booked.
		g := reserved(ledger.Edge, c.cell.Nodes(ledger.Edge))
		for _, m := range edges {
			g.base += c.busy[m.Name]
		}
		c.gauges = append(c.gauges, g)
	}
	c.gauges = append(c.gauges, c.coreGauges()...)
}

// carrierGauge is the gauge of the relays, or of the mixers.
func (c *Controller) carrierGauge(role ledger.Role) gauge {
	if limit := c.config.NodeRooms; limit > 0 {
		for _, m := range c.cell.Nodes(role) {
			m.Size = float64(limit)
		}
		g, nodes := gauge{name: string(role), reserve: noReserve(role)}, len(c.cell.Available(role))
		if nodes > 1 {
			g.reserve, nodes = "any one "+string(role), nodes-1
		}
		g.rates[roomCount], g.limit = 1, float64(nodes*limit)
		return g
	}
	g, rate := reserved(role, c.cell.Nodes(role)), c.coresPer(role)
	g.rates[timeOf[role]] = rate
	for _, m := range c.cell.Nodes(role) {
		m.Size = fullLoadOf(role) * m.Cores() / rate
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
func reserved(role ledger.Role, nodes []*cell.Node) gauge {
	up, spare, loss := survivors(cell.Available(nodes))
	_, planned, _ := survivors(nodes)
	g := gauge{name: string(role), limit: fullLoadOf(role) * spare, guestLimit: fullLoadOf(role) * min(up, planned), reserve: noReserve(role)}
	if loss != "" {
		g.reserve = "any one " + loss
	}
	return g
}

// survivors returns the cores of all nodes, and of those that outlive the worst
// loss: that of a zone, or of one node if they are all in the same zone.
func survivors(nodes []*cell.Node) (all, left float64, loss string) {
	zones := map[string]float64{}
	var largestNode, largestZone float64
	for _, m := range nodes {
		all += m.Cores()
		zones[m.Zone] += m.Cores()
		largestNode, largestZone = max(largestNode, m.Cores()), max(largestZone, zones[m.Zone])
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
func syncGauge(stores []*cell.Node) gauge {
	slices.SortFunc(stores, func(a, b *cell.Node) int { return cmp.Compare(a.Report.Throughput, b.Report.Throughput) })
	g := gauge{name: "store", limit: cmp.Or(stores[len(stores)/2].Report.Throughput, unknown), reserve: noReserve(ledger.Store)}
	if len(stores) > 1 {
		g.reserve = "any one store"
	}
	g.rates[feedBytes] = min(1, copies/max(1, float64(len(stores)-1)))
	return g
}

// coreGauges has a gauge for each set of cores that is not one relay's, mixer's or
// edge's own: a store's, or one that several nodes share and each counts in full.
// It needs no reserve, because a node that dies leaves its cores to the others.
func (c *Controller) coreGauges() []gauge {
	sets := map[string][]*cell.Node{}
	perCore := map[ledger.Role]float64{} // The cores used for a unit of time, by each core of the role.
	for _, role := range cell.Roles {
		up := c.cell.Available(role)
		for _, m := range up {
			sets[m.CoreSet()] = append(sets[m.CoreSet()], m)
		}
		if _, priced := timeOf[role]; priced && len(up) > 0 {
			cores, _, _ := survivors(up)
			perCore[role] = c.coresPer(role) / cores
		}
	}
	var gauges []gauge
	for _, set := range slices.Sorted(maps.Keys(sets)) {
		nodes := sets[set]
		capped := c.config.NodeRooms > 0 && slices.ContainsFunc(nodes, (*cell.Node).CarriesRooms)
		if !capped && (len(nodes) > 1 || nodes[0].Role == ledger.Store) {
			gauges = append(gauges, c.coreGauge(nodes, perCore))
		}
	}
	return gauges
}

func (c *Controller) coreGauge(nodes []*cell.Node, perCore map[ledger.Role]float64) gauge {
	g := gauge{name: "cores", reserve: "none: these are the cores of " + nodes[0].Name + " and any that share them"}
	for _, m := range nodes {
		switch m.Role {
		case ledger.Control:
			g.base += min(c.busy[m.Name], controlCores)
		case ledger.Edge:
			g.base += c.busy[m.Name]
		default:
			g.rates[timeOf[m.Role]] += perCore[m.Role] * m.Cores()
		}
		g.limit = max(g.limit, m.Cores())
	}
	// The other roles have a viewer's buffer to spend, and their batches grow under load.
	if slices.ContainsFunc(nodes, (*cell.Node).CarriesRooms) {
		g.limit *= fullLoad
	}
	g.guestLimit = g.limit
	return g
}
