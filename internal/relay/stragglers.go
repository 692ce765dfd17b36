package relay

import (
	"cmp"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/relay/packetlog"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A straggler is a packet that was captured on air, and that a stalled link delivers after a mute or a move to backstage, or with too
// little evidence at first that it is from after an unmute. It is only for its speaker's track.
// Its timestamp proves nothing, since timestamps may stand still. The packets behind it do: what
// arrives together with 3 s of later media is at least 3 s old. See journal/bugs/speech-that-a-mute-overtook-was-lost.md.

const (
	// A packet with bounds that arrives within promptAge has met no stall.
	promptAge = 300 * time.Millisecond
	// A lower bound is the best of many round trips, and a busy sender may have answered one up to senderLag ahead of its media.
	senderLag = 80 * time.Millisecond
	// newsTime is how long a relay that has been cut off takes to hear of the changes, once its speakers reach it again.
	newsTime = 3 * time.Second
	// A link has shown a backlog once a track has gained backlogProof on the clock. One packet counts for at most maxGain,
	// so that a jump of the timestamps shows none.
	backlogProof, maxGain = 200 * time.Millisecond, 100 * time.Millisecond
)

// stragglers holds a connection's packets that may be such, and what has come behind them.
type stragglers struct {
	tracks    []*stragglingTrack
	bytes     int
	wokeAt    clock.Time // when a silence of the link last ended, or 0
	gainedAt  clock.Time // when the link last showed a backlog, or 0
	emptiedAt clock.Time // when a fresh report last showed that it has no more
	movedAt   clock.Time // the earliest capture among what the other relay has passed on meanwhile, or 0
	// Among that too, these tie the sender's clock to ours at the earliest and at the latest. Their Sender is 0 if nothing does.
	early, late capture.Bounds
	// reported ties it at the latest too, by the arrival of the newest report on this connection.
	reported capture.Bounds
}

type stragglingTrack struct {
	ssrc   uint32
	all    []straggler
	newest straggler // by its number, and without its payload
	gained time.Duration
	// accepted has the numbers of those that have gone on air since they were last settled.
	accepted []int64
}

// A straggler without a payload only serves to date those before it.
type straggler struct {
	trunk.Packet
	arrived          clock.Time
	earliest, latest clock.Time // bound its capture
	report           bool       // it stands for a sender report, so only its Seq, Time and Sender are meant
	floor            clock.Time // a report's date by the bounds of the packet before it, if that has any
	resumes          bool       // see resumption
	aired            bool       // it has gone on air
	stalled          bool       // it has no bounds, and came soon after a silence
}

func (s *stragglers) track(ssrc uint32) *stragglingTrack {
	if i := slices.IndexFunc(s.tracks, func(t *stragglingTrack) bool { return t.ssrc == ssrc }); i >= 0 {
		return s.tracks[i]
	}
	return nil
}

// open returns a track, which it begins with a packet if it is new.
func (s *stragglers) open(ssrc uint32, first straggler) *stragglingTrack {
	if first.Payload = nil; s.track(ssrc) == nil {
		s.tracks = append(s.tracks, &stragglingTrack{ssrc: ssrc, newest: first})
	}
	return s.track(ssrc)
}

func (s *stragglers) add(t *stragglingTrack, p straggler) {
	if !fitsHold(s.bytes, &p.Packet) {
		p.Payload = nil
	}
	if s.bytes < 2*maxHeldBytes {
		p.Payload = slices.Clone(p.Payload)
		t.all, s.bytes = append(t.all, p), s.bytes+p.size()
	}
}

// size is about the bytes of memory that it takes.
func (p *straggler) size() int { return 4*trunk.RecordHeader + len(p.Payload) }

// noteStraggler takes each of the connection's packets, whatever else becomes of it.
func (c *conn) noteStraggler(now clock.Time, p *trunk.Packet, ssrc uint32, earliest clock.Time) {
	s, aged := &c.stragglers, !p.Unbounded && now.Sub(p.Latest()) > promptAge
	if s.gainedAt != 0 && now.Sub(c.rtpAt) > capture.MaxFrameGap {
		s.gainedAt = now // More of the backlog may follow, which will date it better.
	}
	if now.Sub(c.rtpAt) > rtc.Patience {
		s.wokeAt = now
	}
	stalled := p.Unbounded && now.Sub(s.wokeAt) < newsTime
	late := aged || p.Unbounded || now.Sub(s.gainedAt) < newsTime || c.parting.keepsSeat()
	suspect, t := stalled || late && c.mayMisjudge(now, kindOf(p)), s.track(ssrc)
	if t == nil && !suspect {
		return
	}
	// No round trip rules out a backlog inside the sender, or bounds the age of a repair.
	if repair := t != nil && p.Seq < t.newest.Seq; !aged && c.capture.Draining(ssrc) || p.Unbounded && repair {
		earliest = min(earliest, now.Add(-consentLife))
	}
	next := straggler{Packet: *p, arrived: now, earliest: earliest, latest: now, resumes: !p.Video && p.Seq == c.resumed.seq}
	if next.Payload, next.stalled = nil, stalled; c.capture.Outran(ssrc) {
		next.Sender = 0
	}
	if t = s.open(ssrc, next); p.Seq > t.newest.Seq {
		if t.gained = max(0, t.gained+min(t.newest.until(&next), maxGain)-now.Sub(t.newest.arrived)); t.gained >= backlogProof {
			t.gained, s.gainedAt = 0, now
		}
		t.newest = next
	}
	if suspect {
		next.Payload = p.Payload
	}
	s.add(t, next)
}

// mayMisjudge reports whether a late packet may be from another on-air interval than the present one, or be taken for that.
// A seat that is off air may be back without our having heard.
func (c *conn) mayMisjudge(now clock.Time, kind rtc.Kind) bool {
	present, onAir := c.presentAiring(kind)
	return !onAir || c.parting != nil || c.room.mayBeLost() || now.Sub(present.from) < 2*consentLife
}

// mayBeLost reports whether we have lost the room, or would not have heard of that.
func (s *roomState) mayBeLost() bool { return s.lostAt != 0 || s.core.outOfTouch }

// noteAccepted takes a packet that has gone on air, and so to the log. In a room that we have lost, it stays a straggler:
// no cutoff names us, so a revocation just after its arrival would rule it out. See also [conn.mayMissCutoff].
func (c *conn) noteAccepted(p *trunk.Packet) {
	s := &c.stragglers
	if len(s.tracks) == 0 || c.room.mayBeLost() {
		return
	}
	for _, t := range s.tracks {
		if t.newest.Video != p.Video || t.newest.Layer != p.Layer {
			continue
		}
		if last := len(t.all) - 1; last >= 0 && t.all[last].Seq == p.Seq && !t.all[last].report && !t.all[last].stalled {
			s.bytes, t.all[last].Payload = s.bytes-len(t.all[last].Payload), nil
		} else {
			t.accepted = append(t.accepted, p.Seq)
		}
	}
}

// endHold makes stragglers of the packets that still await their date as their airing ends.
func (c *conn) endHold(now clock.Time, kind rtc.Kind) {
	for _, p := range slices.Backward(c.held.packets) {
		if held := (straggler{Packet: p, arrived: now - 1, latest: min(now-1, p.Latest())}); kindOf(&p) == kind {
			held.resumes = !p.Video && p.Seq <= c.resumed.seq
			c.stragglers.add(c.stragglers.open(c.offAir[kind][p.Layer].held.ssrc, held), held)
			c.held.bytes -= trunk.RecordHeader + len(p.Payload)
		}
	}
	c.held.packets = slices.DeleteFunc(c.held.packets, func(p trunk.Packet) bool { return kindOf(&p) == kind })
}

// noteReport takes a sender report, which dates the last packets of a speaker who has stopped.
func (s *stragglers) noteReport(now clock.Time, ssrc uint32, r rtc.Reading) {
	if t := s.track(ssrc); t != nil {
		report := straggler{Packet: t.newest.Packet, arrived: now, latest: now, report: true}
		report.Time += int64(int32(r.Time - uint32(report.Time)))
		if report.until(&t.newest) >= capture.MaxFrameGap {
			return // A burst has overtaken it.
		}
		if !t.newest.Unbounded {
			report.floor = t.newest.Latest().Add(t.newest.until(&report))
		}
		if report.Sender = 0; r.NTP != 0 {
			report.Sender = capture.SenderTimeAt(r.NTP.Time())
			s.reported = capture.Bounds{Capture: now, Sender: report.Sender}
		}
		s.add(t, report)
	}
}

// noteRun gives what a speaker has sent to the other relay to their connections here.
func (s *roomState) noteRun(now clock.Time, run *trunk.Run) {
	i, seated := s.seatOf(run.Speaker)
	if seated && s.seats[i].conn != nil {
		s.seats[i].conn.adopt(run)
		s.seats[i].conn.noteRun(now, run)
	}
	for _, c := range s.parted {
		if c.airings().speaker == run.Speaker {
			c.noteRun(now, run)
		}
	}
}

func (c *conn) noteRun(now clock.Time, run *trunk.Run) {
	s, sameClock := &c.stragglers, c.clock.times(run)
	mayBeOurs := sameClock || (c.clock.nameless || run.Clock.Client == 0) && run.Stream.SameClient(c.streamID(0))
	if run.States || c.sendOnly() || !mayBeOurs {
		return
	}
	if len(s.tracks) == 0 {
		if sameClock && now.Sub(c.tie.Capture) >= rtc.Patience {
			c.noteTie(run)
		}
		return
	}
	for p := range run.Packets() {
		if run.Replay && !p.Held {
			continue // The sender's clock may have stood still since.
		}
		if hadSeat := c.parting == nil || c.parting.seated || p.Capture < c.parting.at; sameClock || hadSeat {
			s.movedAt = min(cmp.Or(s.movedAt, never), p.Capture)
		}
		if sameClock && !p.Unbounded && p.Sender != 0 {
			s.tieEarly(p.Bounds)
		}
	}
	if sameClock && run.Clock.Reported != 0 {
		s.tieLate(capture.Bounds{Capture: now.Add(-run.Clock.Age), Sender: run.Clock.Reported})
	}
}

// noteTie remembers how the sender's clock stood to ours before any stall. It may stand still later, so that gives only lower bounds.
func (c *conn) noteTie(run *trunk.Run) {
	for p := range run.Packets() {
		if !p.Video && !p.Unbounded && p.Sender != 0 {
			c.tie = p.Bounds
			return
		}
	}
}

// tieEarly keeps whichever bounds put the sender's clock earliest on ours. A queue inside the sender makes a packet's too late.
func (s *stragglers) tieEarly(b capture.Bounds) {
	if s.early.Sender == 0 || b.Earliest() < s.early.At(b.Sender).Earliest() {
		s.early = b
	}
}

// tieLate takes the arrival of a report at the other relay, and keeps the quickest of those that were written after all of ours.
func (s *stragglers) tieLate(b capture.Bounds) {
	if s.late.Sender == 0 || s.late.Sender.Sub(s.reported.Sender) < 0 || b.Latest() < s.late.At(b.Sender).Latest() {
		s.late = b
	}
}

// bestTie returns what ties the clock of a speaker who has left us to ours at the latest.
// The other relay's first reports may have waited in the same stall, so they count only after a wait.
func (s *stragglers) bestTie(leftAt clock.Time, waited bool) capture.Bounds {
	switch {
	case s.emptiedAt > leftAt:
		return s.reported
	case waited:
		return s.late
	}
	return capture.Bounds{}
}

// dateBySender is for a speaker who left us before their backlog had drained. It goes by their own clock.
func (s *stragglers) dateBySender(late capture.Bounds, encoding [rtc.Kinds]time.Duration) (dated bool) {
	for _, t := range s.tracks {
		for i := range t.all {
			// Only a report gives an upper bound. A packet's Sender is too early if its timestamps have stood still since the last.
			switch p := &t.all[i]; {
			case p.Sender == 0:
			case p.report && late.Sender != 0 && late.Sender.Sub(p.Sender) >= 0: // After the tie, the clock may have stood still.
				p.latest, dated = min(p.latest, max(p.floor, late.At(p.Sender).Latest())), true
			case !p.report && s.early.Sender != 0:
				p.raise(s.early.At(p.Sender).Earliest().Add(-encoding[kindOf(&p.Packet)]))
			}
		}
	}
	return dated
}

// encodings returns for how long the sender may have kept each kind of media before it gave it a time.
func (c *conn) encodings() [rtc.Kinds]time.Duration {
	if c.muxed && !c.prompt {
		return [rtc.Kinds]time.Duration{c.encoding, c.encoding}
	}
	return [rtc.Kinds]time.Duration{rtc.Video: c.encoding}
}

// raise takes a lower bound, unless that contradicts an upper one.
func (p *straggler) raise(earliest clock.Time) {
	if earliest <= min(p.latest, p.Latest()) {
		p.earliest = max(p.earliest, earliest)
	}
}

// dateByMove is for a speaker who left us in the stall, so that nothing has come behind their last packets. If those
// end, by their own bounds, just where the other relay's begin, then their timestamps have not stood still.
func (s *stragglers) dateByMove() (dated bool) {
	if slices.ContainsFunc(s.tracks, func(t *stragglingTrack) bool { return t.newest.Capture.Sub(s.movedAt) > capture.MaxFrameGap }) {
		return false // They have come back, and another track's end may match by chance.
	}
	for _, t := range s.tracks {
		if t.newest.Capture.Sub(s.movedAt).Abs() > capture.MaxFrameGap {
			continue
		}
		for i := range t.all {
			p := &t.all[i]
			sameClock := (t.newest.Capture.Sub(p.Capture) - p.until(&t.newest)).Abs() <= maxGain
			if p.Payload != nil && sameClock && p.Capture < s.movedAt {
				p.latest, dated = min(p.latest, p.Latest()), true
			}
		}
	}
	return dated
}

// until returns the media time from p to another packet of its track.
func (p *straggler) until(next *straggler) time.Duration {
	return p.Codec().Time(next.Time).Sub(p.Codec().Time(p.Time))
}

// date narrows each packet's bounds by those of the next. An encoder's timestamps may jump ahead, so its gaps say nothing.
func (t *stragglingTrack) date(encoder bool) {
	slices.SortStableFunc(t.all, func(a, b straggler) int { return cmp.Compare(a.Seq, b.Seq) })
	longestGap := consentLife
	if encoder {
		longestGap = capture.MaxFrameGap
	}
	var packet *straggler // the next that is no report
	for i := len(t.all) - 2; i >= 0; i-- {
		p, next := &t.all[i], &t.all[i+1]
		if !next.report {
			packet = next
		}
		gap := p.until(next)
		if gap <= -capture.MaxFrameGap || gap >= longestGap {
			packet = nil
			continue
		}
		if p.latest = min(p.latest, next.latest.Add(-gap)); packet != nil && !packet.resumes {
			p.raise(dating{&packet.Packet, packet.earliest}.of(&p.Packet))
		}
	}
}

// settleStragglers logs those that have proved to be from an airing, once their backlog has drained, and forgets those that cannot.
func (c *conn) settleStragglers(now clock.Time) {
	if now.Sub(c.references.of) > consentLife {
		c.references = references{}
	}
	s := &c.stragglers
	if len(s.tracks) == 0 {
		return
	}
	// A backlog that ends in silence may have been cut short. The other relay then gets a moment to date it better.
	moment := 2 * rtc.Patience
	if c.room.spec.ended || c.room.spec.logOnly { // It gets nothing more, and the cell may be stopped.
		moment = tidyEvery
	}
	drained := s.gainedAt != 0 && (max(c.rtpAt, s.emptiedAt).Sub(s.gainedAt) >= tidyEvery || now.Sub(s.gainedAt) > moment)
	if now.Sub(c.rtpAt) > min(moment, rtc.Patience) {
		if now.Sub(c.tie.Capture) < consentLife {
			s.early = cmp.Or(s.early, c.tie) // The speaker has hung up, or has stalled again.
		}
		waited := now.Sub(c.rtpAt) > moment-tidyEvery // That is no later than a backlog that was cut short counts as drained.
		byMove, bySender := s.dateByMove(), s.dateBySender(s.bestTie(c.rtpAt, waited), c.encodings())
		drained = drained || byMove || bySender
	}
	var unseated seat // Nobody listens to its streams.
	s.bytes = 0
	s.tracks = slices.DeleteFunc(s.tracks, func(t *stragglingTrack) bool {
		t.date(c.sendOnly())
		slices.Sort(t.accepted)
		// A backlog that drains slowly shows its gains far apart.
		drained := drained && (now.Sub(t.newest.arrived) >= capture.MaxFrameGap || !c.capture.Draining(t.ssrc))
		open := t.all[:0]
		for _, p := range t.all {
			_, accepted := slices.BinarySearch(t.accepted, p.Seq)
			if p.aired = p.aired || accepted; p.aired && !c.mayMissCutoff(now, &p) {
				p.Payload = nil
			}
			in, ok := c.airingOf(&p)
			ok = ok && (!p.aired || drained && in.to != never)
			mayYetAir := in.to == never && c.parting == nil
			if byArrival := s.gainedAt == 0 && p.arrived < in.to && !mayYetAir; ok && (drained || byArrival) {
				for _, p := range append(c.referencesOf(&in, &p), p) {
					c.logStraggler(now, &unseated, &in, p)
				}
				p.Payload = nil
			} else if p.Payload != nil && c.hopeless(now, &p) {
				p.Payload = nil
			}
			if p.Payload != nil || len(open) > 0 {
				open, s.bytes = append(open, p), s.bytes+p.size()
			}
		}
		t.all, t.accepted = slices.Delete(t.all, len(open), len(t.all)), nil
		return len(open) == 0
	})
	unseated.endStreams(func(*stream) bool { return true })
	if len(s.tracks) == 0 {
		*s = stragglers{}
	}
}

// mayMissCutoff reports whether a straggler that has gone on air may have to be logged again, with the proof of its age.
// The news of a revocation can be so slow that a backlog comes ahead of it, and yet after its cutoff.
func (c *conn) mayMissCutoff(now clock.Time, p *straggler) bool {
	if c.stragglers.gainedAt == 0 {
		return p.stalled && now.Sub(p.arrived) < promptAge
	}
	return p.stalled && (now.Sub(p.arrived) < newsTime || p.arrived < c.airings().until(kindOf(&p.Packet)))
}

// hopeless reports whether no later evidence, and no late news of an unmute, is expected to show a straggler to be from on air.
func (c *conn) hopeless(now clock.Time, p *straggler) bool {
	waited, kind := now.Sub(p.arrived), kindOf(&p.Packet)
	if min(p.earliest, p.latest) < c.airings().until(kind) {
		return waited > consentLife
	}
	if present, onAir := c.presentAiring(kind); onAir && p.latest >= present.from && c.stragglers.gainedAt != 0 {
		return waited > consentLife
	}
	return c.parting != nil || waited > newsTime
}

// airingOf returns the airing within which a straggler was surely captured.
func (c *conn) airingOf(p *straggler) (_ airing, found bool) {
	if p.Payload == nil {
		return airing{}, false
	}
	// A backlog in the sender shows only in its latest. That is within an RTT of the truth, and the handshake took at least one.
	byLatest := max(c.left(capture.Bounds{Capture: p.latest}), p.latest.Add(-max(c.secured.Sub(c.greeted), capture.DefaultRTT)))
	earliest := min(p.earliest, byLatest).Add(-senderLag)
	// Mixers and stores enforce a pause by one time for each frame, and a straggler's may be seconds too late.
	if lead := c.core().lead; p.Video && c.airings().pausedIn(earliest.Add(lead), p.latest.Add(lead)) {
		return airing{}, false
	}
	if in, onAir := c.presentAiring(kindOf(&p.Packet)); onAir && in.from <= earliest {
		return in, true
	}
	for _, in := range slices.Backward(c.airings().ended[kindOf(&p.Packet)]) { // Two overlap if we heard of a mute only with its unmute.
		if in.from <= earliest && p.latest < in.to {
			return in, true
		}
	}
	return airing{}, false
}

// logStraggler gives the log and the subscribers one more packet of an airing's stream. Mixers and stores go by its upper bound.
func (c *conn) logStraggler(now clock.Time, unseated *seat, in *airing, p straggler) {
	s, id := c.room, c.streamID(in.since)
	st := unseated.find(id)
	if st == nil {
		st = s.announce(c.seat, packetlog.Origin{Source: s.spec.source, Speaker: c.airings().speaker, Stream: id, Local: true})
		st.inherit(c.stream)
		st.encoder, unseated.streams = c.sendOnly(), append(unseated.streams, st)
	}
	if p.Unbounded || p.latest.Sub(p.Latest()).Abs() > maxGain {
		p.Capture = p.latest.Add(-p.Error)
	}
	if p.Held, p.Straggler, p.Slack = true, true, 0; p.Video {
		p.Unmutes = in.unmutes
	}
	c.agedAt, st.clock = now, c.clock
	unseated.accept(now, st, &p.Packet, true)
}
