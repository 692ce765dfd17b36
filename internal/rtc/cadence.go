package rtc

import (
	"cmp"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// cadence predicts when a stream's next frame will arrive, much as TCP predicts
// an acknowledgement.
type cadence struct {
	time      uint32     // the newest frame's RTP time
	arrival   clock.Time // when that frame was to be expected
	deviation time.Duration
	// The last two steps between frames. The lesser is the frame interval, even if
	// one of them spanned a silence.
	steps [2]time.Duration
}

const (
	// firstInterval is assumed until two steps have been seen. It is the thin profile's, the slowest that we expect.
	firstInterval  = 200 * time.Millisecond
	firstDeviation = 10 * time.Millisecond
	// slack keeps a perfectly steady stream from being suspected over a tick's delay.
	slack = 5 * time.Millisecond
)

// observe takes in the newest packet. Only one that directly follows the last shows the step between frames.
func (c *cadence) observe(now clock.Time, codec Codec, rtpTime uint32, consecutive bool) {
	step := time.Duration(codec.Time(int64(int32(rtpTime - c.time))))
	if c.arrival != 0 && step == 0 {
		return
	}
	if c.arrival == 0 {
		c.deviation = firstDeviation
	} else if consecutive && step > 0 {
		c.steps = [2]time.Duration{step, c.steps[0]}
	}
	c.time, c.arrival = rtpTime, c.arrival.Add(step)

	// A repaired frame is late by far more than the margin, and must move the
	// prediction only a little. A frame that is that early, or very late, means
	// that the source or the path has changed.
	late, margin := now.Sub(c.arrival), c.margin()
	if late < -2*margin || late > Patience {
		c.arrival = now
		return
	}
	late = min(late, margin)
	c.arrival = c.arrival.Add(late / 8)
	c.deviation += (late.Abs() - c.deviation) / 16
}

func (c *cadence) margin() time.Duration { return 3*c.deviation + slack }

func (c *cadence) interval() time.Duration {
	return cmp.Or(min(c.steps[0], c.steps[1]), firstInterval)
}

// overdue returns when to suspect that the next frame was lost.
func (c *cadence) overdue(now clock.Time) clock.Time {
	return max(c.arrival.Add(c.interval()+c.margin()), now.Add(c.margin()))
}
