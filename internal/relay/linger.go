package relay

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/relay/onair"
	"kiteline.dev/kiteline/internal/relay/packetlog"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A speaker may not have been told that this relay has lost their room, or their link may still hold media for it. That media
// has no other copy. So the relay falls silent after [room.MoveTime], which makes every speaker leave it, and logs what still
// comes until each connection has hung up, or for another [room.LongestStall]. The same goes for a room that has ended.
// See journal/lost-rooms.md.

// stallSign is the silence that may be a stall. It is longer than the other relay takes to copy us a packet.
const stallSign = 500 * time.Millisecond

// assigned reports whether the room is this relay's, and has not ended.
func (r *roomSpec) assigned() bool { return r.epoch != 0 && !r.ended }

// noteAssignment follows a change of the room's spec.
func (s *roomState) noteAssignment(now clock.Time, from, to *roomSpec) {
	if to.assigned() {
		s.lostAt, s.silent = 0, false
	} else if from.assigned() {
		s.lostAt = now
	}
}

// linger silences a lost room once its speakers have had time to move. An encoder cannot follow a move, so its room is served on.
func (s *roomState) linger(now clock.Time) {
	s.silent = s.lostAt != 0 && now.Sub(s.lostAt) >= room.MoveTime && !s.hearsEncoder(now)
	for i := range s.seats {
		if c := s.seats[i].conn; c != nil && s.silent {
			c.listening = false
			c.downlink.stop()
		}
	}
}

// finished reports whether the room is no longer this relay's, and none of its connections can bring more media.
func (s *roomState) finished(now clock.Time) bool {
	lostFor := now.Sub(s.lostAt) - room.MoveTime
	switch {
	case s.spec.assigned():
		return false
	case s.hearsEncoder(now):
		return lostFor >= longestStranding
	case lostFor >= room.LongestStall:
		return true
	}
	return !s.anyConn(func(c *conn) bool { return !c.hungUp(now) || c.awaitsDates(now) })
}

// anyConn reports whether is holds for the connection of any seat, or for any closing one.
func (s *roomState) anyConn(is func(*conn) bool) bool {
	for i := range s.seats {
		if c := s.seats[i].conn; c != nil && is(c) {
			return true
		}
	}
	return slices.ContainsFunc(s.closing, is)
}

// receiveAlert notes a DTLS alert, which is how a WebRTC peer closes its connection. The relay no longer has the keys of DTLS,
// so it cannot authenticate the alert. That is why the alert ends nothing but the wait in a lost room.
func (c *conn) receiveAlert(now clock.Time) count {
	if c.alertAt == 0 || c.heard.Sub(c.alertAt) >= stallSign { // Otherwise it repeats one that still holds.
		c.alertAt = now
	}
	return countReceived
}

// hungUp reports whether the speaker has closed the connection.
// The alert may overtake some packets by up to stallSign, and anything later shows that the alert was false.
func (c *conn) hungUp(now clock.Time) bool {
	return c.alertAt != 0 && c.heard.Sub(c.alertAt) < stallSign && now.Sub(c.alertAt) >= stallSign
}

// awaitsDates reports whether the connection has just delivered what a stall held. If its speaker has left, no later packet
// dates the end of that, but their reports or the other relay may. What is not dated in time goes to the quarantine.
func (c *conn) awaitsDates(now clock.Time) bool {
	return c.backlog.resumedAt.Sub(c.room.lostAt) > rtc.Patience && now.Sub(c.rtpAt) < onair.NewsTime && c.queue.InDoubt()
}

// keepContext keeps the last video of a connection that has fallen silent in mid-stream, until what follows it may be in the store.
func (c *conn) keepContext(now clock.Time) {
	if c.stream != nil && now.Sub(c.heard) > standbyLife+stallSign && c.heard.Sub(c.rtpAt) < stallSign {
		c.stream.keptUntil = now.Add(packetlog.Window + packetlog.Overdue)
	}
}

// onlyLingers reports whether the room needs nothing of the other relay. That relay's packets date the end of a backlog.
func (s *roomState) onlyLingers(now clock.Time) bool {
	return s.silent && !s.anyConn(func(c *conn) bool { return now.Sub(c.rtpAt) < 2*room.MoveTime })
}
