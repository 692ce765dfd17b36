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

// SenderLag is how far ahead of its media a busy sender may answer a round trip. A lower bound is the best of many round trips,
// so it may be that much too late.
const SenderLag = 80 * time.Millisecond

// An Exit is a way out of a queue.
type Exit uint8

const (
	// ToAir is for a packet that has proved to be from after its gate opened. It is forwarded like any other.
	ToAir Exit = iota
	// ToTrack is for a packet that has proved to be from an on-air interval, but too late for listeners. It is only logged.
	ToTrack
	// ToNobody is for a packet that is surely off air. It is dropped.
	ToNobody
	// ToQuarantine is for a packet that stays unverified.
	ToQuarantine
	// Exits is their number.
	Exits
)

// A Departure is a packet on its way out of a queue.
type Departure struct {
	Exit Exit
	// Packet is to be forwarded or logged as it is. It is nil for one that is dropped, or that was forwarded as it arrived.
	Packet *trunk.Packet
	// Earliest is the lower bound on its capture time.
	Earliest clock.Time
	// Since is that of the packet's on-air interval, if it goes ToTrack.
	Since uint64
	// Extra says that the departure ends no packet's stay. It is the decoding context of one that follows, or a packet for the
	// listeners backstage of which a copy waits on.
	Extra bool
}

// Conditions are what a connection knows, at one moment, that bears on its waiting packets.
type Conditions struct {
	Timeline *Timeline
	Gates    [rtc.Kinds]Gate
	// Lead is how far the room clock is ahead of the times that the queue is handed.
	Lead time.Duration

	// CutOff says that the relay may be missing changes of seats from after HeardUpTo, so that nothing later is surely off air.
	CutOff    bool
	HeardUpTo clock.Time
	// RoomMayBeLost says that a revocation's cutoff may not name this relay. Only a packet's capture time can then keep it in its track.
	RoomMayBeLost bool
	// Ending says that the room has ended, so that no packet should wait long for evidence.
	Ending bool

	// Encoder says that the sender receives no media. Such a sender has no standby relay.
	Encoder bool
	// Encoding is for how long the sender may keep each kind of media before it gives it a timestamp.
	Encoding [rtc.Kinds]time.Duration
	// SenderQueue is for how long the sender has been seen to keep media after that.
	SenderQueue time.Duration
	// AnsweredAt is when the latest check or report left that the sender has answered.
	AnsweredAt clock.Time
	// Transit is the longest that a packet is on its way over the link if it meets no queue.
	Transit time.Duration
}

// Settle narrows the bounds of the waiting packets, and gives each whose verdict is final to leave, in order within its track.
// The caller must settle a queue that is not empty at least every [capture.MaxFrameGap].
func (q *Queue) Settle(now clock.Time, c *Conditions, leave func(Departure)) {
	(&settlement{Queue: q, Conditions: c, now: now, leave: leave}).run()
}

// Flush is Settle for a connection that ends. It leaves the queue empty.
func (q *Queue) Flush(now clock.Time, c *Conditions, leave func(Departure)) {
	(&settlement{Queue: q, Conditions: c, now: now, leave: leave, final: true}).run()
}

// A settlement is one pass over a queue.
type settlement struct {
	*Queue
	*Conditions
	now      clock.Time
	leave    func(Departure)
	final    bool
	overfull bool
}

func (s *settlement) run() {
	s.settledAt, s.inDoubt, s.overfull = s.now, false, s.bytes > MaxBytes
	left := s.final || s.now.Sub(s.arrivedAt) > s.patience()/2 || s.movedOn()
	if left && s.ties.movedAt != 0 {
		s.dateByMove()
	}
	for _, t := range slices.Backward(s.tracks) {
		if left {
			s.dateBySender(t, s.Conditions)
		}
		t.narrow(s.backlogAt != 0, s.Encoder)
		if t.noteNarrowing() && left {
			s.narrowedAt = s.now
		}
		s.settleTrack(t)
	}
	if s.tracks = slices.DeleteFunc(s.tracks, func(t *track) bool { return len(t.entries) == 0 }); len(s.tracks) == 0 {
		s.tracks, s.backlogAt, s.ties.movedAt = nil, 0, 0
	}
	if s.final || s.now.Sub(s.context.keptAt) > room.LongestStall {
		s.context = decodingContext{}
	}
}

// movedOn reports whether the speaker has left for the other relay, over a link that holds nothing more for this one.
func (s *settlement) movedOn() bool {
	return s.ties.promptElsewhereAt > s.arrivedAt && s.now.Sub(s.arrivedAt) >= capture.MaxFrameGap
}

// datedAtTheMove reports whether an entry need not wait for the reports of a speaker who has moved on. The last packets before
// a move are as late as the link took to drain, and every upper bound is too late by that much until a report has narrowed it.
func (s *settlement) datedAtTheMove(e *entry) bool {
	return s.movedOn() && (s.arrivedAt.Sub(s.resumedAt) <= PromptAge || s.asNarrowAsItGets(e))
}

