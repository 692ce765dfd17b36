package ledger

import (
	"context"
	"fmt"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// The room clock is set afresh when a whole cell restarts, and nothing tells a correction of the wall clocks
// from time that has passed meanwhile. So the retention counts only time that a store has seen pass.
const uptimeKey = "uptime"

// maxIntervals bounds an [Uptime]. About one is added for each restart of all stores.
const maxIntervals = 64

// An Interval is a stretch of the room clock through which it did not step.
type Interval struct {
	From clock.Time `json:"from"`
	To   clock.Time `json:"to"`
}

// Uptime is the time that has surely passed in a cell.
type Uptime struct {
	// Intervals are in the order in which they passed, which need not be that of their dates.
	// A recording is dated no earlier than the interval in which it ended, or else than a later one.
	Intervals []Interval `json:"intervals"`
	// HeadsRev is a revision up to which that holds for every ended head.
	HeadsRev int64 `json:"heads_rev"`
}

// Add appends an interval. Beyond maxIntervals it joins the two that are closest, which can only make a [Uptime.Cutoff] earlier.
func (u *Uptime) Add(next Interval) {
	if all := u.Intervals; len(all) >= maxIntervals {
		gap := func(i int) time.Duration { return all[i].From.Sub(all[i-1].To).Abs() }
		closest := 1
		for i := 2; i < len(all); i++ {
			if gap(i) < gap(closest) {
				closest = i
			}
		}
		a, b := all[closest-1], all[closest]
		from := min(a.From, b.From-(a.To-a.From))
		u.Intervals = slices.Replace(all, closest-1, closest+1, Interval{from, from + (a.To - a.From) + (b.To - b.From)})
	}
	u.Intervals = append(u.Intervals, next)
}

// Total returns how much time has surely passed.
func (u *Uptime) Total() (total time.Duration) {
	for _, in := range u.Intervals {
		total += in.To.Sub(in.From)
	}
	return total
}

// Cutoff returns a date before which every recording has been ended for at least age. That is the
// least that the room clock has shown in so much of the latest uptime, or 0 if there has not been so much.
func (u *Uptime) Cutoff(age time.Duration) clock.Time {
	for i, in := range slices.Backward(u.Intervals) {
		if age -= in.To.Sub(in.From); age <= 0 {
			cutoff := in.From.Add(-age)
			for _, later := range u.Intervals[i+1:] {
				cutoff = min(cutoff, later.From)
			}
			return cutoff
		}
	}
	return 0
}

// ReadUptime returns the uptime, the revision at which it was written or 0 if it never was, and the ledger's revision.
func ReadUptime(ctx context.Context, kv KV) (u Uptime, rev, ledgerRev int64, err error) {
	res, err := kv.Do(ctx, Txn{Then: []Op{Get(uptimeKey)}})
	if err != nil {
		return Uptime{}, 0, 0, fmt.Errorf("read the cell's uptime: %w", err)
	}
	u, rev, err = decodeWithRev[Uptime](res.Ops[0].Entry())
	return u, rev, res.Rev, err
}

// WriteUptime replaces the uptime that was written at rev. If another has been since, the error is [ErrChanged].
func WriteUptime(ctx context.Context, kv KV, rev int64, u Uptime) error {
	res, err := kv.Do(ctx, Txn{If: []Compare{Unchanged(uptimeKey, rev)}, Then: []Op{PutJSON(uptimeKey, u)}})
	if err == nil && !res.OK {
		err = ErrChanged
	}
	if err != nil {
		return fmt.Errorf("record the cell's uptime: %w", err)
	}
	return nil
}
