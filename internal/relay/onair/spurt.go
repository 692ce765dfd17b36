package onair

import "kiteline.dev/kiteline/internal/rtc/capture"

// Mixers and stores date a backlog by the packets that follow it, or by its times on the sender's clock. A talk spurt has neither if it
// ends within a stall, and before its connection's first sender report. So when that report comes, the spurt's last packet is logged again,
// with the time on the sender's clock that the report implies.

// noteSpurtEnd takes a sender report that is about to be added to a track. If the track's last packet ends such a talk spurt, it
// gives that packet a time on the sender's clock. A report that follows the packet too closely cannot show that the spurt has
// ended, and then the next report does.
func (t *track) noteSpurtEnd(next *entry) {
	i := len(t.entries) - 1
	for i > 0 && t.entries[i].state == report {
		i--
	}
	last := &t.entries[i]
	undated := last.state == logged && !last.Video && last.own.Unbounded && last.own.Sender == 0
	if undated && next.own.Sender != 0 && last.until(next) > capture.MaxFrameGap && !last.silenceBefore(next) {
		last.own.Sender, last.endsSpurt = next.own.After(-last.until(next)).Sender, true
	}
}

// leaveSpurtEnd lets out a copy of an entry that is on air in an interval, if noteSpurtEnd has just dated it.
func (s *settlement) leaveSpurtEnd(e *entry, in *Interval) {
	if e.endsSpurt {
		d := toTrack(e, in)
		d.Extra, e.endsSpurt = true, false
		s.leave(d)
	}
}
