package align

import (
	"time"

	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A frame that has crossed a long path may arrive after the part of its capture was cut. So it is mixed
// later than the middle of its bounds, by as little as lets a steady path meet every deadline.
const (
	// farLead is how long before its quickest arrival such a frame is mixed. It leaves 100 ms of the deadline for jitter.
	farLead = 240 * time.Millisecond
	// farLag is how long after the middle of its bounds it may be mixed. The rest of maxShift is for a way up that is the longer one.
	farLag = 250 * time.Millisecond
)

// A fit says how closely the feed can follow the places of one kind of frame.
type fit struct {
	tolerance time.Duration // see [capture.Estimator.Place]
	slack     time.Duration // how far from its place a frame may be mixed
	// reach is how long before its latest capture time a frame may be placed. It keeps out
	// of a part all that was captured over maxDoubt after its end, on which revocations rely.
	reach time.Duration
}

var audioFit = fit{tolerance: maxDoubt - audioSlack, slack: audioSlack, reach: maxDoubt - audioSlack}

// videoFit allows for a part's last frame, which is an interval before its end.
func (g *grid) videoFit() fit {
	return fit{tolerance: maxDoubt, slack: g.window, reach: maxDoubt + g.interval - g.window}
}

// place is [capture.Estimator.Place], with the Capture of a frame from a long path moved to where it is mixed.
func (f fit) place(e *capture.Estimator, own, hindsight capture.Bounds) capture.Bounds {
	placed := e.Place(own, hindsight, f.tolerance)
	if placed.Unbounded || !placed.LongPath {
		return placed
	}
	first, last := max(placed.Capture, own.Latest().Add(-f.reach)), placed.Capture.Add(farLag-f.slack)
	if placed.Unbounded = first > last; !placed.Unbounded {
		placed.Capture = min(max(first, placed.Latest().Add(-farLead)), last)
	}
	return placed
}

// earliest returns a time before which the frame was not captured, wherever it is mixed.
func (p place) earliest() clock.Time {
	if p.LongPath {
		return p.Earliest().Add(-max(0, p.Error-farLead))
	}
	return p.Earliest()
}
