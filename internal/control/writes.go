package control

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

// The budgets of answers.go count changes. But each change rewrites its room's whole record, which bans or unsaved messages can
// make 50 KB. A member's database grows to hold the busiest 10 s of writes, and all that the live rooms keep. This file bounds both
// by the size of the smallest member's disk. See journal/ledger-budget.md.
const (
	// Each of three control nodes may write a writesPerDisk-th of the disk at once, and as much again in each writeRefill.
	// On a disk of 256 MB that is 1 MB, and 175 KB a second.
	writesPerDisk = 256
	writeRefill   = 6 * time.Second
	// A change waits up to longestGathering for the budget, so that one write carries all that its room is asked meanwhile.
	// That ends before a client would ask another node as well.
	longestGathering = api.HedgeAfter * 3 / 4
	// While the disks are tight, the rooms share a keptPerDisk-th of one for what they keep, twice that for seatOps,
	// and half of it for messages and the audience.
	keptPerDisk = 32
)

// errGathers reaches no client. It leaves a request for a later round.
var errGathers = &api.Error{Code: "gathers"}

// A payer is one class of a room's callers.
type payer struct {
	room  room.ID
	class string
}

// A writeBudget is a token bucket of bytes. A write's size is known only once it has been decided, so the bucket may go into debt.
// Its lower half is kept for the payers who are within an even share. Those shares add up to half of its rate, so no payers
// can keep that half empty.
type writeBudget struct {
	size, credit float64 // The budget is off while its size is 0.
	at           clock.Time
	owed         map[payer]float64 // what each has taken from the lower half, and the shares have yet to refill
}

// refill brings the budget up to a time and a size.
func (b *writeBudget) refill(now clock.Time, size float64) {
	gained := size * max(0, now.Sub(b.at).Seconds()) / writeRefill.Seconds()
	if b.credit = min(size, b.credit+gained); b.size == 0 {
		b.credit = size
	}
	b.size, b.at = size, now
	share := gained / 2 / float64(len(b.owed))
	for p := range b.owed {
		b.owed[p] -= share
	}
	maps.DeleteFunc(b.owed, func(_ payer, bytes float64) bool { return bytes <= 0 })
}

func (b *writeBudget) allows(p payer) bool {
	return b.credit >= b.size/2 || b.credit > 0 && b.owed[p] < b.size/4/float64(1+len(b.owed))
}

// charge takes the bytes of one write, which some payers share evenly. A debt is never more than the bucket's size.
func (b *writeBudget) charge(bytes int, payers []payer) {
	if b.credit < b.size/2 {
		if b.owed == nil {
			b.owed = map[payer]float64{}
		}
		for _, p := range payers {
			b.owed[p] += float64(bytes) / float64(len(payers))
		}
	}
	b.credit = max(-b.size, b.credit-float64(bytes))
}

// ledgerSpace is what a round knows of the space for its writes.
type ledgerSpace struct {
	// keptShare is how many bytes a room may keep, or 0 while the disks are not tight.
	keptShare int
	// crowded says that the round has so many requests that any which waited would take the places of other rooms'.
	crowded bool
}

// measureSpace refills the budget for a round of some requests.
func (b *Batcher) measureSpace(now clock.Time, requests int) ledgerSpace {
	disk, nodes := b.admission.LedgerDisk(), len(b.cell.Available(ledger.Control))
	b.writes.refill(now, float64(disk/writesPerDisk)*3/float64(max(3, nodes)))
	space := ledgerSpace{crowded: requests > ledger.RoomsPerTxn/2}
	if b.admission.LedgerIsTight() {
		space.keptShare = max(1, int(disk/keptPerDisk)/max(1, len(b.cell.Rooms())))
	}
	return space
}

// checkSpace has a request wait, or refuses it and leaves its key open, if the ledger lacks the space for its answer.
// A withdrawal is never refused, and one that leads to next does not even wait if it takes someone off the air.
func (u *update) checkSpace(r *Request, class string, withdraws bool, next *room.Seats) *api.Error {
	share := u.space.keptShare
	if slices.Contains(seatOps, r.Change.Op) {
		share *= 2
	} else if side := budgets[class].side; side == ledger.Messages || side == ledger.Viewers {
		share = (share + 1) / 2 // They must never use up what runs the show.
	}
	if !withdraws && share > 0 && u.Tally.Bytes() > share {
		return refuse(api.RateLimited, "the control nodes' disks are filling, and room %s has used its share of them; "+
			"ask again later, with the same key, or go on in a new room", u.ID)
	}
	if u.writes.allows(payer{u.ID, class}) || withdraws && (next.Ended || next.Silences(&u.Seats)) {
		return nil
	}
	switch r.gatheredSince = cmp.Or(r.gatheredSince, u.now); {
	case !u.space.crowded && u.now.Sub(r.gatheredSince).Abs() < longestGathering:
		return errGathers
	case withdraws:
		return nil
	}
	return refuse(api.RateLimited, "the cell has been asked for more changes than its control nodes' disks allow; "+
		"ask again shortly, with the same key")
}
