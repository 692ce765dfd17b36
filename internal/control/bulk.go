package control

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// The budgets count changes, but one may write 24 KB. A member of the ledger keeps each write in its log for half a minute
// or more, and its database grows to hold the busiest 10 s.
// So each control node lets the bulky changes of all rooms write only a share of a member's disk.
const (
	// bulkyBytes is more than the JSON of any change that brings only names.
	bulkyBytes = 1 << 10
	// On a disk of 256 MB, these are 2 MB at once and 10 KB a second.
	bulkAtOnce = 1.0 / 128
	bulkRefill = 200 * time.Second
)

// A bulkPayer is one class of a room's callers.
type bulkPayer struct {
	room  room.ID
	class string
}

// A bulkBudget is a token bucket whose lower half is kept for those who are within their fair share. Those shares
// add up to half of its rate, so no payers can keep that half empty.
type bulkBudget struct {
	all    *rate.Limiter
	shares map[bulkPayer]*rate.Limiter
}

// resized returns a bucket of a size, with the tokens of l. It is full if l is nil.
func resized(l *rate.Limiter, now time.Time, size int) *rate.Limiter {
	limit := rate.Limit(float64(size) / bulkRefill.Seconds())
	if l == nil {
		return rate.NewLimiter(limit, size)
	}
	l.SetLimitAt(now, limit)
	l.SetBurstAt(now, size)
	return l
}

// take reports whether a budget of a size has some bytes for a payer.
func (b *bulkBudget) take(now time.Time, size int, payer bulkPayer, bytes int) bool {
	if b.all = resized(b.all, now, size); b.shares == nil {
		b.shares = map[bulkPayer]*rate.Limiter{}
	}
	payers := len(b.shares)
	if b.shares[payer] == nil {
		maps.DeleteFunc(b.shares, func(_ bulkPayer, l *rate.Limiter) bool { return l.TokensAt(now) >= float64(l.Burst()) })
		payers = len(b.shares) + 1
	}
	b.shares[payer] = resized(b.shares[payer], now, size/2/payers)
	fair := b.shares[payer].AllowN(now, bytes)
	return (fair || int(b.all.TokensAt(now))-bytes >= size/2) && b.all.AllowN(now, bytes)
}

// checkBulk refuses a bulky change beyond this node's budget, and leaves its key open.
func (u *update) checkBulk(c room.Change, class string) *api.Error {
	if slices.Contains(seatOps, c.Op) || c.Op == room.BanUser {
		return nil
	}
	c.Actor = c.Actor.Brief()  // No more of it is written.
	text, _ := json.Marshal(c) // It has no type that can fail.
	if len(text) < bulkyBytes {
		return nil
	}
	size := int(float64(u.admission.LedgerDisk()) * bulkAtOnce)
	if size == 0 || u.bulk.take(u.now.UTC(), size, bulkPayer{u.ID, class}, len(text)) {
		return nil
	}
	return refuse(api.RateLimited, "the cell has been asked for more large changes than its control nodes' disks allow; "+
		"ask again shortly, with the same key")
}
