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
// are missing. It is also how long a revocation then waits for the next.
var staleRelayed = 3 * heartbeat.Interval(ledger.Relay)

const (
	// longestErasure is how old a revocation's position may be for want of a relay's heartbeats. A failover takes less.
	longestErasure = 2 * time.Second
	// endPatience is how long an end waits for its room's nodes to be heard.
	endPatience = 40 * time.Second
)

// outdated reports whether a room's media may have gone far beyond a position. It goes by the position's age,
// and not by who is overdue: a control node that hears nobody finds nobody overdue.
func outdated(at room.Position, now clock.Time) bool { return now.Sub(at.Relayed) > longestErasure }

// unplaceable refuses a revocation whose position would erase all that the speaker has said since the room's relays were last
// heard. For the room, this is an outage of control. But they may be dead for good, so an end is
// refused only for a while, and only if the mixer is missing too.
func (u *update) unplaceable(op room.Op) *api.Error {
	at, mixer := u.cell.Position(&u.Placement), u.cell.Assignee(u.Placement.Mixer)
	mixerHeard := mixer != nil && !mixer.Health.Overdue
	if !outdated(at, u.now) || op == room.End && (mixerHeard || u.now.Sub(at.Relayed) > endPatience) {
		return nil
	}
	return refuse(api.Unavailable, "control has not heard how far the relays of room %s have got; ask again shortly, with the same key", u.ID)
}

// untellable refuses a revocation that the room's mixer could not learn of, from the ledger or by way of the primary relay.
// It would go on composing parts that the revocation refuses, and with those would go the speech of everybody else.
func (u *update) untellable(op room.Op) *api.Error {
	cutOff := func(assignment room.Assignment) bool {
		n := u.cell.Assignee(assignment)
		return n != nil && (n.Health.Overdue || n.Report.LedgerLost > ledger.MaxElection)
	}
	if p := &u.Placement; op == room.End || !cutOff(p.Mixer) || !cutOff(p.Relay) || u.reaches(p.Relay.Node) {
		return nil
	}
	return refuse(api.Unavailable, "the relay and the mixer of room %s are cut off from control; ask again shortly, with the same key", u.ID)
}

// awaitsPosition reports whether the room's requests, of which first is the oldest, should wait for a newer position:
// a node that wakes from a pause or a cut finds its clients' requests before it has heard the relays again.
func (u *update) awaitsPosition(first *Request) bool {
	if at := u.cell.Position(&u.Placement); at.Relayed == 0 || u.now.Sub(at.Relayed) <= staleRelayed {
		return false
	}
	first.heldSince = cmp.Or(first.heldSince, u.now)
	return u.now.Sub(first.heldSince).Abs() < staleRelayed
}

// placeRevocations gives the revocations after a version the room's position, up to which the feed keeps their speakers,
// and a cutoff for their tracks.
func placeRevocations(seats *room.Seats, after uint64, p *room.Placement, at room.Position, now clock.Time) {
	if seats.Ended && outdated(at, now) {
		// Only our own clock can say how far they have got. No kick or mute rests on that: each has its own position.
		at.Relayed = now.Add(-heartbeat.Interval(ledger.Relay))
	}
	seats.PlaceRevocations(after, at)
	var sources []uint64
	for _, assignment := range p.Relays() {
		sources = append(sources, p.SourceOf(assignment.Node, assignment.Run))
	}
	cutoff := room.Cutoff{At: now.Add(room.NoticeTime), Sources: [2]uint64(sources)}
	copy(cutoff.Leaves[:], sources[2:])
	seats.SetCutoff(after, cutoff)
}
