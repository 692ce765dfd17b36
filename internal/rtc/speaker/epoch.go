package speaker

import (
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A captureClock takes the place of a [timeline] for an encoder that states its [Encoder.Epoch]. The timestamps go out as they
// are, and sender reports give the capture clock's own reading. So a relay knows the age of each sample, however late it was written.
type captureClock struct {
	zero clock.Time // when timestamp 0 was captured
}

// start converts an epoch to the loop's clock, on which now is the same moment as wall.
func (c *captureClock) start(epoch time.Time, now clock.Time, wall time.Time) {
	if !epoch.IsZero() {
		c.zero = now.Add(epoch.Sub(wall))
	}
}

// take notes a sample that has just come, and reports whether the clock's readings have stepped. A sample cannot be from the future,
// so one that claims to be shows the epoch to be earlier. That makes all samples older, which can only withhold more of them.
func (c *captureClock) take(now clock.Time, captured time.Duration) (stepped bool) {
	ahead := captured - now.Sub(c.zero)
	c.zero = c.zero.Add(-max(0, ahead))
	return ahead > tick
}

func (c *captureClock) reading(kind rtc.Kind, now clock.Time) rtc.Reading {
	return rtc.Reading{NTP: rtc.NTPAt(now), Time: encoderTicks(kind, now.Sub(c.zero))}
}
