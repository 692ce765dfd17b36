package admission

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

const (
	// UsualSpeakers is booked for a room that does not say how many it expects.
	UsualSpeakers = 4
	// RetryAfter is how long a client that was refused for lack of capacity should wait.
	RetryAfter = 5 * time.Second

	// Rooms are admitted up to a fill of 1, and guests up to a ceiling that rises with their room's seniority,
	// which is how long before the newest room it opened. A flood's guests stop at their own ceiling, so there
	// is always space left for the guests of the rooms that were there first. The ceiling starts at 1 plus
	// guestMargin and approaches seniorMargin more, half of which a room has at halfSeniority. It rises
	// slowly at first, so that the rooms of one flood, which open within a few seconds, have about the same.
	guestMargin   = 0.02
	seniorMargin  = 0.12
	halfSeniority = 5 * time.Second
)

// AdmitRoom decides whether a room that has been given its nodes may open, and if so assumes that it has.
func (c *Controller) AdmitRoom(now clock.Time, r *cell.Room) *api.Error {
	if l, fill := fullest(c.limits(), c.usage().plus(booked(r), 1)); fill > 1 && c.Enforced() {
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
func (c *Controller) AdmitGuest(r ledger.Room, next room.Seats) (takes bool, _ *api.Error) {
	before := cell.NewRoom(r)
	r.Seats = next
	after := cell.NewRoom(r)
	if !c.forecasts() || after.Booked <= before.Booked {
		return false, nil
	}
	c.cell.Assume(after)
	if lacking := c.aboveCeiling(after); lacking != "" {
		c.cell.Assume(before)
		return false, atCapacity("room %s cannot take another speaker, because the cell is at capacity (%s); try again later", r.ID, lacking)
	}
	return true, nil
}

// aboveCeiling names a resource that is above the ceiling for r's guests, if any is.
func (c *Controller) aboveCeiling(r *cell.Room) string {
	booking := r.Placement.Booking
	seniority := float64(c.cell.Newest().Sub(booking.At)) / float64(halfSeniority)
	ceiling := 1 + guestMargin + seniorMargin*seniority*seniority/(1+seniority*seniority)
	if l, fill := fullest(c.guestLimits, c.usage()); fill > ceiling {
		return l.name
	}
	// Rooms that asked for one node can fill it while the cell has space.
	for _, asked := range []string{booking.Relay, booking.Mixer} {
		if asked != "" && r.On(asked) && c.cell.Node(asked).Fill(0) > ceiling {
			return asked
		}
	}
	return ""
}

// A Mark is what was booked at some moment.
type Mark struct{ booked usage }

// Mark returns what is booked now.
func (c *Controller) Mark() Mark { return Mark{c.booked} }

// Roomy reports whether what has been booked since before fits whatever other control nodes admit
// meanwhile. It does if it is within one lane's share of every limit, and leaves as much for all the lanes.
func (c *Controller) Roomy(before Mark) bool {
	const share = 0.25 / ledger.Lanes
	now := c.usage()
	return !slices.ContainsFunc(c.limits(), func(l limit) bool {
		return l.fill(c.booked)-l.fill(before.booked) > share || l.fill(now)+share*ledger.Lanes > 1
	})
}
