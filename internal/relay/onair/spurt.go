package onair

import "kiteline.dev/kiteline/internal/rtc/capture"

// Mixers and stores place a backlog by the packets that follow it, or by its times on the sender's clock. A talk spurt that ends within
// a stall, before its connection's first sender report, has neither. So its last packet is logged again, with that report's time.

// noteSpurtEnd takes a report that is about to be added to a track, and dates the track's last packet on the sender's clock if need be.
func (t *track) noteSpurtEnd(report *entry) {
	last := &t.entries[len(t.entries)-1]
	undated := last.state == logged && !last.Video && last.own.Unbounded && last.own.Sender == 0
	if undated && report.own.Sender != 0 && last.until(report) > capture.MaxFrameGap && !last.silenceBefore(report) {
		last.endsSpurtAt = report.own.After(-last.until(report)).Sender
	}
}

// leaveSpurtEnd lets out a copy of an entry that is on air in an interval, if noteSpurtEnd has just dated it.
func (s *settlement) leaveSpurtEnd(e *entry, in *Interval) {
	if e.endsSpurtAt != 0 {
		d := toTrack(e, in)
		d.Packet.Sender, d.Extra, e.endsSpurtAt = e.endsSpurtAt, true, 0
		s.leave(d)
	}
}
