package relay

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/relay/packetlog"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A speaker whose link has stalled is not told that we have lost their room, and what they send us meanwhile has no other copy.
// So the room lingers until they are heard again, here or at its primary. See journal/bugs/a-relay-left-a-stalled-speaker.md.

// stallSign is the silence that may be a stall. It is longer than the other relay takes to copy us a packet.
const stallSign = 500 * time.Millisecond

// awaitsStalledLink reports whether a room that we have lost must linger.
func (s *roomState) awaitsStalledLink(now clock.Time, draining bool) bool {
	if s.spec.ended {
		return s.datesParted(now)
	}
	if s.lostAt == 0 {
		return false
	}
	for _, c := range s.parted {
		if c.heard <= c.parting.at && !draining {
			s.stalledAt = now
		}
	}
	for i := range s.seats {
		seat := &s.seats[i]
		c := seat.conn
		if c == nil || seat.remoteAt.Sub(s.lostAt) > stallSign {
			continue
		}
		// One who was sending nothing may as well have hung up, which no drain waits for.
		sent := max(c.rtpAt, seat.remoteAt)
		cutShort := seat.Live() && c.heard.Sub(sent) < stallSign
		if now.Sub(max(sent, c.heard, s.lostAt)) > 2*stallSign && (cutShort || !draining) {
			s.stalledAt = now
		}
	}
	return now.Sub(s.stalledAt) < room.MoveTime || s.stalledAt != 0 && s.hasMedia(now) || s.takesBacklog(now)
}

// takesBacklog reports whether late media is still coming. A stall that ends as we lose the room shows by no silence.
func (s *roomState) takesBacklog(now clock.Time) bool {
	for i := range s.seats {
		if c := s.seats[i].conn; c != nil && now.Sub(min(c.rtpAt, c.backlog.lateAt)) < stallSign {
			return true
		}
	}
	return false
}

// keepContext keeps the last video of a connection that has fallen silent in mid-stream, until what follows it may be in the store.
func (c *conn) keepContext(now clock.Time) {
	if c.stream != nil && now.Sub(c.heard) > standbyLife+stallSign && c.heard.Sub(c.rtpAt) < stallSign {
		c.stream.keptUntil = now.Add(packetlog.Window + packetlog.Overdue)
	}
}

// hasMedia reports whether any speaker has lately sent us some, or has some that awaits its date.
func (s *roomState) hasMedia(now clock.Time) bool {
	for i := range s.seats {
		if c := s.seats[i].conn; c != nil && (now.Sub(c.rtpAt) < room.MoveTime || len(c.held.packets)+len(c.stragglers.tracks) > 0) {
			return true
		}
	}
	return s.datesParted(now)
}

// datesParted reports whether a parted connection has just brought a backlog, of which some awaits its date.
func (s *roomState) datesParted(now clock.Time) bool {
	return slices.ContainsFunc(s.parted, func(c *conn) bool { return now.Sub(c.stragglers.gainedAt) < 2*room.MoveTime })
}

// onlyLingers reports whether the room needs nothing of the other relay.
func (s *roomState) onlyLingers(now clock.Time) bool {
	return s.lostAt != 0 && now.Sub(s.lostAt) > room.MoveTime && !s.hasMedia(now)
}
