package control

import (
	"encoding/json"
	"slices"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/room"
)

// The budgets count changes, but one may write 24 KB. A member of the ledger keeps each write in its log for up to 10,000 more,
// which in a quiet cell take a quarter of an hour. Its database grows to hold the busiest 10 s, and does not shrink while it runs.
// So each control node lets the bulky changes of all rooms write only a share of a member's disk.
const (
	// bulkyBytes is more than the JSON of any change that brings only names.
	bulkyBytes = 1 << 10
	// On a disk of 256 MB, these are 2 MB at once and 10 KB a second.
	bulkAtOnce    = 1.0 / 128
	bulkPerSecond = bulkAtOnce / 200
)

// checkBulk refuses a bulky change beyond this node's share, and leaves its key open.
func (u *update) checkBulk(c room.Change) *api.Error {
	if slices.Contains(seatOps, c.Op) {
		return nil
	}
	text, _ := json.Marshal(c) // It has no type that can fail.
	if len(text) < bulkyBytes {
		return nil
	}
	disk, now := float64(u.admission.LedgerDisk()), u.now.UTC()
	if disk == 0 {
		return nil
	}
	limit, burst := rate.Limit(disk*bulkPerSecond), int(disk*bulkAtOnce)
	if u.bulk == nil {
		u.bulk = rate.NewLimiter(limit, burst)
	}
	u.bulk.SetLimitAt(now, limit)
	u.bulk.SetBurstAt(now, burst)
	if u.bulk.AllowN(now, len(text)) {
		return nil
	}
	return refuse(api.RateLimited, "the cell has been asked for more large changes than its control nodes' disks allow; "+
		"ask again shortly, with the same key")
}
