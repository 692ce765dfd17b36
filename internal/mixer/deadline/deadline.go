// Package deadline holds the one order in which a mixer works for its rooms, both when it cuts parts and when it packs them.
//
// A part's deadline is the time at which the room's viewers run dry, which is to say that their players have nothing left to play.
// The earliest deadline goes first. That meets every deadline if any order can.
//
// A late room's viewers have run dry already, or may be held for a failover. If such rooms kept their old deadlines, they would
// make all other rooms late too. So each of their parts gets a new deadline, which is counted from the room's last turn. Rooms
// that are on time then go first, late rooms take turns, and no late room waits for ever.
//
// A room that is only a little late may still be saved from a stall, or from a longer one. See [Rank].
package deadline

import (
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	// Reserve is how long a part may wait after it is due, before a player stalls.
	Reserve = 1200 * time.Millisecond
	// Tolerance is how long a part may wait after it is due, and still count as on time.
	Tolerance = Reserve / 4
	// Loan is for how long the rooms that are on time may be kept waiting for a few late ones.
	Loan = Reserve / 3
)

// Of returns the deadline of a part that is due at a time, in a room that is on time.
func Of(due clock.Time) clock.Time { return due.Add(Reserve) }

// Late returns the deadline of a late room's part. The room had its last turn at served, and the part has waited for nothing
// but its turn since ready.
//
// A room that has had no turn for a while goes before the late rooms that have just had one. Its head start is limited,
// so that a thousand rooms whose relay has been silent do not all go before the rooms that are on time.
func Late(served, ready clock.Time) clock.Time {
	return min(max(served, ready.Add(-Reserve/2)), ready).Add(2 * Reserve)
}

// Rank returns the time that stands for a late room's deadline when a cutter chooses a part now. A room that is behind by
// at most two reserves goes before the rooms that are on time, unless those have waited for a loan, which may be 0.
// All such rooms have one rank for their first parts and one for the further ones.
// The caller breaks ties by when the parts were due, which is their true order.
func Rank(deadline, due, now clock.Time, loan time.Duration, first bool) clock.Time {
	if now.Sub(due) > 2*Reserve {
		return deadline
	}
	rank := Of(max(due, now.Add(-loan))) + 1
	if !first {
		rank++
	}
	return min(deadline, rank)
}

// Renew returns a part's deadline if that had not passed when the part became ready, and otherwise that of a late room.
func Renew(deadline, served, ready clock.Time) clock.Time {
	if deadline < ready {
		return Late(served, ready)
	}
	return deadline
}
