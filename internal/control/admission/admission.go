package admission

import (
	"cmp"
	"math"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

const (
	// UsualSpeakers is booked for a room that does not say what it expects.
	UsualSpeakers = 4
	// RetryAfter is long enough for the meter to have measured what was admitted.
	RetryAfter = 5 * time.Second

	// Rooms are admitted until a gauge is full. Guests may always add churnMargin to
	// what was admitted, for the drift of seats that come and go. They may go further by
	// their room's standing, so that a flood's guests, who press against their own
	// ceiling, never reach that of the rooms that were there before: up to earlyMargin
	// for having opened in an emptier cell, and up to seniorMargin for having opened
	// before the newest room. A flood's rooms are admitted over a few seconds, so the
	// first seniorAge earns nothing, and the next earns half of that margin.
	churnMargin  = 0.04
	earlyMargin  = 0.02
	seniorMargin = 0.10
	seniorAge    = 5 * time.Second
)

// AdmitRoom decides whether a room that has been given its nodes may open, and if so assumes that it has.
func (c *Controller) AdmitRoom(now clock.Time, t *cell.Room) *api.Error {
	g, fill := c.fullest(c.booked.plus(booked(t), 1))
	if fill > 1 && c.Enforced() {
		return atCapacity("the cell is at capacity (%s); %s", g.name, cmp.Or(g.shortage, "try again later, or add nodes"))
	}
	if c.Enforced() && c.config.NodeRooms == 0 && c.rushed(now, &t.Placement) {
		refusal := atCapacity("rooms are opening faster than the relays can connect their speakers; try again in a moment")
		refusal.RetryAfter = RushMemory
		return refusal
	}
	t.Placement.Booking.Fill = math.Round(100*min(fill, 1)) / 100
	c.cell.Assume(t)
	return nil
}

// fullest returns the gauge that p would fill most.
func (c *Controller) fullest(p price) (g gauge, fill float64) {
	for _, each := range c.gauges {
		if f := each.fill(p); f > fill {
			g, fill = each, f
		}
	}
	return g, fill
}

// A Mark is what was booked at some moment.
type Mark struct{ booked price }

// Mark returns what is booked now.
func (c *Controller) Mark() Mark { return Mark{c.booked} }

// Roomy reports whether what has been booked since before would fit however other
// control nodes race it: it is within a lane's share, and leaves as much for every lane.
func (c *Controller) Roomy(before Mark) bool {
	const share = 0.25 / ledger.Lanes
	return !slices.ContainsFunc(c.gauges, func(g gauge) bool {
		fill := g.fill(c.booked)
		return fill-g.fill(before.booked) > share || fill+share*ledger.Lanes > 1
	})
}

// AdmitGuest decides whether a room may go from its seats to next, and if so
// supposes that it has. It reports whether that takes capacity.
func (c *Controller) AdmitGuest(r ledger.Room, next room.Seats) (takes bool, _ *api.Error) {
	before := cell.NewRoom(r)
	r.Seats = next
	after := cell.NewRoom(r)
	if !c.Enforced() || c.config.NodeRooms > 0 || booked(after)[relayTime] <= booked(before)[relayTime] {
		return false, nil
	}
	c.cell.Assume(after)
	if lacking := c.overfilled(after); lacking != "" {
		c.cell.Assume(before)
		return false, atCapacity("room %s cannot take another speaker, because the cell is at capacity (%s); try again later", r.ID, lacking)
	}
	return true, nil
}

// overfilled names a resource that is past the ceiling for t's guests, if any is.
func (c *Controller) overfilled(t *cell.Room) string {
	booking := t.Placement.Booking
	age := float64(max(0, c.cell.Newest().Sub(booking.At)-seniorAge))
	ceiling := 1 + earlyMargin*(1-booking.Fill) + seniorMargin*age/(age+float64(seniorAge))
	for _, g := range c.gauges {
		// What was admitted stays admitted, however the meter has wavered since.
		if g.guestLimit > 0 && g.use(c.booked) > ceiling*max(g.guestLimit, (1+churnMargin)*g.use(c.vouched)) {
			return g.name
		}
	}
	// Wishes can fill one node while the cell has room.
	for _, wish := range []string{booking.Relay, booking.Mixer} {
		if m := c.cell.Node(wish); wish != "" && t.On(wish) && m.Fill(0) > ceiling+churnMargin {
			return wish
		}
	}
	return ""
}

// Capacity says how much more the cell will admit. It opens the cell.
func (c *Controller) Capacity() api.Capacity {
	c.cell.Open()
	defer c.cell.Close()
	rooms := c.booked[roomCount]
	sample, count := c.booked, float64(rooms)
	if rooms == 0 {
		sample, count = priceOf(&room.Placement{}, UsualSpeakers), 1
	}
	left := math.Inf(1)
	var resources []api.Resource
	for _, g := range c.gauges {
		// Of the sets of cores, which come last, only the fullest is shown.
		r := api.Resource{Name: g.name, Fill: g.shownFill(c.booked), Reserve: g.reserve}
		if g.fill(c.booked.plus(priceOf(&room.Placement{}, UsualSpeakers), 1)) > 1 {
			r.Shortage = g.shortage
		}
		if last := len(resources) - 1; last < 0 || resources[last].Name != r.Name {
			resources = append(resources, r)
		} else if r.Fill > resources[last].Fill {
			resources[last] = r
		}
		if spare := g.limit - g.use(c.booked); spare <= 0 {
			left = 0
		} else {
			left = min(left, spare*count/(g.use(sample)-g.base))
		}
	}
	if math.IsInf(left, 1) || !c.Enforced() {
		left = -1
	}
	return api.Capacity{Rooms: int(rooms), RoomsLeft: int(left), Resources: resources}
}

// Nodes describes every node, by role and then by name. It opens the cell.
func (c *Controller) Nodes() []api.Node {
	c.cell.Open()
	defer c.cell.Close()
	nodes := []api.Node{}
	for _, role := range cell.Roles {
		for _, m := range c.cell.Nodes(role) {
			n := api.Node{Name: m.Name, Role: string(role), Zone: m.Zone, State: string(m.State), URL: m.URL, Rooms: m.Rooms, Standbys: m.Standbys}
			if n.Fill = c.busy[m.Name] / (fullLoad * m.Cores()); m.CarriesRooms() {
				n.Fill = m.Fill(0)
			}
			n.Disk = c.describeDisk(m)
			nodes = append(nodes, n)
		}
	}
	return nodes
}
