package leftover

import (
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// judge gives the verdict on packet i of a flow, whose stream has an interval. If the ledger may know better, judge asks
// a [Question] and reports the packet as undecided. A packet that has waited too long for the answer is Unverified.
func (s *settlement) judge(f *flow, i int, own *interval) (_ room.Verdict, decided bool) {
	p := &f.packets[i]
	in, e := s.evidence(p.slack, f, i, own)
	lacksPauses := s.lacksPauses(&e)
	verdict := s.air.Judge(&in.Revocation, e)
	switch {
	case verdict == room.OnAir && !lacksPauses:
		return room.OnAir, true
	case verdict == room.OffAir && (&room.AirLog{Pauses: s.air.Pauses}).SurelyPaused(&e): // That pause has ended.
		return room.OffAir, true
	case verdict == room.Unverified && e.Quarantined: // No further interval could change that.
		return room.Unverified, true
	}
	lacksInterval := own.absent && !e.Quarantined
	lacksHistory := lacksPauses || s.air.lacksBefore != 0 && (lacksInterval || e.NoneBefore() < s.air.lacksBefore)
	if !lacksHistory && (verdict != room.OffAir || lacksInterval) {
		return room.Unverified, true
	}
	// The seats may be out of date, and lack a return to the air or the end of a pause.
	if !lacksHistory && s.recall.answered > p.asked {
		return room.OffAir, true
	}
	if s.Now.Sub(p.seen).Abs() > memory {
		return room.Unverified, true
	}
	s.recall.wanted, s.recall.wantsHistory = true, s.recall.wantsHistory || lacksHistory
	return room.Unverified, false
}

// evidence returns what is known of packet i of a flow if it has a slack, and the interval by which to judge it.
func (s *settlement) evidence(slack trunk.Slack, f *flow, i int, own *interval) (*interval, room.Evidence) {
	p, whole := &f.packets[i], f.At(i)
	_, e := f.place(i)
	e.Speaker, e.Source, e.Arrived, e.Sent = f.sender.id, p.origin().source, p.origin().arrived, whole.SentBy(e.Latest)
	e.Earliest, e.Quarantined = slack.Earliest(whole), f.Stream.Quarantined()
	return s.air.intervalOf(f, p, slack, e.Sent, own), e
}

// lacksPauses reports whether a frame may be from under a pause that the log lacks.
func (s *settlement) lacksPauses(e *room.Evidence) bool {
	if !e.Video {
		return false
	}
	known := s.air.missed.Until(e.Speaker)
	if e.Quarantined && known != 0 && e.Earliest != 0 {
		return e.Earliest < known.Add(room.MaxClockError)
	}
	return e.Capture < known || e.Unbounded && e.Capture.Add(-room.UnboundedAge) < known
}

// onAir reports whether packet i of a flow is OnAir by what the log has now.
func (s *settlement) onAir(f *flow, i int, own *interval) bool {
	return s.onAirWith(f.packets[i].slack, f, i, own)
}

func (s *settlement) onAirWith(slack trunk.Slack, f *flow, i int, own *interval) bool {
	in, e := s.evidence(slack, f, i, own)
	return !s.lacksPauses(&e) && s.air.Keeps(&in.Revocation, e)
}

// quarantine deals with packet i of a flow, which is Unverified. It reports false if the part is full.
// Video goes without the frames back to its keyframe, which may be from off air.
func (s *settlement) quarantine(f *flow, i int) bool {
	if s.quarantines {
		if s.out.Size()+len(f.At(i).Payload) > MaxPartBytes {
			return false
		}
		s.out.Quarantine(f.sender.id, f.Stream, new(f.placed(i)))
	}
	s.unverified++
	return true
}
