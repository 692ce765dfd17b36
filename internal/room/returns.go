package room

import "kiteline.dev/kiteline/internal/sys/clock"

// A relay that misses both a mute and its unmute goes on with the stream from before, so only
// clocks can say which of its packets are from after the return. See journal/bugs/a-relay-missed-a-return.md.

// MaxClockError is more than two nodes' room clocks can be apart.
const MaxClockError = 2 * clock.MaxOffset

// surelyAfter reports whether a time on a relay's clock is later than one on a control node's. Either is 0 if unknown.
func surelyAfter(relayTime, controlTime clock.Time) bool {
	return controlTime != 0 && relayTime >= controlTime.Add(MaxClockError)
}

// BeganBy reports whether the interval that x ends had surely begun by a time on a relay's clock.
func (x *Revocation) BeganBy(t clock.Time) bool { return surelyAfter(t, x.OnAirAt) }

// noteFirstSince brings FirstSince up to date after one change.
func (s *Seats) noteFirstSince(earlier *Seats) {
	for i := range s.Seat {
		switch was, is := &earlier.Seat[i], &s.Seat[i]; {
		case is.Speaker != was.Speaker:
			s.FirstSince[i] = 0
		case is.Since != was.Since && s.FirstSince[i] == 0:
			s.FirstSince[i] = was.Since
		}
	}
}
