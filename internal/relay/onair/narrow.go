package onair

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// This file is the part of a settlement that concerns the packets' bounds: it narrows them, and says when they are final.

// SenderLag is how far a busy sender's answer to a probe may overtake its media. A lower bound comes from the best of many round trips, so
// the bound may be too late by that much.
const SenderLag = 80 * time.Millisecond

// narrowTracks narrows the bounds in each track, video first, and then calls settle with that track.
func (s *settlement) narrowTracks(settle func(*track)) {
	left := s.final || s.now.Sub(s.arrivedAt) > s.patience()/2 || s.movedOn()
	if left && s.ties.movedAt != 0 {
		s.dateByMove()
	}
	for _, t := range slices.Backward(s.tracks) {
		if left {
			s.dateBySender(t, s.ties.early, s.Conditions)
		}
		if tie, ok := s.tieByVideo(t); ok {
			s.dateBySender(t, tie, s.Conditions)
		}
		t.narrow(s.backlogAt != 0, s.Encoder)
		s.forwarding[indexOf(&t.newest.Packet)].order.learn(t.entries)
		if t.noteNarrowing() && left {
			s.narrowedAt = s.now
		}
		settle(t)
	}
}

// judgeBounds returns what the timeline says of an entry's bounds, and for OnAir its interval.
func (s *settlement) judgeBounds(e *entry) (room.Verdict, Interval) {
	verdict, in := s.judge(kindOf(&e.Packet), s.earliest(e), e.latest)
	if reported := min(e.reported, e.claimed.Add(-s.Transit)).Add(-SenderLag); verdict == room.Unverified && reported > s.earliest(e) {
		byReport, _ := s.judge(kindOf(&e.Packet), reported, e.latest)
		verdict = min(verdict, byReport)
	}
	return verdict, in
}

// movedOn reports whether the speaker has moved to the other relay, and their link holds nothing more for this relay.
func (s *settlement) movedOn() bool {
	return s.ties.promptElsewhereAt > s.arrivedAt && s.now.Sub(s.arrivedAt) >= capture.MaxFrameGap
}

// datedAtTheMove reports whether an entry's bounds are final because its speaker has moved on. That is not so if the link was draining a
// backlog. Its last packets were then delayed, and every upper bound is too late by that delay until a sender report narrows it.
func (s *settlement) datedAtTheMove(e *entry) bool {
	return s.movedOn() && (s.arrivedAt.Sub(s.resumedAt) <= PromptAge || s.asNarrowAsItGets(e))
}

// patience returns how long we wait before concluding that a link which shows no sign of a backlog has none.
func (s *settlement) patience() time.Duration {
	if s.Ending {
		return capture.MaxFrameGap
	}
	return 2 * rtc.Patience
}

// drained reports whether a track's upper bounds have stopped narrowing. They narrow for as long as the link drains a backlog,
// and a slow drain shows its gains far apart. So a track has drained only once its newest packet has come promptly.
func (s *settlement) drained(t *track) bool {
	newest, quiet := &t.newest, s.arrivedAt.Sub(s.backlogAt)
	switch {
	case s.now.Sub(s.arrivedAt) > s.patience(): // The speaker has left. Their reports may still be draining.
		leftInASlowDrain := s.backlogAt.Sub(s.resumedAt) > NewsTime && quiet < rtc.Patience && !s.Ending
		return s.now.Sub(s.narrowedAt) > s.patience() && (!leftInASlowDrain || s.AnsweredAt > s.arrivedAt)
	case s.arrivedAt.Sub(newest.arrived) >= capture.MaxFrameGap: // This track has stopped, and another goes on.
		return quiet > capture.MaxFrameGap
	case t.draining || t.delayed || newest.arrived.Sub(newest.own.Latest()) > PromptAge:
		return false
	case !newest.own.Unbounded && newest.arrived.Sub(newest.own.Earliest()) <= PromptAge:
		return quiet > capture.MaxFrameGap
	}
	return quiet > s.patience() // No round trip shows whether the newest packet is prompt.
}

// hadItsLastChance reports whether no more evidence is to be expected for an entry: a fresh sender report has followed the link's last
// packet, or the entry has waited long enough for such a report.
func (s *settlement) hadItsLastChance(e *entry) bool {
	return s.ties.exact && s.ties.late.Capture > s.arrivedAt || s.now.Sub(e.arrived) > 2*rtc.Patience
}

// asNarrowAsItGets reports whether an entry's bounds are about as narrow as a good link and its sender allow.
func (s *settlement) asNarrowAsItGets(e *entry) bool {
	return e.latest.Sub(e.earliest) < PromptAge+s.Encoding[kindOf(&e.Packet)]
}

// earliest returns the lower bound by which a packet is judged. A backlog inside the sender lowers only the packet's upper bound, so the
// lower bound is kept at least one transit before the packet's oldest date.
func (s *settlement) earliest(e *entry) clock.Time {
	earliest := min(e.earliest, e.oldest().Add(-s.Transit)).Add(-SenderLag)
	if e.forwardedFrom <= e.claimed {
		earliest = max(earliest, e.forwardedFrom)
	}
	return earliest
}

// late returns a packet in the form in which it is logged without being forwarded. Mixers and stores go by its upper bound.
func (e *entry) late() *trunk.Packet {
	p := e.Packet
	p.Bounds, p.Postponed, p.MayBeFresh, p.Held, p.Straggler, p.Slack = e.own, 0, false, true, true, 0
	if p.Unbounded || e.latest.Sub(p.Latest()).Abs() > maxGain {
		p.Capture = e.latest.Add(-p.Error)
	}
	return &p
}

// forecastOf returns a track's entry with the bounds that it would get if its connection ended now, which also use the sender's clock. The
// first packets after a move have no other bounds for a moment. Without the forecast, the relay's death would quarantine those packets even
// if their speaker has long been muted.
func (s *settlement) forecastOf(t *track, i int) *entry {
	if e := &t.entries[i]; s.ties.early.Sender == 0 || s.asNarrowAsItGets(e) {
		return e
	}
	if s.forecast == nil {
		queue, ended := *s.Queue, track{entries: slices.Clone(t.entries)}
		queue.dateBySender(&ended, queue.ties.early, s.Conditions)
		ended.narrow(queue.backlogAt != 0, s.Encoder)
		s.forecast = ended.entries
	}
	return &s.forecast[i]
}
