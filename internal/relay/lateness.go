package relay

import (
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// A latenessMeter measures how late one loop is, for the relay's heartbeat. The loop writes it, and any goroutine may
// read it, so a heartbeat never waits for the loop.
type latenessMeter struct {
	wait     atomic.Int64 // the moving average of how long a step's first datagram had waited
	withheld atomic.Int64 // see core.videoLateness
	nextStep atomic.Int64 // the latest time at which the loop should come to its socket again
}

// observe takes the wait that a step found, and the time from that step to the next.
func (m *latenessMeter) observe(wait, elapsed time.Duration) {
	m.wait.Store(int64(average(float64(m.wait.Load()), float64(wait), elapsed)))
}

// read returns how long datagrams have lately waited plus how long video has been withheld, which keeps a loop that is
// punctual only by shedding from looking healthy. If the loop has been stuck for longer than that, it returns how long.
func (m *latenessMeter) read(now clock.Time) time.Duration {
	return max(time.Duration(m.wait.Load()+m.withheld.Load()), now.Sub(clock.Time(m.nextStep.Load())))
}
