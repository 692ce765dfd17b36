package relay

import (
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// longestStop is how long a relay that stops goes on logging media. Speakers leave a silent relay after 300 to 450 ms.
const longestStop = time.Second

// stop sends nothing more, so that speakers move to their standby. It logs what they send until they have, and then flushes the logs.
func (l *loop) stop() {
	began := l.clock.Now()
	l.step(began)
	for now := began; now.Sub(began) < longestStop && l.core.hearsMedia(now); now = l.clock.Now() {
		datagrams := l.socket.Read(l.batch)
		if l.salvage(datagrams); len(datagrams) < readBatch {
			time.Sleep(stepEvery)
		}
	}
	l.core.flushLogs(l.clock.Now())
}

// hearsMedia reports whether any speaker who is on air still sends to this loop.
func (c *core) hearsMedia(now clock.Time) bool {
	for _, s := range c.rooms {
		for i := range s.seats {
			if seat := &s.seats[i]; seat.Live() && seat.conn != nil && now.Sub(seat.conn.rtpAt) <= longestMediaGap {
				return true
			}
		}
	}
	return false
}
