package relay

import (
	"time"

	"kiteline.dev/kiteline/internal/relay/downlink"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	// maxAudioGap is the longest run of missing audio packets that a listener sees as a gap in the sequence numbers.
	// A longer one is closed up, because nothing will fill it.
	maxAudioGap = 50
	// usualPacket is a packet's length where the stream does not show it.
	usualPacket = 20 * time.Millisecond
	// An Opus packet of at most dtxSize bytes opens a pause, in which no more are sent.
	dtxSize = 2
	// maxLead is how far a slot's timestamps may run ahead of the clock. They run ahead if a stream's first
	// packet was older than it seemed.
	maxLead = 400 * time.Millisecond
	// sentAudioSize is how many of a slot's audio packets have a record: over a second of 20 ms packets.
	sentAudioSize = rtc.SealWindow
)

// An audioSlot forwards audio as it comes, gaps included, since a late packet holds up no other.
// It adds a fixed offset to the sequence numbers of each source.
type audioSlot struct {
	numbering
	audioSource
	codec rtc.Codec
	// until is the time on our clock that the newest packet's timestamp stands for.
	until clock.Time
	// skipping says that a packet was over maxLead ahead. The slot then sends nothing newer until it has restarted the stream with fresh
	// offsets. If it sent the packets that jitter leaves just under maxLead, it would stay that far ahead, and drop the others for good.
	skipping bool
	// former is the source from before the speaker's move between relays, or nil. It keeps the sequence numbers below first, since its last
	// packets may yet be retransmitted.
	former *audioSource
	sent   *[sentAudioSize]sentAudio // nil before the first packet
}

// An audioSource is a stream as one slot numbers it.
type audioSource struct {
	from       *stream
	first      rtc.Seq // the first sequence number of this source
	seqOffset  int64
	timeOffset uint32
}

type sentAudio struct {
	downlink.Record
	seq uint32
}

// forward returns the sequence number and timestamp with which to send p. It reports false if p is not to be sent, because it is from
// before the slot took up its stream, or is part of a backlog that the slot skips.
func (s *audioSlot) forward(now clock.Time, from *stream, p *trunk.Packet) (downlink.Place, bool) {
	onRoomClock := uint32(p.Codec().Ticks(min(p.Capture, now))) // Lip sync must not delay a listener's audio.
	onClock := func(ticks uint32) clock.Time {
		return now + p.Codec().Time(int64(int32(ticks-uint32(p.Codec().Ticks(now)))))
	}
	step := rtc.Seq(p.Seq+s.seqOffset) - s.newest
	if p.Held && step <= 0 && s.from != from && s.from != nil && s.from.id.SameConnection(from.id) {
		return downlink.Place{}, false // The listener has had it from backstage, before its relay heard that the speaker was on air.
	}
	ahead := s.from == from && step > 0 && (s.skipping || onClock(s.place(p).Time).Sub(now) > maxLead)
	if ahead && s.until.Sub(now) > maxLead/2 {
		s.skipping = true
		return downlink.Place{}, false // The rest of a backlog is left out, and the slot then takes the stream up anew.
	}
	if s.from != from || step > maxAudioGap || ahead {
		var tail rtc.Seq
		if s.former = nil; s.from != nil && s.from != from && !s.from.ended && s.from.speaker == from.speaker {
			former := s.audioSource
			// We keep numbers free for the packets that the old stream may have lost. The timestamps have a gap there in any case, so the
			// listener conceals no more audio for it.
			s.former, tail = &former, rtc.Seq(s.from.missingTail(int64(s.newest)-s.seqOffset, p))
		}
		s.from, s.codec, s.first, s.skipping = from, p.Codec(), s.newest+1+tail, false
		start := max(min(p.Capture, now), s.until.Add(audioFrameCost))
		s.seqOffset, s.timeOffset = int64(s.first)-p.Seq, uint32(p.Codec().Ticks(start)-p.Time)
		// Before a slot's first packet, sequence numbers can be kept free without making a gap.
		if s.newest == 0 && !from.audio.get(p.Seq-1, &trunk.Packet{}) {
			s.seqOffset += downlink.AudioLeadIn
		}
	}
	at := s.place(p)
	if at.Seq > s.newest {
		s.newest, s.skew, s.until = at.Seq, at.Time-onRoomClock, onClock(at.Time)
	}
	s.bytes += uint32(len(p.Payload))
	return at, at.Seq >= s.first
}

// missingTail returns how many audio packets were captured between the stream's packet seq and p, which is the first packet of the
// speaker's next stream after a move.
func (s *stream) missingTail(seq int64, p *trunk.Packet) int {
	var last, before trunk.Packet
	if !s.audio.get(seq, &last) || len(last.Payload) <= dtxSize {
		return 0
	}
	gap, length := p.Capture.Sub(last.Capture), usualPacket
	if p.Sender != 0 && last.Sender != 0 {
		gap = p.Sender.Sub(last.Sender)
	} else if p.Unbounded { // Its Capture rests on an assumed RTT, so compare arrivals instead.
		gap = p.Latest().Sub(last.Latest())
	}
	if s.audio.get(seq-1, &before) {
		length = max(audioFrameCost, time.Duration(last.Time-before.Time)*time.Second/time.Duration(last.AudioRate()))
	}
	if n := gap.Round(length)/length - 1; n > 0 && n < maxAudioGap {
		return int(n)
	}
	return 0
}

