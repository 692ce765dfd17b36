package admission

import (
	"cmp"
	"fmt"
	"slices"

	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/ledger"
)

const (
	// controlCores is the most of a control node's CPU use that is expected to last. The
	// rest is the work of opening rooms, which must not be a reason to refuse them.
	controlCores = 0.35
	// commitCPU is what one commit of a head costs each member of the ledger, in microseconds.
	commitCPU = 75
	// maxCommits is how many commits a second a ledger is given. It applies them on one thread, whatever its cores, and they take 30% of
	// that. Cells with 40% collapsed when a host took cores from the leader, and those with 25% did not (journal/many-machines.md).
	maxCommits = 10_000
	// unknown is the size of a limit that no node has reported yet.
	unknown = 1 << 62
)

// A limit predicts the use of one resource as a linear function of the cell's usage.
type limit struct {
	name  string
	base  float64
	rates [terms]float64
	size  float64
	// taken is what a disk already holds. It is outside the size, and only shown to the operator.
	taken float64
	// reserve names the loss that the limit allows for. shortage says what is wrong when it is reached, and what to do.
	reserve, shortage string
}

func (l *limit) use(u usage) float64 {
	use := l.base
	for t, rate := range l.rates {
		use += rate * float64(u[t])
	}
	return use
}

// fill returns the share of the limit that u would use. It is finite.
func (l *limit) fill(u usage) float64 { return l.use(u) / max(l.size, 1e-9) }

// shownFill is fill for the operator. Both reach 1 together.
func (l *limit) shownFill(u usage) float64 { return (l.taken + l.use(u)) / max(l.taken+l.size, 1e-9) }

// A guestLimit is a pool's limit for guests: with none of the margin, and with all of it.
type guestLimit struct {
	name        string
	least, most limit
}

// forGuests returns the guests' limit that goes with one for rooms, whose size has a band's share for rooms.
func (l limit) forGuests(b band) guestLimit {
	most := l
	most.size *= b.most / b.rooms
	return guestLimit{l.name, l, most}
}

// exceeded reports whether u is too much for a guest who may use that part of the margin.
func (g *guestLimit) exceeded(u usage, margin float64) bool {
	return (1-margin)*g.least.fill(u)+margin*g.most.fill(u) > 1
}

// NodesChanged implements [cell.Capacity]. It works out the limits on CPU and links, and the size of
// each relay and mixer. These follow from the nodes' records in the ledger, and from the speeds in their heartbeats.
func (c *Controller) NodesChanged() {
	var registered, present []*cell.Node
	for _, role := range cell.Roles {
		registered, present = append(registered, c.cell.Nodes(role)...), append(present, c.present(role)...)
	}
	present = append(present, where(registered, func(n *cell.Node) bool { return n.Far && n.State != ledger.Down })...)
	pools, speed := poolsOf(present), speedsOf(registered, bestSpeed)
	current, lasting := speedsOf(present, speedNow), speedsOf(present, guestSpeed)
	size, plannedSize := sizesIn(pools, speed), sizesIn(poolsOf(registered), speed)
	c.cpuSize = sizesIn(slices.DeleteFunc(slices.Clone(pools), func(p pool) bool { return p.link }), speed)

	// forRooms and forGuests are the total size of the nodes that must be able to carry each role's work. For new
	// rooms that is what one more loss would leave, which may be that of the degraded nodes. Guests may use the
	// reserve while it is needed, so for them a node that is down counts as that loss too.
	forRooms, forGuests, reserve := map[ledger.Role]float64{}, map[ledger.Role]float64{}, map[ledger.Role]string{}
	for _, role := range cell.Roles {
		available := size.total(c.cell.Available(role))
		left, loss := size.survivors(role, c.present(role))
		planned, _ := plannedSize.survivors(role, c.cell.NodesAt("", role))
		if role == ledger.Control { // Every member of the ledger does all of its work, so a loss adds none.
			left = available
		}
		forRooms[role], forGuests[role], reserve[role] = min(available, left), min(size.total(c.present(role)), max(left, planned)), loss
	}

	c.roomLimits, c.guestLimits = c.capLimits(), nil
	c.roomLimits = append(c.roomLimits, c.reconnectLimits(size, c.present)...)
	for _, rooms := range c.reconnectLimits(plannedSize, func(role ledger.Role) []*cell.Node { return c.cell.NodesAt("", role) }) {
		c.guestLimits = append(c.guestLimits, rooms.forGuests(reconnectBand))
	}
	for _, streams := range c.streamLimits(c.present(ledger.Control)) {
		c.roomLimits = append(c.roomLimits, streams.least)
	}
	c.guestLimits = append(c.guestLimits, c.streamLimits(c.cell.Nodes(ledger.Control))...)
	for _, p := range pools {
		if p.nodes = where(p.nodes, func(n *cell.Node) bool { return !n.Far }); len(p.nodes) == 0 {
			continue // See AdmitAtSite.
		}
		if c.config.NodeRooms > 0 && !p.link && slices.ContainsFunc(p.nodes, (*cell.Node).CarriesRooms) {
			continue
		}
		rooms := p.limit(current, 0, func(n *cell.Node) float64 { return size[n] / forRooms[n.Role] })
		rooms.name, rooms.shortage = p.describe()
		rooms.reserve = reserve[p.nodes[0].Role]
		if carriers := where(p.nodes, (*cell.Node).CarriesRooms); len(carriers) > 0 { // Guests add work only to these.
			share := func(n *cell.Node) float64 { return size[n] / forGuests[n.Role] }
			c.guestLimits = append(c.guestLimits, guestLimit{rooms.name, p.limit(lasting, 0, share), p.limit(lasting, 1, share)})
			rooms.reserve = reserve[carriers[0].Role]
		}
		c.roomLimits = append(c.roomLimits, rooms)
	}
	for _, n := range where(registered, (*cell.Node).CarriesRooms) {
		n.Size = cmp.Or(float64(c.config.NodeRooms), size[n], plannedSize[n])
		n.MaxFill = cpuBand[n.Role].most / cpuBand[n.Role].rooms
	}
}

