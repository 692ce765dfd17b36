package control

import (
	"cmp"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/heartbeat"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// staleRelayed is the age from which a room's position shows that heartbeats from one of its relays
// are missing. It is also how long an exit then waits for the next.
var staleRelayed = 3 * heartbeat.Interval(ledger.Relay)

// unplaceable refuses an exit while none of the room's nodes is heard, for as long as a backlog lasts. If they are only cut off from control,
// they would not obey it, and its position would erase all that the speaker has said since. For the room, this is an outage of control.
func (u *update) unplaceable() *api.Error {
	var relayed clock.Time
	for _, post := range []room.Post{u.Placement.Relay, u.Placement.Standby, u.Placement.Mixer} {
		if n := u.cell.Assignee(post); n != nil && !n.Health.Overdue {
			return nil
		} else if n != nil {
			relayed = max(relayed, n.Report.Relayed)
		}
	}
	if u.now.Sub(relayed) > feed.MaxBacklog {
		return nil
	}
	return refuse(api.Unavailable, "control hears neither the relays nor the mixer of room %s; ask again shortly, with the same key", u.ID)
}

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