// nackTail NACKs the audio packets that a speaker lost just before moving to the other relay. p is their first packet there. No later
// packet here reveals such a loss, so without p we could only guess at one packet in each RTT.
func (c *conn) nackTail(now clock.Time, p *trunk.Packet) {
	core, r := c.core(), c.receivers[rtc.Audio]
	if n := c.stream.missingTail(c.stream.audio.newest, p); n > 1 {
		core.missing = r.SuspectTail(now, n, core.missing[:0])
		core.counts[countNACKed] += uint64(n)
		c.sendQueued(now, rtc.AppendNack(core.feedback[:0], rtc.RelaySSRC, r.SSRC(), core.missing))
	}
}

// forwardLate returns the place for a packet of a stream that its speaker has left, if the slot has a number for it.
func (s *audioSlot) forwardLate(from *stream, p *trunk.Packet) (downlink.Place, bool) {
	if s.former == nil || s.former.from != from {
		return downlink.Place{}, false
	}
	at := s.former.place(p)
	if s.sourceOf(at.Seq) != s.former {
		return at, false
	}
	s.bytes += uint32(len(p.Payload))
	return at, true
}

// sourceOf returns the source that has a sequence number, or nil. That never changes to another.
func (s *audioSlot) sourceOf(seq rtc.Seq) *audioSource {
	switch {
	case s.from == nil || seq > s.newest:
		return nil
	case seq >= s.first:
		return &s.audioSource
	case s.former != nil && seq >= s.former.first:
		return s.former
	}
	return nil
}

func (s *audioSource) place(p *trunk.Packet) downlink.Place {
	return downlink.Place{Seq: rtc.Seq(p.Seq + s.seqOffset), Time: uint32(p.Time) + s.timeOffset, Speaker: s.from.speaker}
}

// get sets p to the packet with a sequence number, if it is still held.
func (s *audioSlot) get(seq rtc.Seq, p *trunk.Packet) bool {
	source := s.sourceOf(seq)
	return source != nil && source.from.audio.get(int64(seq)-source.seqOffset, p)
}

// find returns the record of a packet that the listener has NACKed, or nil. plain says that the listener's audio has neither RED nor
// transport-cc, so that its records are blank. One of the slot's first packets can then be retransmitted even before the tick has sent it.
func (s *audioSlot) find(wire uint16, plain bool) *downlink.Record {
	seq := s.newest.Widen(wire)
	if s.sent == nil || s.sourceOf(seq) == nil || !s.recent(seq) {
		return nil
	}
	switch sent := &s.sent[seq%sentAudioSize]; {
	case sent.seq == uint32(seq):
		return &sent.Record
	case plain && seq <= downlink.AudioLeadIn && sent.seq == 0 && s.get(seq, new(trunk.Packet)):
		return s.record(seq)
	}
	return nil
}

// recent reports whether a sequence number still has a place of its own in the ring. The cipher would refuse an older one.
func (s *audioSlot) recent(seq rtc.Seq) bool { return s.newest-seq < sentAudioSize }

// again sets p to a packet that has a record, and returns its place and its stream, or no stream if it is no longer held.
func (s *audioSlot) again(wire uint16, p *trunk.Packet) (downlink.Place, *stream) {
	seq := s.newest.Widen(wire)
	if !s.get(seq, p) {
		return downlink.Place{}, nil
	}
	source := s.sourceOf(seq)
	return source.place(p), source.from
}

// record returns the ring's entry for a packet, which overwrites that of an older packet.
func (s *audioSlot) record(seq rtc.Seq) *downlink.Record {
	ring := s.sent // With a copy of the pointer, the compiler need not read the ring's first entry to check it for nil.
	if ring == nil {
		ring = new([sentAudioSize]sentAudio)
		s.sent = ring
	}
	sent := &ring[seq%sentAudioSize]
	sent.seq = uint32(seq)
	return &sent.Record
}

// deliverAudio queues the audio that has come from a seat since the last tick.
func (l *listener) deliverAudio(now clock.Time, slot int, source *seat) {
	s := &l.audios[slot]
	p := &l.room.core.packet
	for _, audio := range source.audios {
		if !audio.from.audio.get(audio.seq, p) || !l.link.Takes(p.Codec()) || !l.mayGet(now, audio.from, p) {
			continue
		}
		var at downlink.Place
		var ok bool
		if audio.late {
			at, ok = s.forwardLate(audio.from, p)
		} else {
			at, ok = s.forward(now, audio.from, p)
		}
		if ok && s.recent(at.Seq) {
			l.link.QueueAudio(now, slot, at, p, s.record(at.Seq))
		}
	}
}

// Earlier implements [downlink.Slots].
func (l *listener) Earlier(now clock.Time, slot int, seq rtc.Seq, p *trunk.Packet, dst []rtc.REDBlock) []rtc.REDBlock {
	s := &l.audios[slot]
	source := s.sourceOf(seq)
	var earlier trunk.Packet
	for seq--; len(dst) < cap(dst) && s.sourceOf(seq) == source && s.get(seq, &earlier) && l.mayGet(now, source.from, &earlier); seq-- {
		dst = append(dst, rtc.REDBlock{Payload: earlier.Payload, Age: uint32(p.Time - earlier.Time)})
	}
	return dst
}
