package admission

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// kinds are the kinds of room, the default first. Their prices differ so much that no one count could stand for all.
var kinds = []room.Placement{
	{Engine: room.Real, Profile: feed.Standard}, {Engine: room.Real, Profile: feed.Thin},
	{Engine: room.Synthetic, Profile: feed.Standard}, {Engine: room.Synthetic, Profile: feed.Thin},
}

// Capacity says how much more the cell will admit. It opens the cell.
func (c *Controller) Capacity() api.Capacity {
	c.cell.Open()
	defer c.cell.Close()
	now, limits := c.usage(), c.limits()
	resources, closed := c.resources(limits, now)
	capacity := api.Capacity{Rooms: int(c.booked[roomCount]), Resources: resources}
	for _, p := range kinds {
		kind, cost := api.RoomKind{Engine: p.Engine, Profile: p.Profile, Speakers: UsualSpeakers}, c.usualPrice(p)
		switch {
		case closed, p.Engine == room.Real && !c.hasRealEngine():
		case c.Enforced():
			kind.RoomsLeft = roomsLeft(limits, now, cost)
		default:
			kind.RoomsLeft = -1
		}
		kind.Sites = c.sites(cost, kind.RoomsLeft)
		capacity.Kinds = append(capacity.Kinds, kind)
	}
	return capacity.For(api.NewRoom{})
}

func (c *Controller) usualPrice(kind room.Placement) usage {
	return c.surcharged(price(&kind, UsualSpeakers))
}

func (c *Controller) hasRealEngine() bool {
	return slices.ContainsFunc(c.cell.Available(ledger.Mixer), func(n *cell.Node) bool { return n.Report.Real })
}

// roomsLeft returns how many rooms of a price fit within the limits, or -1 for any number.
func roomsLeft(limits []limit, now, cost usage) int {
	left := math.Inf(1)
	for _, l := range limits {
		spare := l.size - l.use(now)
		if spare <= 0 {
			return 0
		}
		left = min(left, spare/(l.use(cost)-l.base))
	}
	if math.IsInf(left, 1) {
		return -1
	}
	return int(left)
}

// resources describes the limits. closed says that no room would be admitted, whatever its price.
func (c *Controller) resources(limits []limit, now usage) (resources []api.Resource, closed bool) {
	// Of the limits that have the same name, only the fullest is shown, with the shortage of any.
	show := func(r api.Resource) {
		i := slices.IndexFunc(resources, func(other api.Resource) bool { return other.Name == r.Name })
		if i < 0 {
			resources = append(resources, r)
			return
		}
		if r.Fill > resources[i].Fill {
			resources[i], r = r, resources[i]
		}
		resources[i].Shortage = cmp.Or(resources[i].Shortage, r.Shortage)
	}
	for _, l := range limits {
		r := api.Resource{Name: l.name, Fill: l.shownFill(now), Reserve: l.reserve}
		if slices.ContainsFunc(kinds, func(kind room.Placement) bool { return l.fill(now.plus(c.usualPrice(kind), 1)) > 1 }) {
			r.Shortage = l.shortage
		}
		show(r)
	}
	if role, why := c.brake(); why != "" && c.forecasts() {
		closed = true
		resources[slices.IndexFunc(resources, func(r api.Resource) bool { return r.Name == string(role) })].Shortage = why
	}
	for _, role := range []ledger.Role{ledger.Relay, ledger.Mixer} {
		if len(c.cell.Available(role)) == 0 {
			closed, resources = true, slices.DeleteFunc(resources, func(r api.Resource) bool { return r.Name == string(role) })
			show(api.Resource{Name: string(role), Fill: 1, Reserve: noReserve(role), Shortage: fmt.Sprintf("no %s is up; start one", role)})
		}
	}
	if !closed && !c.hasRealEngine() {
		show(api.Resource{Name: "engine", Reserve: "none", Shortage: "no mixer has the real engine; a mixer's log says what it lacks"})
	}
	return resources, closed
}

// sites says how many more rooms of a price would get a relay at each site, if the cell admits cellLeft more.
func (c *Controller) sites(cost usage, cellLeft int) (sites []api.Site) {
	weight := float64(cost[c.weightTerm(ledger.Relay)])
	sited := where(c.cell.Nodes(ledger.Relay), func(n *cell.Node) bool { return n.Site != "" })
	for _, relays := range groupBy(sited, func(n *cell.Node) string { return n.Site }) {
		left := 0
		for _, n := range where(relays, c.cell.IsWell) {
			if !c.Enforced() {
				left = -1
				break
			}
			left += int(max(0, n.Size*(1-n.Fill(n.Pending))) / weight)
		}
		if cellLeft >= 0 {
			left = min(left, cellLeft)
		}
		sites = append(sites, api.Site{Name: relays[0].Site, RoomsLeft: left})
	}
	slices.SortFunc(sites, func(a, b api.Site) int { return cmp.Compare(a.Name, b.Name) })
	return sites
}

// Nodes describes every node, by role and then by name. It opens the cell.
func (c *Controller) Nodes() []api.Node {
	c.cell.Open()
	defer c.cell.Close()
	nodes := []api.Node{}
	for _, role := range cell.Roles {
		for _, m := range c.cell.Nodes(role) {
			n := api.Node{
				Name: m.Name, Role: string(role), Zone: m.Zone, Site: m.Site, State: string(m.State), URL: m.URL, Rooms: m.Rooms, Standbys: m.Standbys,
			}
			if n.Fill = m.Report.Busy / (cpuBand[role].rooms * m.Cores()); m.CarriesRooms() {
				n.Fill = m.Fill(0)
			}
			n.Machine, n.Cores, n.LinkMbps, n.RoomsPerCore = m.Resources.Machine, m.Cores(), m.Resources.LinkMbps, speedNow(m)
			n.Disk, n.Version, n.API = c.describeDisk(m), m.Version, m.API
			nodes = append(nodes, n)
		}
	}
	return nodes
}
