package health

import (
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// RelayTime returns what the furthest of the clocks of a room's relays reads now, or 0 if none has been heard.
// It counts on from their last heartbeats by the monotonic clock, and allows for the time that those were held up.
// So it holds however long ago they were sent, and whatever this node's room clock says.
func (m *Monitor) RelayTime(now clock.Time, p *room.Placement) (furthest clock.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, relay := range p.Relays() {
		if t := m.tracks[incarnation{relay.Node, relay.Run}]; t != nil && t.report.Relayed != 0 {
			furthest = max(furthest, t.report.Relayed.Add(t.delay+now.Sub(t.arrived)))
		}
	}
	return furthest
}