// patience returns for how long a link that shows no sign of a backlog may still have one.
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

// settleTrack lets out the packets whose time has come, and keeps what follows the first that waits on.
func (s *settlement) settleTrack(t *track) {
	drained, first := s.drained(t), len(t.entries)
	for i := range t.entries {
		e := &t.entries[i]
		if e.waits() && s.settleEntry(t, e, drained) {
			s.bytes -= len(e.Payload)
			e.state, e.Payload = evidence, nil
		}
		if e.waits() {
			first = min(first, i)
		} else if i < first {
			s.bytes -= e.size()
		}
	}
	t.entries = slices.Delete(t.entries, 0, first)
}

// settleEntry lets a waiting packet out if its time has come, and reports whether it has left.
func (s *settlement) settleEntry(t *track, e *entry, drained bool) (left bool) {
	if s.release(e) {
		return true
	}
	waited := s.now.Sub(e.arrived)
	overdue := s.final || waited > room.LongestStall || s.overfull && s.bytes > MaxBytes*3/4
	dated := overdue || (drained || s.datedAtTheMove(e)) && waited > capture.MaxFrameGap
	newsIsIn := overdue || waited > NewsTime
	earliest := s.earliest(e)
	verdict, in := s.Timeline.judge(kindOf(&e.Packet), earliest, e.latest, s.Lead)
	if s.CutOff && e.latest >= s.HeardUpTo {
		verdict = max(verdict, room.Unverified)
	}
	switch {
	case e.state == logged && verdict == room.OnAir && in.To == room.Never && !s.RoomMayBeLost:
		s.leaveSpurtEnd(e, in)
		if left = newsIsIn; left { // No revocation has come, so the packet has missed no cutoff.
			s.leave(Departure{Exit: ToAir})
		}
		return left
	case verdict == room.OnAir:
		// A cell is often stopped at a room's end. The rest of a quick backlog is then soon in the log too, and stores date a packet by that.
		hurried := s.Ending && s.now.Sub(s.backlogAt) < maxGain && in.To.Sub(e.latest) > rtc.Patience
		if left = dated || hurried; left {
			s.leaveContext(e, in)
			s.leave(toTrack(e, in))
		}
	case e.state == logged:
		if left = dated && newsIsIn; left { // Mixers and stores will judge the original.
			s.leave(Departure{Exit: ToAir})
		}
	case verdict == room.OffAir:
		// An encoder has no standby that could be quicker to hear of its return to the air, so its packets wait as long as any.
		if left = overdue || newsIsIn && !s.Encoder; left {
			s.leave(Departure{Exit: ToNobody})
		}
		return left
	default:
		narrow := s.asNarrowAsItGets(e) && s.asNarrowAsItGets(&t.newest)
		hopeless := newsIsIn && narrow && !s.CutOff || s.Ending && (narrow || waited > rtc.Patience)
		if left = overdue || dated && hopeless; left {
			s.leave(toQuarantine(e, earliest))
		}
	}
	s.inDoubt = s.inDoubt || !left
	return left
}

// asNarrowAsItGets reports whether an entry's bounds are about as narrow as a good link and its sender allow.
func (s *settlement) asNarrowAsItGets(e *entry) bool {
	return e.latest.Sub(e.earliest) < PromptAge+s.Encoding[kindOf(&e.Packet)]
}

// release forwards a waiting packet if it has proved to be from after its gate opened, and reports whether it has left.
func (s *settlement) release(e *entry) (left bool) {
	gate := &s.Gates[kindOf(&e.Packet)]
	forwarded := e.state == logged || e.state == heardBackstage && gate.Backstage
	if forwarded || e.earliest < max(gate.OpenedAt, gate.LastListenerAt) || e.earliest > e.latest {
		return false
	}
	p := e.Packet
	p.Held = true
	s.leave(Departure{Exit: ToAir, Packet: &p, Earliest: e.earliest, Extra: gate.Backstage})
	if gate.Backstage {
		e.state = heardBackstage
	}
	return !gate.Backstage
}

// earliest returns the lower bound by which a packet is judged. A backlog inside the sender shows only in the packet's upper bound.
func (s *settlement) earliest(e *entry) clock.Time {
	earliest := min(e.earliest, e.latest.Add(-s.Transit)).Add(-SenderLag)
	if e.forwardedFrom <= e.latest {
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

func toTrack(e *entry, in *Interval) Departure {
	p := e.late()
	if p.Video {
		p.Unmutes = in.Unmutes
	}
	return Departure{Exit: ToTrack, Packet: p, Since: in.Since}
}

// toQuarantine gives the packet both of its bounds, by which mixers and stores may yet show it to be off air.
func toQuarantine(e *entry, earliest clock.Time) Departure {
	p := e.late()
	p.Capture = max(p.Capture, e.latest.Add(-p.Error))
	p.Slack = trunk.SlackOf(p.Capture.Sub(earliest))
	return Departure{Exit: ToQuarantine, Packet: p, Earliest: earliest}
}
