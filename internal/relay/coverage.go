package relay

import (
	"cmp"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/room"
)

const (
	// longestMediaGap is how long a speaker may send no RTP and still count as sending here. Under DTX, audio comes every 400 ms.
	longestMediaGap = 500 * time.Millisecond
	// regroupTime is how long speakers take to leave a relay that has died. One who goes to the standby stays there for longer.
	regroupTime = time.Second
	// linkOverdue is how far a link may be behind as its room is shelved, and still have brought all up to the room's end.
	linkOverdue = room.MoveTime - 500*time.Millisecond
)

// coverage says for which times a relay has all that was sent to either of a room's relays: those that
// its link has brought, and those in which all who were on air sent to it. A mixer that cannot hear
// the other relay is told no more than that.
type coverage struct {
	upTo    clock.Time
	current bool // upTo keeps up with the present, whatever the link does
	// What was sent to the other relay between gapFrom and gapTo may be only there. Gaps that the feed has not passed are merged.
	gapFrom, gapTo clock.Time
	// gathered is since when all who are on air have sent here, or never. If that is by regroupBy, none was elsewhere meanwhile.
	gathered, regroupBy clock.Time
	// failedOver is when the room's posts last changed. The feed must then go on, so no earlier gap holds it.
	failedOver clock.Time
}

// reach returns up to when all is covered from a time on, which is never if that is so up to the present.
func (c *coverage) reach(since clock.Time) clock.Time {
	switch {
	case c.gapTo > max(since, c.failedOver):
		return max(c.gapFrom, c.failedOver)
	case c.current:
		return never
	}
	return c.upTo
}

// hasAll reports whether all of a span has come here, and none of it has left the memory. Its last moment may still be on the link.
func (s *stage) hasAll(from, to clock.Time) bool {
	c := &s.coverage
	return from >= s.archive.whole && (from >= c.gapTo || to <= c.gapFrom) && to.Add(-2*spareEvery) <= c.upTo
}

// skipTo goes on from a time, and leaves a gap before it.
func (s *stage) skipTo(t clock.Time) {
	c := &s.coverage
	if c.gapTo <= s.archive.safe {
		c.gapFrom = c.upTo
	}
	c.gapTo, c.upTo = t, t
}

// coverTo goes on to a time. After a long break only the other relay's archive has the rest, and a link gets none of that.
func (s *stage) coverTo(t clock.Time) {
	if t.Sub(s.coverage.upTo) >= replayTime {
		s.skipTo(t)
	}
	s.coverage.upTo = max(s.coverage.upTo, t)
}

// repost notes a change of the room's posts.
func (s *stage) repost(now clock.Time, from, to *assignment) {
	switch c := &s.coverage; {
	case to.shelved && !from.shelved:
		if c.current = now.Sub(c.upTo) <= linkOverdue; c.current && from.ended {
			c.upTo = never
		}
	case to.shelved:
	case to.peer != from.peer || to.primary && !from.primary || from.shelved:
		s.coverTo(now)
		c.failedOver = now
	}
}

// cover brings the coverage up to date.
func (s *stage) cover(now clock.Time) {
	c, primary := &s.coverage, s.assignment.primary
	if s.assignment.shelved {
		return
	}
	if c.gathered = min(c.gathered, now); !s.hasAllSpeakers(now) {
		c.gathered = never
	}
	if l := cmp.Or(s.link, s.backupLink); l != nil {
		s.coverTo(l.UpTo().Add(-s.core.lead))
	}
	if !primary {
		c.regroupBy = max(c.regroupBy, c.upTo.Add(regroupTime))
	}
	if c.gathered != never && c.gathered > max(c.upTo, c.regroupBy) && now.Sub(c.upTo) >= replayTime {
		s.skipTo(c.gathered)
	}
	alone := primary && (s.assignment.peer == "" || now.Sub(c.failedOver) < room.MoveTime)
	if c.current = alone || c.gathered <= max(c.upTo, c.regroupBy); c.current {
		s.coverTo(now) // We may have been paused.
		c.regroupBy = now.Add(regroupTime)
	}
}

// hasAllSpeakers reports whether everybody who is on air sends here. At a standby, somebody must.
func (s *stage) hasAllSpeakers(now clock.Time) bool {
	for i := range s.seats {
		if seat := &s.seats[i]; seat.Live() && (seat.conn == nil || now.Sub(seat.conn.rtpAt) > longestMediaGap) {
			return false
		}
	}
	return s.assignment.primary || s.listeners() > 0
}
