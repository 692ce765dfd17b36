package control

import (
	"cmp"
	"time"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/heartbeat"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// staleRelayed is the age from which a room's position shows that heartbeats from one of its relays
// are missing. It is also how long an exit then waits for the next.
var staleRelayed = 3 * heartbeat.Interval(ledger.Relay)

const (
	// longestErasure is how old an exit's position may be for want of a relay's heartbeats. A failover takes less.
	longestErasure = 2 * time.Second
	// endPatience is how long an end waits for its room's nodes to be heard.
	endPatience = 40 * time.Second
)

// unheard reports whether the room's media may have gone far beyond its position. That is so while control hears
// none of its nodes, and while it hears one relay but has no recent word from the other, whose clock counts too.
func (u *update) unheard() bool {
	heard := func(post room.Post) bool { n := u.cell.Assignee(post); return n != nil && !n.Health.Overdue }
	relayed := func(post room.Post) clock.Time { return u.cell.Position(&room.Placement{Relay: post}).Relayed }
	p := &u.Placement
	if !heard(p.Relay) && !heard(p.Standby) {
		return !heard(p.Mixer)
	}
	return !p.Standby.Vacant() && relayed(p.Relay).Sub(relayed(p.Standby)).Abs() > longestErasure
}

// unplaceable refuses an exit whose position would erase all that the speaker has said since the room's nodes were last
// heard. For the room, this is an outage of control. But they may be dead for good, so an end is refused only for a while.
func (u *update) unplaceable(op room.Op) *api.Error {
	if !u.unheard() || op == room.End && u.now.Sub(u.cell.Position(&u.Placement).Relayed) > endPatience {
		return nil
	}
	return refuse(api.Unavailable, "control has not heard how far the nodes of room %s have got; ask again shortly, with the same key", u.ID)
}

// untellable refuses an exit that the room's mixer could not learn of, from the ledger or by way of the primary relay.
// It would go on composing parts that the exit refuses, and with those would go the speech of everybody else.
func (u *update) untellable(op room.Op) *api.Error {
	cutOff := func(post room.Post) bool {
		n := u.cell.Assignee(post)
		return n != nil && (n.Health.Overdue || n.Report.LedgerLost > ledger.MaxElection)
	}
	if p := &u.Placement; op == room.End || !cutOff(p.Mixer) || !cutOff(p.Relay) || u.reaches(p.Relay.Node) {
		return nil
	}
	return refuse(api.Unavailable, "the relay and the mixer of room %s are cut off from control; ask again shortly, with the same key", u.ID)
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
	if u.Seats.Ended && u.unheard() {
		// Only our own clock can say how far they have got. No kick or mute rests on that: each has its own position.
		at.Relayed = max(at.Relayed, u.now.Add(-heartbeat.Interval(ledger.Relay)))
	}
	u.Seats.PlaceExits(after, at)
	return true
}
