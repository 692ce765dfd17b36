package mixer

import (
	"time"

	"kiteline.dev/kiteline/internal/clock"
)

const (
	// progressStep is how much of a room's media lies between two reports to its relays.
	progressStep = time.Second
	// copyTime is by when a part that has been cut is committed or on a second mixer, as long as the spool has a holder.
	copyTime = 1500 * time.Millisecond
)

// progress is what a room's relays are told: its next part needs the packets since one time, and they must keep those from safe on.
type progress struct{ since, safe clock.Time }

// A copyMark follows how far a room's parts are on two mixers, so that the relays need not keep an outage of the stores too.
type copyMark struct {
	copied clock.Time
	// At the time at, the room had been cut up to cut.
	at, cut clock.Time
}

// advance takes how far the room has been cut, and whether another mixer holds our spool. It returns how far it is copied.
func (c *copyMark) advance(now, cut clock.Time, held bool) clock.Time {
	if !held {
		*c = copyMark{}
	} else if now.Sub(c.at).Abs() >= copyTime {
		*c = copyMark{copied: c.cut, at: now, cut: cut}
	}
	c.copied, c.cut = min(c.copied, cut), min(c.cut, cut) // Refused parts are cut again.
	return c.copied
}
