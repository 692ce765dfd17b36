package check

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

// This file says what backstage, a rehearsal and a mute of video add to the promises, and what they take away.

var (
	absentStaged = clause{"absent", "the feed has no frame that was captured backstage, in a rehearsal or under a mute of video"}
	liveStarts   = clause{"live", "after a rehearsal, the feed's first segment holds the moment of go_live"}
)

// pictureWithin is how long after the answer to an unmute of video its frames begin to count.
const pictureWithin = 2 * time.Second

// A standing is what the changes so far have made of one speaker.
type standing struct{ speaks, backstage, rehearsal bool }

func (s standing) after(c *record.Change, who room.Speaker) standing {
	switch {
	case c.Op == room.GoLive:
		s.rehearsal = false
	case c.Event.Speaker != who && c.Op != room.End:
	case c.Op == room.Join:
		s.speaks, s.backstage = !c.Event.Mutes.Any(), c.Event.Backstage // The model of the seats checks that it is so.
	case c.Op == room.Unmute:
		s.speaks = !c.Event.Mutes.Any()
	case c.Op == room.Backstage, c.Op == room.OnStage:
		s.backstage = c.Op == room.Backstage
	case c.Op == room.Mute, c.Op == room.Kick, c.Op == room.Leave, c.Op == room.End:
		s.speaks = false
	}
	return s
}

// talks returns when the speaker was forwarded to other speakers, on air or not.
func (s *speakerTally) talks() []onAirInterval {
	if len(s.OffAir) == 0 {
		return s.Intervals
	}
	return slices.Concat(s.Intervals, s.OffAir)
}

// firstDone returns the first change that took effect and is of some kind.
func (h *history) firstDone(is func(record.Change) bool) (record.Change, bool) {
	if i := slices.IndexFunc(h.done, is); i >= 0 {
		return h.done[i], true
	}
	return record.Change{}, false
}

// wentLive returns the request with which the room's feed began. It is never answered if the feed did not.
func (h *history) wentLive(r *record.Room) record.Request {
	if !h.rehearsal {
		return r.Opening
	}
	if i := slices.IndexFunc(h.requests, func(c record.Change) bool { return c.Op == room.GoLive }); i >= 0 {
		return h.requests[i].Request
	}
	return record.Request{Asked: record.Never, Answered: record.Never}
}

// hostsThroughout reports whether a speaker always hears those who are backstage, and everModerates whether they ever may from the stage.
func (h *history) hostsThroughout(who room.Speaker) bool {
	_, handedOver := h.firstDone(func(c record.Change) bool { return c.Op == room.HandOver })
	return who == room.Host && !handedOver
}

func (h *history) everModerates(who room.Speaker) bool {
	_, promoted := h.firstDone(func(c record.Change) bool {
		return c.Event.Speaker == who && (c.Op == room.Promote || c.Op == room.HandOver || c.Moderator)
	})
	return who == room.Host || promoted
}

// covers reports whether a ban is on media of a kind.
func (b ban) covers(kind rtc.Kind) bool { return b.Op != room.MuteVideo || kind == rtc.Video }

// liftedBy reports whether a change of the ban's speaker ends it.
func (b ban) liftedBy(c *record.Change) bool {
	switch b.Op {
	case room.Backstage:
		return c.Op == room.OnStage
	case room.MuteVideo:
		return c.Op == room.UnmuteVideo
	}
	return (c.Op == room.Unmute || c.Op == room.Join) && !c.Event.Mutes.Any()
}

// rehearsal checks that nothing of one is saved, and that the feed starts where it ends.
func (s *study) rehearsal() {
	if !s.record.Rehearsal {
		return
	}
	live := s.history.wentLive(s.record)
	for _, who := range s.record.Speakers {
		b := ban{Span: record.Span{From: s.record.Opening.Asked, To: live.Asked}, Op: "rehearsal", Speaker: who.ID}
		s.neverMixed(b)
		s.noteBannedFrames(b)
	}
	if len(s.record.Feed) == 0 {
		return
	}
	s.checked(liveStarts, 1)
	if start := s.record.Feed[0].Captured.From; start > live.Answered || start+feed.SegmentDuration < live.Asked {
		s.breach(liveStarts, live.Asked, "it starts at %s", brief(start))
	}
}

// neverMixed looks for a frame from under a ban anywhere in the feed, even after the ban.
func (s *study) neverMixed(b ban) {
	sender := s.speakers[b.Speaker]
	if sender == nil {
		return
	}
	s.checked(absentStaged, 1)
	for kind := range rtc.Kind(rtc.Kinds) {
		for number, at := range s.mixed[b.Speaker][kind].All() {
			if b.covers(kind) && b.Has(sender.Captured[kind].At(number)) {
				s.breach(absentStaged, at, "it has %v frame %d of speaker %d, from their %s", kind, number, b.Speaker, b.Op)
				return
			}
		}
	}
}

// atListener returns the times of a ban in which it holds for a listener. One who is backstage, or moderates, gets those who are.
func (s *study) atListener(b ban, index int) (bans []ban) {
	listener := &s.room.Speakers[index]
	if b.Op != room.Backstage {
		return []ban{b}
	}
	for _, talk := range listener.talks() {
		if !talk.Backstage && !s.history.everModerates(listener.ID) {
			bans = append(bans, ban{b.Within(record.Span{From: talk.Granted, To: talk.To}), b.Op, b.Speaker, b.Unanswered})
		}
	}
	return bans
}

// dark returns when a speaker's video does not count, because of a mute of it.
func (h *history) dark(who room.Speaker) record.Spans {
	return h.videoMutes(who, beforeLeaving, pictureWithin)
}

// videoMutes returns the times from so long before each mute of a speaker's video was asked for, until so long after its unmute's answer.
func (h *history) videoMutes(who room.Speaker, before, after time.Duration) record.Spans {
	var spans []record.Span
	for _, c := range h.done {
		switch muted := len(spans) > 0 && spans[len(spans)-1].To == record.Never; {
		case c.Event.Speaker != who:
		case c.Op == room.MuteVideo && !muted:
			spans = append(spans, record.Span{From: c.Asked - before, To: record.Never})
		case c.Op == room.UnmuteVideo && muted:
			spans[len(spans)-1].To = c.Answered + after
		}
	}
	return record.Union(spans...)
}

// dueFrames returns when a speaker captured each frame that is to be delivered.
func dueFrames(who *record.Speaker, dark record.Spans) *record.Tracks {
	if len(dark) == 0 {
		return &who.Captured
	}
	due := &record.Tracks{rtc.Audio: who.Captured[rtc.Audio]}
	for number, at := range who.Captured[rtc.Video].All() {
		if !dark.Has(at) {
			due[rtc.Video].Set(number, at)
		}
	}
	return due
}

// unplayedVideo returns the last instant of a span at which a listener discarded a sender's video, if it has one.
func unplayedVideo(listener, sender *record.Speaker, span record.Span) record.Spans {
	if frames := listener.Unplayed[sender.ID]; frames != nil {
		if last := lastIn(&record.Tracks{rtc.Video: frames[rtc.Video]}, span); last != record.Never {
			return record.Spans{{From: last, To: last}}
		}
	}
	return nil
}