// present returns the nodes of a role that have capacity: those that may be given work, and those that are degraded.
func (c *Controller) present(role ledger.Role) []*cell.Node {
	available := c.cell.Available(role)
	return where(c.cell.NodesAt("", role), func(n *cell.Node) bool { return n.State == ledger.Degraded || slices.Contains(available, n) })
}

// capLimits returns the limits of the relays and of the mixers under the operator's cap, if there is one.
func (c *Controller) capLimits() (limits []limit) {
	if c.config.NodeRooms == 0 {
		return nil
	}
	for _, role := range []ledger.Role{ledger.Relay, ledger.Mixer} {
		l, nodes := limit{name: string(role), reserve: noReserve(role)}, len(c.present(role))
		if nodes > 1 {
			l.reserve, nodes = "any one "+string(role), nodes-1
		}
		l.rates[roomCount], l.size = 1, float64(nodes*c.config.NodeRooms)
		l.shortage = fmt.Sprintf("the %ss have all the rooms that --node-rooms allows; try again later, or add %[1]ss", role)
		limits = append(limits, l)
	}
	return limits
}

// limits returns everything that limits new rooms, with the limits that follow from the latest heartbeats.
func (c *Controller) limits() []limit {
	return slices.Concat(c.roomLimits, c.engineLimit(), c.syncLimit(), c.diskLimits(), c.commitLimit())
}

// commitLimit limits the feeds to what one ledger can commit.
func (c *Controller) commitLimit() []limit {
	if !c.forecasts() {
		return nil
	}
	l := limit{name: "commits", size: maxCommits, reserve: "a minority of the control nodes"}
	l.shortage = "the ledger cannot commit more feeds; add a cell"
	l.rates[commits] = 1
	return []limit{l}
}

// engineLimit limits the real rooms, if only some mixers have the real engine.
func (c *Controller) engineLimit() []limit {
	mixers := c.cell.Available(ledger.Mixer)
	able := where(mixers, func(n *cell.Node) bool { return n.Report.Real })
	if len(able) == 0 || len(able) == len(mixers) {
		return nil
	}
	l := limit{name: "engine", shortage: "the mixers that have the real engine are booked up; try again later, or add one"}
	l.size, l.reserve = sizesIn(poolsOf(able), speedsOf(able, bestSpeed)).survivors(ledger.Mixer, able)
	l.rates[realCPU] = 1
	return []limit{l}
}

// syncLimit limits the feeds to what the median store can sync. A pack waits for two
// stores of three, so one slow disk delays nothing.
func (c *Controller) syncLimit() []limit {
	stores := c.cell.Available(ledger.Store)
	if len(stores) == 0 {
		return nil
	}
	slices.SortFunc(stores, func(a, b *cell.Node) int { return cmp.Compare(a.Report.Throughput, b.Report.Throughput) })
	l := limit{name: "store", size: cmp.Or(stores[len(stores)/2].Report.Throughput, unknown), reserve: noReserve(ledger.Store)}
	left := len(stores) - 1
	if left > 0 {
		l.reserve = "any one store"
	}
	for _, zone := range groupBy(stores, zoneOf) {
		if rest := len(stores) - len(zone); rest > 0 && rest < left {
			left, l.reserve = rest, "any one zone"
		}
	}
	l.shortage = "the stores' disks cannot sync more feeds; add stores, or use faster disks"
	l.rates[feedBytes] = min(1, copies/max(1, float64(left)))
	return []limit{l}
}

// surcharged returns a price with what stock clients add to it. A seat is booked before its client is
// known, so every synthetic room is taken to be like those that the relays send to now.
func (c *Controller) surcharged(u usage) usage {
	var listeners, stock int
	for _, n := range c.cell.Available(ledger.Relay) {
		listeners, stock = listeners+n.Report.Listeners, stock+n.Report.StockListeners
	}
	u[relayCPU] += int64(float64(u[stockCPU]) * float64(stock) / float64(max(1, listeners)))
	return u
}

// measured returns the usage that no room books, from the latest heartbeats: the viewers', control's,
// and that of rooms which cost more than their price.
func (c *Controller) measured() (u usage) {
	for _, role := range []ledger.Role{ledger.Relay, ledger.Mixer} {
		for _, n := range c.present(role) {
			u[cpuOf[role]] += n.Report.Excess.CPU
			u[bytesOf[role]] += n.Report.Excess.Bytes
			if n.Report.Real {
				u[realCPU] += n.Report.Excess.CPU
			}
		}
	}
	for _, n := range c.cell.Available(ledger.Edge) {
		u[edgeCPU] += int64(1e6 * n.Report.Busy)
		u[edgeBytes] += n.Report.Egress
	}
	for _, n := range c.cell.Available(ledger.Control) {
		busy := int64(1e6 * min(n.Report.Busy, controlCores))
		if !n.API {
			busy = max(busy, commitCPU*c.booked[commits])
		}
		u[controlCPU] += busy
	}
	return u
}
