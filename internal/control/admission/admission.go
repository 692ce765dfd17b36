package admission

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

const (
	// UsualSpeakers is booked for a room that does not say how many it expects.
	UsualSpeakers = 4

	// A guest may use a part of the margin above the limit for rooms. That part rises with the room's seniority,
	// which is how long before the newest room it opened: from leastMargin, halfway to 1 at halfSeniority. So a
	// flood's guests stop early, and always leave space for the guests of the rooms that were there first.
	// It rises slowly at first, so that the rooms of one flood, which open within seconds, get about the same.
	leastMargin   = 0.13
	halfSeniority = 5 * time.Second
	// Seniority cannot tell a room from a flood that follows it at once, or from the start of a slow one. So it gives no more than
	// mostMargin. Any room may use the whole margin, as long as that leaves space for one more guest in each room that is older.
	mostMargin = 0.75
)

// AdmitRoom decides whether a room that has been given its nodes may open, and if so assumes that it has.
func (c *Controller) AdmitRoom(now clock.Time, r *cell.Room) *api.Error {
	if refusal := c.refuseLadder(r); refusal != nil {
		return refusal
	}
	if l, fill := fullest(c.limits(), c.usage().plus(c.surcharged(booked(r)), 1)); fill > 1 && c.Enforced() {
		return atCapacity("the cell is at capacity (%s): %s", l.name, l.shortage)
	}
	if role, why := c.brake(); why != "" && c.forecasts() {
		return atCapacity("the cell is at capacity (%s): %s", role, why)
	}
	if c.forecasts() && c.opensTooFast(now, &r.Placement) {
		refusal := atCapacity("rooms are opening faster than the relays can connect their speakers; try again in a moment")
		refusal.RetryAfter = ConnectTime
		return refusal
	}
	c.cell.Assume(r)
	return nil
}

// fullest returns the limit that u would fill most.
func fullest(limits []limit, u usage) (l *limit, fill float64) {
	for i := range limits {
		if f := limits[i].fill(u); f > fill {
			l, fill = &limits[i], f
		}
	}
	return l, fill
}

// AdmitGuest decides whether a room may go from its seats to next, and if so
// assumes that it has. It reports whether that takes capacity.
// A host is never refused, unless a hand-over alone would give the room another speaker.
func (c *Controller) AdmitGuest(r ledger.Room, next room.Seats) (takes bool, _ *api.Error) {
	before, lacksSeat := cell.NewRoom(r), r.Seats.Identities.HostLacksSeat
	r.Seats = next
	after := cell.NewRoom(r)
	if !c.forecasts() || after.Booked <= before.Booked {
		return false, nil
	}
	c.cell.Assume(after)
	if host := next.HostNow(); after.Seats(host) && !before.Seats(host) && !lacksSeat {
		return true, nil
	}
	if resource := c.lacking(after); resource != "" {
		c.cell.Assume(before)
		return false, atCapacity("room %s cannot take another speaker, because the cell is at capacity (%s); try again later", r.ID, resource)
	}
	return true, nil
}

// lacking names a resource that is too full for r's guests, if any is.
func (c *Controller) lacking(r *cell.Room) string {
	seniority := float64(c.cell.Newest().Sub(r.Placement.Booking.At)) / float64(halfSeniority)
	margin, now := min(mostMargin, 1-(1-leastMargin)/(1+seniority*seniority)), c.usage()
	if resource := c.overfilled(r, now, margin); resource != "" && c.overfilled(r, now.plus(c.nextGuests(r), 1), 1) != "" {
		return resource
	}
	// Rooms that asked for one node can fill it while the cell has space.
	for _, asked := range []string{r.Placement.Booking.Relay, r.Placement.Booking.Mixer} {
		if n := c.cell.Node(asked); n != nil && r.On(asked) && n.Fill(0) > 1+margin*(n.MaxFill-1) {
			return asked
		}
	}
	return ""
}

// nextGuests returns the price of one more guest in each room that opened before r.
func (c *Controller) nextGuests(r *cell.Room) (u usage) {
	for _, other := range c.cell.Rooms() {
		older := other.ID != r.ID && other.Placement.Booking.At <= r.Placement.Booking.At
		if older && !other.Ended && other.Booked < room.MaxSeats {
			u = u.plus(price(&other.Placement, other.Booked+1), 1).plus(booked(other), -1)
		}
	}
	return c.surcharged(u)
}

// overfilled names a resource of r's of which a usage takes more than that part of the margin allows, if there is one.
func (c *Controller) overfilled(r *cell.Room, now usage, margin float64) string {
	for _, g := range c.guestLimits {
		if g.exceeded(now, margin) {
			return g.name
		}
	}
	for _, l := range c.engineLimit() {
		if band := cpuBand[ledger.Mixer]; booked(r)[realCPU] > 0 && l.fill(now) > band.at(margin)/band.rooms {
			return l.name
		}
	}
	return ""
}

// A Snapshot is what was booked at some moment.
type Snapshot struct {
	booked usage
	fills  map[*cell.Node]float64 // of the relays and the mixers
}

// Snapshot returns what is booked now.
func (c *Controller) Snapshot() Snapshot {
	s := Snapshot{c.booked, map[*cell.Node]float64{}}
	for _, n := range slices.Concat(c.cell.Nodes(ledger.Relay), c.cell.Nodes(ledger.Mixer)) {
		s.fills[n] = n.Fill(0)
	}
	return s
}

const (
	// concurrentShare is the share of a limit that all the lanes together may book without seeing each other's admissions.
	concurrentShare = 0.25
	// namedShare is the same for a node that rooms ask for. It is smaller, since such a node is often filled to the top.
	namedShare = 0.08
)

// Contended reports whether a room's admission must see all others, even in a roomy cell. Control nodes then race for each
// write, and one may lose many times running. That is so if admissions in other lanes could overfill a node that the room named.
// A site reserves nothing, and may be overfilled a little, except where that would break the operator's cap.
func (c *Controller) Contended(before Snapshot, p *room.Placement) bool {
	for _, name := range []string{p.Booking.Relay, p.Booking.Mixer} {
		if n := c.cell.Node(name); n != nil && !fitsEveryLane(before.fills[n], n.Fill(0), namedShare) {
			return true
		}
	}
	relay := c.cell.Node(p.Relay.Node)
	nearCap := c.config.NodeRooms > 0 && relay != nil && relay.Fill(0) > 1-concurrentShare
	return p.Booking.Site != "" && nearCap
}

// Roomy reports whether what has been booked since before fits the cell whatever other control nodes admit meanwhile.
func (c *Controller) Roomy(before Snapshot) bool {
	now := c.usage()
	return !slices.ContainsFunc(c.limits(), func(l limit) bool {
		added := l.fill(c.booked) - l.fill(before.booked)
		return !fitsEveryLane(l.fill(now)-added, l.fill(now), concurrentShare)
	})
}

// fitsEveryLane reports whether a rise in a fill is within one lane's part of a share, and leaves the whole share free.
func fitsEveryLane(from, to, share float64) bool {
	return to-from <= share/ledger.Lanes && to+share <= 1
}
