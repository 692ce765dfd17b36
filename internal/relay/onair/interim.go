package onair

import (
	"slices"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A packet may wait for 30 s, and its relay may die meanwhile. So each waiting packet that may be from on air has an interim departure,
// which says where the packet belongs by what is known so far. The caller stores that as an interim record, which outlives the relay, until
// a later departure replaces or withdraws it. See journal/bugs/waiting-packets-died-with-their-relay.md.

// interim is what an entry's last interim departure has said.
type interim struct {
	statedAt clock.Time // 0 if none is in force
	latest   clock.Time
	verdict  room.Verdict
	since    uint64 // Interval.Since, for a packet that is on air
}

// StateInterim gives a packet that [Queue.Admit] has just queued its first interim departure, if it needs one. It narrows no bounds, so it
// takes the same time however many packets wait.
func (q *Queue) StateInterim(now clock.Time, ssrc uint32, seq int64, c *Conditions, leave func(Departure)) {
	s, t := settlement{Queue: q, Conditions: c, now: now, leave: leave}, q.track(ssrc)
	for i := range slices.Backward(t.entries) {
		if e := &t.entries[i]; e.Seq == seq && e.waits() {
			if e.state != logged { // A logged packet is on disk already.
				s.stateInterim(e, s.forecastOf(&track{entries: t.entries[i : i+1]}, 0), false)
			}
			return
		}
	}
}

// stateInterim updates the interim departure of a waiting entry to the verdict on e, which is that entry's forecast.
func (s *settlement) stateInterim(waiting, e *entry, newsIsIn bool) {
	verdict, in := s.verdictOn(e, newsIsIn)
	if verdict == room.OffAir || verdict == room.Unverified && e.state == logged { // A logged packet is already in the log.
		s.withdrawInterim(waiting)
		return
	}
	if verdict == room.OnAir {
		s.stateContext(e, &in)
	}
	last := &waiting.interim
	stands := last.statedAt > s.InterimSince && last.verdict == verdict && last.since == in.Since
	if stands && (verdict != room.OnAir || last.latest.Sub(e.latest) <= maxGain) {
		return
	}
	var d Departure
	if verdict == room.OnAir {
		d = toTrack(e, &in)
	} else {
		d = toQuarantine(e, s.earliest(e))
	}
	if d.Extra = true; stands {
		d.Interim, d.Packet.Payload, last.latest = trunk.Redated, nil, e.latest
	} else {
		d.Interim, *last = trunk.Stated, interim{s.now, e.latest, verdict, in.Since}
	}
	s.leave(d)
}

// insure lets out a copy of a waiting packet for the quarantine, if its interim record is only on this relay's disk. Nothing withdraws the
// copy, so the packet must be probably on air: its own timestamp must put it there. The quarantine's files leave out what a track has.
func (s *settlement) insure(e *entry) {
	if !s.Unfollowed || e.insured || e.interim.statedAt == 0 || e.state == logged {
		return
	}
	likely := min(e.own.Capture, e.latest)
	if verdict, _ := s.judge(kindOf(&e.Packet), likely, likely); verdict == room.OnAir {
		d := toQuarantine(e, s.earliest(e))
		d.Extra, e.insured = true, true
		s.leave(d)
	}
}

// withdrawInterim takes back an entry's interim departure, if it has one.
func (s *settlement) withdrawInterim(e *entry) {
	if e.interim.statedAt != 0 {
		p := e.Packet
		p.Payload, e.interim = nil, interim{}
		s.leave(Departure{Exit: ToNobody, Packet: &p, Extra: true, Interim: trunk.Withdrawn})
	}
}

// stateContext gives interim departures to the decoding context of a waiting packet that is on air in an interval.
// Those are never withdrawn: the context has been on air, and a packet that is saved twice is read once.
func (s *settlement) stateContext(next *entry, in *Interval) {
	if !next.Video || !s.context.isOf(in) || s.context.statedAt[next.Layer] > s.InterimSince {
		return
	}
	s.context.statedAt[next.Layer] = s.now
	s.repeatContextOf(next, func(d Departure) {
		d.Interim = trunk.Stated
		s.leave(d)
	})
}
