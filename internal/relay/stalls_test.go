package relay

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A stallingClock seems to stop its thread just after some of its readings.
type stallingClock struct {
	*clock.Clock
	readings int
	stalled  time.Duration
	// after is called after each reading, and returns for how long the thread then stands still.
	after func(reading int) time.Duration
}

func (c *stallingClock) Now() clock.Time { return c.When(time.Now()) }

func (c *stallingClock) When(t time.Time) clock.Time {
	read := c.Clock.When(t).Add(c.stalled)
	c.readings++
	c.stalled += c.after(c.readings)
	return read
}

// A throttled process stops twice in a row. A change of seats comes at the end of each stall. If it took effect at an earlier reading, an
// unmute would let out muted speech, and a mute would drop speech from on air.
func TestNoStallOfALoopDatesAChangeBeforeItCame(t *testing.T) {
	t.Parallel()
	const stall, readingsInAStep = 2 * time.Second, 16
	client := closedLedger(t)
	for first := 1; first <= readingsInAStep; first++ {
		for second := first + 1; second <= first+readingsInAStep; second++ {
			socket, err := rtc.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
			if err != nil {
				t.Fatal(err)
			}
			ctx, stop := context.WithCancel(t.Context())
			metrics := prometheus.NewRegistry()
			r := &relay{ctx: ctx, node: &node.Node{Clock: clock.New(), Ledger: client}}
			r.counters, r.steps, r.links = newCounters(metrics), newSteps(metrics), newLinkMetrics(metrics)
			l, c, applied := newLoop(r, 0, socket), &stallingClock{Clock: clock.New()}, 0
			l.carry(roomSpec{room: testRoom, epoch: firstEpoch})
			c.after = func(reading int) time.Duration {
				if reading != first && reading != second {
					return 0
				}
				came := c.Clock.Now().Add(c.stalled + stall)
				change := func(now clock.Time) {
					if now < came {
						t.Errorf("with stalls after readings %d and %d, a change takes effect %v before it came", first, second, came.Sub(now))
					}
					if applied++; applied == 4 {
						stop()
					}
				}
				l.news.put(topic(100+reading), testRoom, change)
				l.post(change)
				return stall
			}
			l.clock = c
			l.run(ctx)
			socket.Close()
		}
	}
}
