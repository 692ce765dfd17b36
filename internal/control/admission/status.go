package admission

import (
	"math"
	"slices"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/room"
)

// Capacity says how much more the cell will admit. It opens the cell.
func (c *Controller) Capacity() api.Capacity {
	c.cell.Open()
	defer c.cell.Close()
	now, usual := c.usage(), price(&room.Placement{}, UsualSpeakers)
	sample := c.booked // Further rooms are assumed to be like the live ones.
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
	return api.Capacity{Rooms: int(c.booked[roomCount]), RoomsLeft: int(left), Resources: resources}
}

// Nodes describes every node, by role and then by name. It opens the cell.
func (c *Controller) Nodes() []api.Node {
	c.cell.Open()
	defer c.cell.Close()
	nodes := []api.Node{}
	for _, role := range cell.Roles {
		for _, m := range c.cell.Nodes(role) {
			n := api.Node{Name: m.Name, Role: string(role), Zone: m.Zone, State: string(m.State), URL: m.URL, Rooms: m.Rooms, Standbys: m.Standbys}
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
