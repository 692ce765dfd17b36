package clock

import (
	"context"
	"time"
)

// UntilGrid returns the time, of at most period, until the wall clock reaches a multiple of that.
// Periodic work that waits for it falls due together on all nodes, and costs their common peer one wake-up.
func UntilGrid(period time.Duration) time.Duration {
	now := time.Now()
	return now.Truncate(period).Add(period).Sub(now)
}

// Grid is like [time.Tick], with ticks at those times, until ctx ends.
func Grid(ctx context.Context, period time.Duration) <-chan time.Time {
	ticks := make(chan time.Time, 1)
	go func() {
		for Sleep(ctx, UntilGrid(period)) {
			select {
			case ticks <- time.Now():
			default:
			}
		}
	}()
	return ticks
}
