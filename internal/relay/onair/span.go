package onair

import "kiteline.dev/kiteline/internal/sys/clock"

// Two witnesses date a waiting packet. The sender's clock relates it to later packets and reports, and may jump, run fast or lie. The relay
// has its own evidence: arrivals and round trips. The sender's clock narrows the bounds only as far as that evidence allows. Where the two
// conflict either may be right, so the packet is judged by bounds that hold both.

// A span bounds a packet's capture time. Its methods keep earliest <= claimed <= latest.
type span struct {
	earliest, latest clock.Time
	// claimed is the upper bound by the sender's clock alone. It is below latest if the relay's evidence contradicts it.
	claimed clock.Time
	// drained is the upper bound by the arrivals of the unbroken run of media that follows the packet, and by no report.
	drained clock.Time
	// disputed says that claimed has fallen below what was taken for the lower bound, so the packet has no sure one.
	disputed bool
	evident
}

// evident is the relay's own evidence of how old a packet can be.
type evident struct {
	// unqueued is the packet's date counted forward from the last prompt packet, and later packets give one that is counted back.
	// Timestamps that stand still make the first too early, and those that jump or run fast the second. So latest is the later of the two.
	unqueued clock.Time
	// probed is a time after which the packet left its sender.
	probed clock.Time
}

// newSpan returns the bounds of a packet that has just arrived.
func newSpan(earliest, arrived clock.Time, known evident) span {
	return span{earliest: min(earliest, arrived), latest: arrived, claimed: arrived, drained: arrived, evident: known}
}

// raise applies a lower bound. It ignores one that contradicts an upper bound, since a clock has then jumped.
func (s *span) raise(earliest clock.Time) {
	if earliest <= s.claimed {
		s.earliest = max(s.earliest, earliest)
	}
}

// claim notes an upper bound that rests on the sender's word alone. It can only widen the bounds.
func (s *span) claim(latest clock.Time) {
	if s.claimed = min(s.claimed, latest); s.claimed < s.earliest {
		s.earliest, s.disputed = s.claimed, true
	}
}

// oldest returns the earliest date that either witness gives the packet. A claim that contradicts the relay's evidence shows a queue inside
// the sender. That queue may not have drained yet, so only the forward date says how long it is.
func (s *span) oldest() clock.Time {
	if queued := s.disputed || s.claimed < s.probed.Add(-SenderLag); queued && s.unqueued != 0 {
		return min(s.claimed, s.unqueued)
	}
	return s.claimed
}

// drain applies an upper bound from the arrivals of an unbroken run of media. Only such a run can show a backlog inside the sender.
func (s *span) drain(latest clock.Time) {
	s.drained = min(s.drained, latest)
	s.accept(latest)
}

// lower applies any other upper bound, such as one from a report or from across a gap in the timestamps. That can show only a backlog in
// the link, so a round trip refutes it if the packet had not left its sender by then.
func (s *span) lower(latest clock.Time) {
	if s.claim(latest); latest >= s.probed.Add(-SenderLag) {
		s.accept(max(latest, s.probed))
	}
}

func (s *span) accept(latest clock.Time) {
	s.claim(latest)
	s.latest = min(s.latest, max(latest, s.unqueued))
}
