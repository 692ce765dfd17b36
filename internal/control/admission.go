package control

import (
	"cmp"
	"math"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

const (
	// usualSpeakers is booked for a room that does not say what it expects.
	usualSpeakers = 4
	// retryAfter is long enough for the meter to have measured what was admitted.
	retryAfter = 5 * time.Second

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

// terms fills in what a request for a room leaves open.
func terms(ask api.NewRoom) room.Placement {
	return room.Placement{
		Profile: cmp.Or(ask.Profile, feed.Standard), Engine: cmp.Or(ask.Engine, room.Synthetic),
		Booking: room.Booking{Speakers: cmp.Or(ask.Speakers, usualSpeakers), Relay: ask.Relay, Mixer: ask.Mixer},
	}
}

// admitRoom places a new room, and supposes it open.
func (c *Cell) admitRoom(now clock.Time, id room.ID, ask api.NewRoom) (room.Placement, *api.Error) {
	if refusal := cmp.Or(c.known(ledger.Relay, ask.Relay), c.known(ledger.Mixer, ask.Mixer)); refusal != nil {
		return room.Placement{}, refusal
	}
	p := terms(ask)
	p.Version, p.Since, p.Booking.At = 1, now, now
	t := newTenant(ledger.Room{ID: id, Placement: p})
	switch role := c.house(t); {
	case role == ledger.Mixer && p.Engine == room.Real:
		return p, refuse(api.AtCapacity, "no mixer that is up has the real engine; a mixer's log says what it lacks")
	case role != "":
		return p, refuse(api.AtCapacity, "no %s is up; start one", role)
	}
	g, fill := c.fullest(c.booked.plus(t.booked, 1))
	if fill > 1 && c.config.admits() {
		return p, refuse(api.AtCapacity, "the cell is at capacity (%s); %s", g.name, cmp.Or(g.shortage, "try again later, or add nodes"))
	}
	if c.config.admits() && c.config.NodeRooms == 0 && c.rushed(now, &t.placement) {
		refusal := refuse(api.AtCapacity, "rooms are opening faster than the relays can connect their speakers; try again in a moment")
		refusal.RetryAfter = rushMemory
		return p, refusal
	}
	t.placement.Booking.Fill = math.Round(100*min(fill, 1)) / 100
	c.suppose(t)
	return t.placement, nil
}

// known refuses a wish for a node that the cell has never had.
func (c *Cell) known(role ledger.Role, wish string) *api.Error {
	if m := c.members[wish]; wish != "" && (m == nil || m.Role != role) {
		return refuse(api.BadRequest, "there is no %s called %q; GET /v1/nodes lists them", role, wish)
	}
	return nil
}

// fullest returns the gauge that p would fill most.
func (c *Cell) fullest(p price) (g gauge, fill float64) {
	for _, each := range c.gauges {
		if f := each.fill(p); f > fill {
			g, fill = each, f
		}
	}
	return g, fill
}

// roomy reports whether what has been booked since before would fit however other
// desks race it: it is within a lane's share, and leaves as much for every lane.
func (c *Cell) roomy(before price) bool {
	const share = 0.25 / ledger.Lanes
	return !slices.ContainsFunc(c.gauges, func(g gauge) bool {
		fill := g.fill(c.booked)
		return fill-g.fill(before) > share || fill+share*ledger.Lanes > 1
	})
}

// admitGuest decides whether a room may go from its seats to next, and if so
// supposes that it has. It reports whether that takes capacity.
func (c *Cell) admitGuest(r ledger.Room, next room.Seats) (takes bool, _ *api.Error) {
	before := newTenant(r)
	r.Seats = next
	after := newTenant(r)
	if !c.config.admits() || c.config.NodeRooms > 0 || after.booked[relayTime] <= before.booked[relayTime] {
		return false, nil
	}
	c.suppose(after)
	if lacking := c.overfilled(after); lacking != "" {
		c.suppose(before)
		return false, refuse(api.AtCapacity, "room %s cannot take another speaker, because the cell is at capacity (%s); try again later", r.ID, lacking)
	}
	return true, nil
}

// overfilled names a resource that is past the ceiling for t's guests, if any is.
func (c *Cell) overfilled(t *tenant) string {
	booking := t.placement.Booking
	age := float64(max(0, c.newest.Sub(booking.At)-seniorAge))
	ceiling := 1 + earlyMargin*(1-booking.Fill) + seniorMargin*age/(age+float64(seniorAge))
	for _, g := range c.gauges {
		// What was admitted stays admitted, however the meter has wavered since.
		if g.guestLimit > 0 && g.use(c.booked) > ceiling*max(g.guestLimit, (1+churnMargin)*g.use(c.vouched)) {
			return g.name
		}
	}
	// Wishes can fill one node while the cell has room.
	for _, wish := range []string{booking.Relay, booking.Mixer} {
		if m := c.members[wish]; wish != "" && t.on(wish) && m.fill(0) > ceiling+churnMargin {
			return wish
		}
	}
	return ""
}

// Capacity says how much more the cell will admit.
func (c *Cell) Capacity() api.Capacity {
	c.open()
	defer c.close()
	rooms := c.booked[roomCount]
	sample, count := c.booked, float64(rooms)
	if rooms == 0 {
		sample, count = priceOf(&room.Placement{}, usualSpeakers), 1
	}
	left := math.Inf(1)
	var resources []api.Resource
	for _, g := range c.gauges {
		// Of the sets of cores, which come last, only the fullest is shown.
		r := api.Resource{Name: g.name, Fill: g.shownFill(c.booked), Reserve: g.reserve}
		if g.fill(c.booked.plus(priceOf(&room.Placement{}, usualSpeakers), 1)) > 1 {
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
	if math.IsInf(left, 1) || !c.config.admits() {
		left = -1
	}
	return api.Capacity{Rooms: int(rooms), RoomsLeft: int(left), Resources: resources}
}

// Nodes describes every node, by role and then by name.
func (c *Cell) Nodes() []api.Node {
	c.open()
	defer c.close()
	nodes := []api.Node{}
	for _, role := range roles {
		for _, m := range c.roster[role] {
			n := api.Node{Name: m.Name, Role: string(role), Zone: m.Zone, State: string(m.State), URL: m.URL, Rooms: m.rooms, Standbys: m.standbys}
			if n.Fill = m.busy / (fullLoad * m.cores()); m.carries() {
				n.Fill = m.fill(0)
			}
			n.Disk = c.describeDisk(m)
			nodes = append(nodes, n)
		}
	}
	return nodes
}
