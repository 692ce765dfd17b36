package admission

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// Capacity says how much more the cell will admit. It opens the cell.
func (c *Controller) Capacity() api.Capacity {
	c.cell.Open()
	defer c.cell.Close()
	now, usual := c.usage(), c.surcharged(price(&room.Placement{}, UsualSpeakers))
	sample := c.surcharged(c.booked) // Further rooms are assumed to be like the live ones.
	if sample[roomCount] == 0 {
		sample = usual
	}
	left := math.Inf(1)
	var resources []api.Resource
	// Of the limits that have the same name, only the fullest is shown.
	show := func(r api.Resource) {
		if i := slices.IndexFunc(resources, func(other api.Resource) bool { return other.Name == r.Name }); i < 0 {
			resources = append(resources, r)
		} else if r.Fill > resources[i].Fill {
			resources[i] = r
		}
	}
	for _, l := range c.limits() {
		r := api.Resource{Name: l.name, Fill: l.shownFill(now), Reserve: l.reserve}
		if l.fill(now.plus(usual, 1)) > 1 {
			r.Shortage = l.shortage
		}
		show(r)
		if spare := l.size - l.use(now); spare <= 0 {
			left = 0
		} else {
			left = min(left, spare*float64(sample[roomCount])/(l.use(sample)-l.base))
		}
	}
	if role, why := c.brake(); why != "" && c.forecasts() {
		left = 0
		resources[slices.IndexFunc(resources, func(r api.Resource) bool { return r.Name == string(role) })].Shortage = why
	}
	if math.IsInf(left, 1) || !c.Enforced() {
		left = -1
	}
	for _, role := range []ledger.Role{ledger.Relay, ledger.Mixer} {
		if len(c.cell.Available(role)) == 0 {
			resources = slices.DeleteFunc(resources, func(r api.Resource) bool { return r.Name == string(role) })
			left, resources = 0, append(resources, api.Resource{Name: string(role), Fill: 1, Reserve: noReserve(role), Shortage: fmt.Sprintf("no %s is up; start one", role)})
		}
	}
	return api.Capacity{Rooms: int(c.booked[roomCount]), RoomsLeft: int(left), Resources: resources, Sites: c.sites(sample, int(left))}
}

// sites says how many more rooms like those in sample would get a relay at each site, if the cell admits cellLeft more.
func (c *Controller) sites(sample usage, cellLeft int) (sites []api.Site) {
	weight := float64(sample[c.weightTerm(ledger.Relay)]) / float64(sample[roomCount])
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
			n := api.Node{Name: m.Name, Role: string(role), Zone: m.Zone, Site: m.Site, State: string(m.State), URL: m.URL, Rooms: m.Rooms, Standbys: m.Standbys}
			if n.Fill = m.Report.Busy / (cpuBand[role].rooms * m.Cores()); m.CarriesRooms() {
				n.Fill = m.Fill(0)
			}
			n.Machine, n.Cores, n.LinkMbps, n.RoomsPerCore = m.Resources.Machine, m.Cores(), m.Resources.LinkMbps, m.Resources.RoomsPerCore
			n.Disk = c.describeDisk(m)
			nodes = append(nodes, n)
		}
	}
	return nodes
}
