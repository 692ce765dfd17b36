package relay

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/relay/packetlog"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A mixer's replay has all that is past its sources' offsets, and all that its next part needs to decode.
// That comes from the relay's store, then from the histories that only the log still has, and then from the streams.

// lookahead is how far a replay runs ahead of the part that its mixer is at. One that begins further
// back than this comes in steps, so that neither the loop nor the mixer has to take it all at once.
const lookahead = 8 * time.Second

// advance lets a mixer's replay go on, now that its next part needs the packets since a time. The mixer is
// told where the replay goes on: there, or later if we hold nothing for so long that the feed had better skip it.
func (s *subscription) advance(now, since clock.Time, to *subscriber) {
	if s.until == never {
		return
	}
	first, lead := s.room.log.FirstSince(now, since), s.room.core.lead
	if stored, ok := s.stored.FirstSince(since.Add(lead)); ok {
		first = min(first, stored.Add(-lead))
	}
	skips := first.Sub(since) > lookahead
	if skips {
		since = first
	}
	if skips || s.until == 0 {
		to.say(trunk.Message{Kind: trunk.Resumes, ID: s.id, UpTo: since.Add(lead)})
	}
	if s.since, s.until = max(s.since, since), max(s.until, since.Add(lookahead)); s.until >= now {
		s.until = never
	}
}

func (s *subscription) coversSource(source uint64) bool {
	return s.scope == trunk.Log || s.covers(source != 0 && source == s.room.spec.source)
}

// exportStored sends a mixer some of what the store has of the next step of its replay, and reports whether that has all been sent.
func (s *subscription) exportStored(now clock.Time, to *subscriber) bool {
	lead := s.room.core.lead
	// What claims to be from the future was dated by a room clock that has since been set back.
	span := packetlog.Span{Since: s.since.Add(lead), Until: min(s.until, now.Add(room.MaxClockError)).Add(lead)}
	if held := s.room.log.HeldSince(now); s.reached == 0 && s.since >= held {
		span.HeldSince = held.Add(lead)
	}
	return s.stored.Step(span, func(run trunk.Run) {
		if run.Spare = s.scope == trunk.Copies; s.room.core.setBack {
			run.Slack = 0
		}
		to.say(trunk.Message{Kind: trunk.Packets, ID: s.id, Run: run})
	})
}

// exportClosed sends a subscriber what it has not had of the histories that are no stream's.
// Only mixers know up to when each speaker was on air, so another relay gets them as a spare copy, to pass on.
func (s *subscription) exportClosed(to *subscriber) {
	sent, spare := map[*packetlog.History]packetlog.Position{}, s.scope != trunk.Local
	for h := range s.room.log.Closed() {
		if !s.coversSource(h.Source) {
			continue
		}
		at, begun := s.closed[h]
		if !begun {
			at = h.ReplayFrom(s.since)
		}
		s.send(to, trunk.Run{Speaker: h.Speaker, Stream: h.Stream, Replay: true, Spare: spare}, h, &at)
		sent[h] = at
	}
	s.closed = sent
}

// exportLog sends the other relay some of what the store had when it asked, and reports whether that has all been sent.
func (s *subscription) exportLog(to *subscriber) bool {
	lead := s.room.core.lead
	span := packetlog.Span{
		Since: s.room.log.Safe().Add(lead), Until: s.began.Add(lead), ArrivedSince: s.since.Add(lead), Peer: s.room.spec.peerSource,
	}
	return s.stored.Step(span, func(run trunk.Run) {
		run.Stored = true
		to.say(trunk.Message{Kind: trunk.Packets, ID: s.id, Run: run})
	})
}

// lapsed reports whether a mixer has been sent nothing for so long that the streams no longer have all that it has missed.
func (s *subscription) lapsed(now clock.Time) bool {
	stalled := now.Sub(s.since)
	if s.epoch == 0 || stalled < packetlog.Overdue/2 {
		return false
	}
	return stalled >= packetlog.Window || slices.ContainsFunc(s.cursors, func(c cursor) bool { return c.stream.ended })
}

// renew starts a subscription afresh, with a replay. No tick covers it meanwhile.
func (s *subscriber) renew(now clock.Time, sub *subscription) {
	s.say(trunk.Message{Kind: trunk.Reached, ID: sub.id, Source: sub.sentAsSource, UpTo: s.ticked})
	s.end(sub)
	s.subscribe(now, sub.room, trunk.Request{
		ID: sub.id, Scope: sub.scope, Epoch: sub.epoch, Since: min(sub.next, sub.since), Wants: sub.wants, Offsets: sub.offsets,
	})
}
