// Package clock keeps the room clock: one time base that all the nodes of a
// cell share, so that a capture time means the same on a relay, on its standby
// and on whichever mixer has the room.
//
// It starts from the control nodes' wall clocks, and from then on runs on each
// machine's monotonic clock, slewed towards its peers. So it stays close to
// UTC, and a step of any wall clock does not move it. Only the quality of the
// mix rests on it. No commit does.
package clock

import (
	"context"
	"sync/atomic"
	"time"
)

// Time is a moment on the room clock, in nanoseconds since about the Unix epoch.
type Time int64

// At returns the Time that reads the same as t.
func At(t time.Time) Time { return Time(t.UnixNano()) }

// Add returns t+d.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns t-u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// UTC returns t as a date.
func (t Time) UTC() time.Time { return time.Unix(0, int64(t)).UTC() }

// A Clock is one process's reading of the room clock. It is safe for concurrent use.
type Clock struct {
	born    time.Time
	course  atomic.Pointer[course]
	lag     atomic.Int64 // a time.Duration
	setBack atomic.Bool
	peers   peers
}

// WasSetBack reports whether the clock has stepped backward since it was set. What it dated before that may seem later than it was.
func (c *Clock) WasSetBack() bool { return c.setBack.Load() }

// Lag returns how far the room clock was last found to be behind the control nodes' wall clocks, or 0 if it was not.
// It steps forward by about that much when the whole cell restarts.
func (c *Clock) Lag() time.Duration { return time.Duration(c.lag.Load()) }

// A course maps the process's age to the room clock. It starts where the last
// one stood, and takes up a correction gradually, so time never runs backward.
type course struct {
	age     time.Duration
	time    Time
	correct time.Duration
}

// slewDivisor lets a correction be taken up at 2 ms a second: well above any
// crystal's drift, and too slow to hear.
const slewDivisor = 500

func (c *course) at(age time.Duration) Time {
	elapsed := age - c.age
	most := elapsed / slewDivisor
	return c.time.Add(elapsed + max(-most, min(most, c.correct)))
}

// New returns a clock that starts at this machine's wall time.
func New() *Clock {
	c := &Clock{born: time.Now()}
	c.course.Store(&course{time: At(c.born)})
	return c
}

// Now returns the time on the room clock.
func (c *Clock) Now() Time { return c.course.Load().at(time.Since(c.born)) }

// When returns what the clock showed at a recent reading of time.Now.
func (c *Clock) When(t time.Time) Time { return c.course.Load().at(t.Sub(c.born)) }

// steer moves the clock by step at once, and by slew over time.
func (c *Clock) steer(step, slew time.Duration) {
	age := time.Since(c.born)
	c.course.Store(&course{age: age, time: c.course.Load().at(age).Add(step), correct: slew})
}

// Elapsed returns the time between two readings of time.Now, by whichever of the monotonic clock and the wall clock shows more.
// Count a lease with it, because the monotonic clock stands still while the machine is suspended.
func Elapsed(from, to time.Time) time.Duration {
	return max(to.Sub(from), to.Round(0).Sub(from.Round(0)))
}

// Sleep waits for d, and reports false if ctx ends first.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
