package control

import (
	"cmp"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

// staleRelayed is the age from which a room's position shows that heartbeats from one of its relays
// are missing. It is also how long a revocation then waits for the next.
var staleRelayed = 3 * heartbeat.Interval(ledger.Relay)

// longestErasure is how old a revocation's position may be for want of a relay's heartbeats. A failover takes less.
const longestErasure = 2 * time.Second

// outdated reports whether a room's media may have gone far beyond a position. It goes by the position's age,
// and not by who is overdue: a control node that hears nobody finds nobody overdue.
func outdated(at room.Position, now clock.Time) bool { return now.Sub(at.Relayed) > longestErasure }

// changeTime returns the time by which to date a room's changes, given this node's room clock and [health.Monitor.RelayTime].
// A clock that is ahead of the relays' would put a revocation in the future, and the feed could keep its speaker until then.
// A lead of up to one heartbeat's interval is within the margin that every position has.
func changeTime(now, relayTime clock.Time) clock.Time {
	if relayTime != 0 && now.Sub(relayTime) > heartbeat.Interval(ledger.Relay) {
		return relayTime
	}
	return now
}

// changeTime is for the update's room.
func (u *update) changeTime() clock.Time { return changeTime(u.now, u.RelayTime(&u.Placement)) }

// awaitsPosition reports whether the room's requests, of which first is the oldest, should wait for a newer position:
// a node that wakes from a pause or a cut finds its clients' requests before it has heard the relays again.
func (u *update) awaitsPosition(first *Request) bool {
	if at := u.cell.Position(&u.Placement); at.Relayed == 0 || u.changeTime().Sub(at.Relayed) <= staleRelayed {
		return false
	}
	first.heldSince = cmp.Or(first.heldSince, u.now)
	return u.now.Sub(first.heldSince).Abs() < staleRelayed
}

// placeRevocations gives the revocations after a version the room's position, up to which the feed keeps their speakers,
// and a cutoff for their tracks.
//
// No revocation is refused for want of a position. An outdated one would erase all that was said since the relays were last heard,
// so this node's clock stands in for theirs. The acknowledgement then allows for the error of that: see [notice.beforeCutoff].
func placeRevocations(seats *room.Seats, after uint64, p *room.Placement, at room.Position, now clock.Time) {
	estimated := outdated(at, now)
	if estimated {
		at.Relayed = now.Add(-heartbeat.Interval(ledger.Relay))
	}
	seats.PlaceRevocations(after, at)
	var sources []uint64
	for _, assignment := range p.Relays() {
		sources = append(sources, p.SourceOf(assignment.Node, assignment.Run))
	}
	sources[1] = cmp.Or(sources[1], justDismissed(p, at.Relayed)) // A failover leaves the standby's place vacant.
	cutoff := room.Cutoff{At: now.Add(room.NoticeTime), Sources: [2]uint64(sources), Estimated: estimated}
	copy(cutoff.Leaves[:], sources[2:])
	seats.SetCutoff(after, cutoff)
}

// justDismissed returns the source of a former primary that may have taken packets too close to a position for that to cover them, or 0.
func justDismissed(p *room.Placement, relayed clock.Time) uint64 {
	for _, s := range p.Sources {
		if formerPrimary := s.Led && s.Site == "" && s.To != 0; formerPrimary && relayed.Sub(s.To).Abs() < room.NoticeTime {
			return s.ID
		}
	}
	return 0
}
