package relay

import (
	"cmp"

	"kiteline.dev/kiteline/internal/relay/packetlog"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// tickLog drives the room's packet log.
func (s *roomState) tickLog(now clock.Time) {
	if s.log.Tick(s.moment(now)) {
		s.keyLog()
	}
}

func (s *roomState) moment(now clock.Time) packetlog.Moment {
	return packetlog.Moment{Now: now, Lead: s.core.lead, Own: s.spec.source, Ticked: s.core.watermark}
}

// keyLog wants a keyframe of each layer that is overdue and has none in its history. A browser
// sends one only on request, and a mixer that is new to the room could decode nothing that comes before it.
func (s *roomState) keyLog() {
	for i := range s.seats {
		if st := s.seats[i].video; st != nil && st.local {
			for _, l := range st.layers {
				l.demand.wanted = l.demand.wanted || len(l.keyframes) == 0 && l.running() && !l.history.Unwanted
			}
		}
	}
}

// fetchLog gets from the other relay's store what our link to it has not brought: all that is
// uncommitted if we are new to the room, or what it has missed in a break.
func (s *roomState) fetchLog() {
	if s.fetch != nil && s.fetch.UpTo() != 0 {
		unlink(&s.fetch)
	}
	l := cmp.Or(s.link, s.backupLink)
	if l == nil || l.UpTo() == 0 {
		return
	}
	fromTheStart := s.copiedTo == 0 && s.spec.epoch == firstEpoch
	if l.UpTo().Sub(s.copiedTo) >= packetlog.Overdue && !fromTheStart {
		if s.fetch != nil {
			return
		}
		s.fetch = s.core.driver.follow(s.spec.peer, s.spec.room, trunk.Log, s.copiedTo)
	}
	s.copiedTo = l.UpTo()
}

// flushLogs has all that is not saved go to the store, as the relay stops.
func (c *core) flushLogs(now clock.Time) {
	for _, s := range c.rooms {
		s.flushQueues(now)
		s.log.Flush(s.moment(now))
	}
}
