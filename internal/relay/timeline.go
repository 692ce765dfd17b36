package relay

import (
	"cmp"

	"kiteline.dev/kiteline/internal/relay/onair"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// This file keeps each seat's [onair.Timeline] in step with the ledger.

// returns has the earliest time at which a seat's audio and video can have come back on air, by some news. Each is never if it has not.
type returns [rtc.Kinds]clock.Time

// endIntervals closes the on-air intervals that a seat's next state ends, and notes those that began and ended without our hearing.
// It is called before that state is applied. from is what we knew until now.
func (s *roomState) endIntervals(now clock.Time, i int, from *roomSpec) {
	seat, next := &s.seats[i], s.spec.seats[i]
	audioEnds := !next.Live() || next.Since != seat.Since || next.Speaker != seat.Speaker
	videoEnds := audioEnds || next.VideoMuted || s.spec.videoUnmutes[i] != seat.videoUnmutes
	if in, open := seat.timeline.Open(rtc.Video); open && videoEnds && seat.conn != nil && seat.conn.behind(now) {
		seat.conn.queue.KeepContext(now, in, seat.conn.sinceKeyframes())
	}
	missed := s.missedReturns(now, i, from)
	for kind, ends := range [rtc.Kinds]bool{rtc.Audio: audioEnds, rtc.Video: videoEnds} {
		if ends {
			seat.timeline.End(now, rtc.Kind(kind))
		}
		if ends && missed[kind] != never {
			seat.timeline.Missed(rtc.Kind(kind), missed[kind], now)
		}
	}
	if next.Speaker != seat.Speaker {
		s.unseatClosing(now, i)
		seat.conn.beginClosing(now, false)
		seat.timeline = onair.Timeline{}
	}
}

// missedReturns finds the returns to the air of a seat's speaker that were undone again before we heard of them.
func (s *roomState) missedReturns(now clock.Time, i int, from *roomSpec) returns {
	seat, missed := &s.seats[i], returns{never, never}
	if from.version != 0 && s.spec.revocations.Forgotten > from.version {
		return returns{}
	}
	for _, x := range s.spec.revocations.Latest {
		if x.Speaker == seat.Speaker && !x.VideoOnly && x.Since > max(seat.Since, from.version) {
			missed[rtc.Audio] = min(missed[rtc.Audio], s.happenedAfter(now, x.OnAirAt))
		}
	}
	missed[rtc.Video] = missed[rtc.Audio]
	for _, pause := range s.spec.pauses {
		// The pause that ends with the present return to the air is left to beginIntervals.
		present := pause.Unmutes == s.spec.videoUnmutes[i] && s.spec.seats[i].Live() && !s.spec.seats[i].VideoMuted
		if pause.Speaker == seat.Speaker && pause.Version > from.version && seat.Live() && !present {
			missed[rtc.Video] = min(missed[rtc.Video], s.happenedAfter(now, pause.To))
		}
	}
	return missed
}

// beginIntervals opens the on-air intervals that a seat's new state begins. It is called once that state is applied.
func (s *roomState) beginIntervals(now clock.Time, i int) {
	seat := &s.seats[i]
	for _, pause := range s.spec.pauses {
		if pause.Speaker == seat.Speaker {
			seat.timeline.AddPause(pause)
		}
	}
	dates := [rtc.Kinds]clock.Time{rtc.Audio: s.spec.onAirAt[i], rtc.Video: max(s.spec.onAirAt[i], s.spec.videoOnAt[i])}
	if _, audioGoesOn := seat.timeline.Open(rtc.Audio); audioGoesOn {
		dates[rtc.Video] = s.spec.videoOnAt[i]
	} else if dates[rtc.Audio] == 0 {
		dates[rtc.Video] = 0
	}
	for kind := range rtc.Kind(rtc.Kinds) {
		if _, open := seat.timeline.Open(kind); open || !seat.Live() || kind == rtc.Video && seat.VideoMuted {
			continue
		}
		edges := room.Interval{From: seat.since(kind), EarliestFrom: s.happenedAfter(now, dates[kind])}
		seat.timeline.Begin(kind, onair.Interval{Interval: edges, Since: seat.Since, Unmutes: seat.videoUnmutes})
	}
}

// happenedAfter returns a time after which a change was decided, given the ledger's date for it, or 0, and that we hear of it now.
func (s *roomState) happenedAfter(now, dated clock.Time) clock.Time {
	return min(now, cmp.Or(dated, now.Add(s.core.lead)).Add(-s.core.lead)).Add(-clockMargin)
}

// unmutedBy returns a seat's onAirSince, given when the ledger says that it went on air, and whether its speaker is new to us.
func (s *roomState) unmutedBy(now, onAirAt clock.Time, newcomer bool) clock.Time {
	switch {
	case s.inherited == now && onAirAt != 0: // The keyframe with which they move here must not pass for muted.
		return min(now, onAirAt.Add(room.MaxClockError-s.core.lead))
	case s.inherited != now && newcomer:
		return 0
	}
	return now
}

// timeline returns that of the connection's speaker, who may have left the seat.
func (c *conn) timeline() *onair.Timeline {
	if !c.seated() {
		return c.closing.timeline
	}
	return &c.room.seats[c.seat].timeline
}
