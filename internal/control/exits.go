package control

import (
	"cmp"

	"kiteline.dev/kiteline/internal/heartbeat"
	"kiteline.dev/kiteline/internal/ledger"
)

// staleRelayed is the age from which a room's position shows that heartbeats from one of its relays
// are missing. It is also how long an exit then waits for the next.
var staleRelayed = 3 * heartbeat.Interval(ledger.Relay)

// placeExits gives the exits after a version the room's position, up to which the feed keeps their speakers.
// It reports false if the room's requests, of which first is the oldest, should wait for a newer position:
// a node that wakes from a pause or a cut finds its clients' requests before it has heard the relays again.
func (u *update) placeExits(after uint64, first *Request) bool {
	at := u.cell.Position(&u.Placement)
	if at.Relayed != 0 && u.now.Sub(at.Relayed) > staleRelayed {
		if first.heldSince = cmp.Or(first.heldSince, u.now); u.now.Sub(first.heldSince).Abs() < staleRelayed {
			return false
		}
	}
	u.Seats.PlaceExits(after, at)
	return true
}
