package relay

import (
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

// A latenessMeter measures how late one loop is, for the relay's heartbeat. The loop writes it, and any goroutine may
// read it, so a heartbeat never waits for the loop.
type latenessMeter struct {
	wait     atomic.Int64 // the moving average of how long a step's first datagram had waited
	withheld atomic.Int64 // see core.videoLateness
	nextStep atomic.Int64 // the latest time at which the loop should come to its socket again

	latePercent atomic.Int64 // see heartbeat.Report.LatePercent
	// spans covers about the last second, with one entry for each of the loop's reports: its length, and the part of it in which packets
	// left late. The first entry is still growing. Only the loop uses this field.
	spans    [5]struct{ all, late time.Duration }
	lastStep time.Duration // how long the last step took, with its rest
}

// observe takes the wait that a step found, and the time from that step to the next.
func (m *latenessMeter) observe(wait, elapsed time.Duration) {
	m.wait.Store(int64(average(float64(m.wait.Load()), float64(wait), elapsed)))
	// Datagrams arrive evenly, so we count time in place of datagrams. After a stall, only the oldest datagrams are late. While a backlog
	// lasts, all that a step reads are late.
	late := min(max(0, wait-heartbeat.LatePacket), m.lastStep)
	m.spans[0].all, m.spans[0].late, m.lastStep = m.spans[0].all+elapsed, m.spans[0].late+late, elapsed
}

// report ends a span. withheldRooms is the share of the rooms whose video has been withheld for too long, and
// all their packets count as late.
func (m *latenessMeter) report(withheldRooms float64) {
	m.spans[0].late = max(m.spans[0].late, time.Duration(withheldRooms*float64(m.spans[0].all)))
	var all, late time.Duration
	for _, span := range m.spans {
		all, late = all+span.all, late+span.late
	}
	m.latePercent.Store(int64(min(100, 100*late/max(1, all))))
	copy(m.spans[1:], m.spans[:])
	m.spans[0].all, m.spans[0].late = 0, 0
}

// lateShare returns the percentage of the last second's packets that have left late, or will since the loop is stuck.
func (m *latenessMeter) lateShare(now clock.Time) int {
	stuck := max(0, now.Sub(clock.Time(m.nextStep.Load()))-heartbeat.LatePacket)
	return int(min(100, m.latePercent.Load()+int64(100*stuck.Seconds())))
}

// read returns the loop's lateness: how long datagrams have recently waited, plus how long video has been withheld. The second term keeps a
// loop that is punctual only by shedding from looking healthy. If the loop has been stuck for longer than that sum, read returns that time.
func (m *latenessMeter) read(now clock.Time) time.Duration {
	return max(time.Duration(m.wait.Load()+m.withheld.Load()), now.Sub(clock.Time(m.nextStep.Load())))
}

// withheldRooms returns the share of the rooms whose video has been withheld for longer than a packet may wait.
func (c *core) withheldRooms(now clock.Time) float64 {
	late := 0.0
	for _, s := range c.rooms {
		if s.withheld != 0 && now.Sub(s.withheld) > heartbeat.LatePacket {
			late++
		}
	}
	return late / float64(max(1, len(c.rooms)))
}
