package relay

import (
	"cmp"

	"kiteline.dev/kiteline/internal/relay/packetlog"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// tickLog drives the room's packet log.
func (s *roomState) tickLog(now clock.Time) { s.log.Tick(s.moment(now)) }

func (s *roomState) moment(now clock.Time) packetlog.Moment {
	return packetlog.Moment{Now: now, Lead: s.core.lead, Own: s.spec.source, Ticked: s.core.watermark}
}

// keyLog asks for a keyframe of each logged layer before its history drops the last one. A browser sends keyframes only on request. Without
// a keyframe, a new mixer could not decode a replay, and the video that a stalled link delivers late could not be decoded in its track.
// A mixer asks sooner for the cameras that it shows, so those cameras send no extra keyframes for this.
func (s *stream) keyLog(now clock.Time) {
	for _, l := range s.layers {
		n := len(l.keyframes)
		ageing := n == 0 || now.Sub(l.keyframes[n-1].arrived) > max(packetlog.Reach, s.reach)-requestSpacing
		l.demand.wanted = l.demand.wanted || ageing && l.running() && !l.history.Unwanted && !l.history.OffAir
	}
}

// fetchLog fetches from the other relay's store what our subscription there has not brought. That is all uncommitted packets if we are new
// to the room, and otherwise what the subscription missed in a break.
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
