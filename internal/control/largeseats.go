package control

import (
	"cmp"
	"time"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/wire/api"
)

// Each change rewrites its room's seats, which a thousand bans or invitations make 50 KB. That is no reason to refuse one. Instead such
// rooms share a token bucket of bytes, and while it is empty their requests gather, so that one write carries many.
const (
	// largeSeatsEntries is how many bans and invitations make about 5 KB.
	largeSeatsEntries = 100
	// The bucket is half of [bulkAtOnce], and fills in largeSeatsRefill. On a disk of 256 MB that is 128 KB a second.
	largeSeatsRefill = 8 * time.Second
	// longestGathering ends before a client would ask another node as well.
	longestGathering = api.HedgeAfter * 3 / 4
)

// gathers reports whether the room's requests, of which first is the oldest, should wait for a later round. No revocation does.
// Nor does any in a round that has many requests, since those that wait take the places of other rooms'.
func (u *update) gathers(first *Request, inRound int) bool {
	if !u.Reseated || len(u.Seats.Invited)+len(u.Seats.Identities.Bans) < largeSeatsEntries {
		return false
	}
	size, now := int(float64(u.admission.LedgerDisk())*bulkAtOnce/2), u.now.UTC()
	if size == 0 || u.Revocations || inRound > ledger.RoomsPerTxn/2 {
		return false
	}
	u.largeSeats = resized(u.largeSeats, now, size)
	u.largeSeats.SetLimitAt(now, rate.Limit(float64(size)/largeSeatsRefill.Seconds()))
	if u.largeSeats.AllowN(now, u.Size()) {
		return false
	}
	first.gatheredSince = cmp.Or(first.gatheredSince, u.now)
	return u.now.Sub(first.gatheredSince).Abs() < longestGathering
}
