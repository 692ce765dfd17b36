package record

import (
	"context"
	"sync/atomic"
	"time"
)

// MaxLag is how late the lab may be at p99 in a valid run.
const MaxLag = 20 * time.Millisecond

// lagPeriod lets no stall of MaxLag fall between two samples.
const lagPeriod = MaxLag / 2

// A RampLag counts the frames that were sent in the ramp, and those of them that were later than MaxLag.
type RampLag struct{ Sent, Late atomic.Int64 }

func (r *RampLag) add(lag time.Duration) {
	if r.Sent.Add(1); lag > MaxLag {
		r.Late.Add(1)
	}
}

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
