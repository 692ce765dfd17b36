package admission

import (
	"math"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

const (
	// handshake is a relay's CPU time for one connection, from the offer to the keys.
	handshake = 1700 * time.Microsecond
	// RushMemory is about how long a new room's speakers take to connect.
	RushMemory = time.Second
	// longestRush is how much of the relays' spare time the handshakes of new rooms
	// may queue up for. A join takes a second without it, and must show within two.
	longestRush = 400 * time.Millisecond
)

// A rush is the relays' work of connecting the rooms that have just opened. Each
// room's share fades with its age, so the sum follows from the ledger alone, and
// is the same at every batcher.
type rush struct {
	at   clock.Time
	work float64 // In core-seconds, as of at.
}

func fade(age time.Duration) float64 { return math.Exp(-float64(age.Abs()) / float64(RushMemory)) }

func handshakes(p *room.Placement) float64 {
	if p.Standby.Vacant() {
		return handshake.Seconds() * float64(p.Booking.Speakers)
	}
	return 2 * handshake.Seconds() * float64(p.Booking.Speakers)
}

// count adds a room's share, or with a sign of -1 takes it out again.
func (r *rush) count(p *room.Placement, sign int) {
	if opened := p.Booking.At; opened > r.at {
		r.at, r.work = opened, r.work*fade(opened.Sub(r.at))
	}
	r.work += float64(sign) * handshakes(p) * fade(r.at.Sub(p.Booking.At))
}

// rushed reports whether one more room's speakers would have to wait too long to
// be connected, even if the cell could carry them afterwards.
func (c *Controller) rushed(now clock.Time, p *room.Placement) bool {
	cores, _, _ := survivors(c.cell.Available(ledger.Relay))
	spare := cores - c.coresPer(ledger.Relay)*float64(c.booked[relayTime])
	return c.rush.work*fade(now.Sub(c.rush.at))+handshakes(p) > spare*longestRush.Seconds()
}
