package record

import (
	"context"
	"time"
)

// lagPeriod is half of the 20 ms that make a run invalid, so no stall of that length falls between two samples.
const lagPeriod = 10 * time.Millisecond

// MeasureLag returns how late this process was woken while the run was judged, by asking to be woken on a fixed
// schedule. A stall counts once for every waking that it delayed. It returns when ctx or the judged time ends.
func MeasureLag(ctx context.Context, clock Clock) Histogram {
	var lag Histogram
	timer := time.NewTimer(0)
	defer timer.Stop()
	for due := max(0, clock.Now()); due < clock.Duration; due += lagPeriod {
		timer.Reset(due - clock.Now())
		select {
		case <-ctx.Done():
			return lag
		case <-timer.C:
			lag.Add(clock.Now() - due)
		}
	}
	return lag
}
