package relay

import (
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	// maxAudioGap is the longest run of missing audio packets that a listener sees as a gap in the sequence numbers.
	// A longer one is closed up, because nothing will fill it.
	maxAudioGap = 50
	// audioLeadIn is how many packets a slot's first may have overtaken.
	audioLeadIn = 3
	// usualPacket is a packet's length where the stream does not show it.
	usualPacket = 20 * time.Millisecond
	// An Opus packet of at most dtxSize bytes opens a pause, in which no more are sent.
	dtxSize = 2
	// maxLead is how far a slot's timestamps may run ahead of the clock. They do if a stream's first packet was older than it seemed.
	maxLead = 400 * time.Millisecond
	// sentAudioSize is how many of a slot's audio packets have a record: over a second of 20 ms packets.
	sentAudioSize = 64

	// RED is made just deep enough that at most residualLoss of the packets are lost with all their copies. The two
	// hops together then stay under the promised 1% of concealed audio.
	residualLoss = 0.005
	maxREDDepth  = 3
)

// An audioSlot forwards audio as it comes, gaps included, since a late packet holds up no other.
// It adds a fixed offset to the sequence numbers of each source.
type audioSlot struct {
	numbering
	audioSource
	codec rtc.Codec
	// until is where the newest packet's timestamp lies on the clock.
	until clock.Time
	// skipping says that a packet was over maxLead ahead, so that the slot sends no newer one until it takes the stream up anew.
	// If it sent those that jitter leaves just under maxLead, it would stay that far ahead, and drop the others for good.
	skipping bool
	// former is the source before the speaker's move, or nil. It has the numbers below first, as its last packets may yet be repaired.
	former *audioSource
	sent   *[sentAudioSize]sentAudio // nil before the first packet
	// plain says that the listener has neither RED nor transport-cc. A packet that is never padded then needs no record.
	plain bool
}

// An audioSource is a stream as one slot numbers it.
type audioSource struct {
	from       *stream
	first      rtc.Seq // the first sequence number of this source
	seqOffset  int64
	timeOffset uint32
}

type sentAudio struct {
	wireRecord
	seq uint32
}

// forward returns the header with which to send p, unless p is from before the slot took up its stream.
func (s *audioSlot) forward(now clock.Time, from *stream, p *trunk.Packet) (rtc.Header, bool) {
	onRoomClock := uint32(p.Codec().Ticks(min(p.Capture, now))) // A listener is not to wait for a slow encoder's video.
	onClock := func(ticks uint32) clock.Time {
		return now + p.Codec().Time(int64(int32(ticks-uint32(p.Codec().Ticks(now)))))
	}
	step := rtc.Seq(p.Seq+s.seqOffset) - s.newest
	ahead := s.from == from && step > 0 && (s.skipping || onClock(s.header(p).Time).Sub(now) > maxLead)
	if ahead && s.until.Sub(now) > maxLead/2 {
		s.skipping = true
		return rtc.Header{}, false // The rest of a backlog is left out, and the slot then takes the stream up anew.
	}
	if s.from != from || step > maxAudioGap || ahead {
		var tail rtc.Seq
		if s.former = nil; s.from != nil && s.from != from && !s.from.ended && s.from.speaker == from.speaker {
			former := s.audioSource
			// The timestamps leave that time open in any case, so the free numbers conceal nothing more.
			s.former, tail = &former, rtc.Seq(s.from.missingTail(int64(s.newest)-s.seqOffset, p))
		}
		s.from, s.codec, s.first, s.skipping = from, p.Codec(), s.newest+1+tail, false
		start := max(min(p.Capture, now), s.until.Add(audioFrameCost))
		s.seqOffset, s.timeOffset = int64(s.first)-p.Seq, uint32(p.Codec().Ticks(start)-p.Time)
		// Before a slot's first packet, sequence numbers can be kept free without making a gap.
		if s.newest == 0 && !from.audio.get(p.Seq-1, &trunk.Packet{}) {
			s.seqOffset += audioLeadIn
		}
	}
	h := s.header(p)
	if h.Seq > s.newest {
		s.newest, s.skew, s.until = h.Seq, h.Time-onRoomClock, onClock(h.Time)
	}
	s.note(now, h.Seq, len(p.Payload))
	return h, h.Seq >= s.first
}

// missingTail returns how many packets were captured between one of the stream's and p, which opens the speaker's next after a move.
func (s *stream) missingTail(seq int64, p *trunk.Packet) int {
	var last, before trunk.Packet
	if !s.audio.get(seq, &last) || len(last.Payload) <= dtxSize {
		return 0
	}
	gap, length := p.Capture.Sub(last.Capture), usualPacket
	if p.Sender != 0 && last.Sender != 0 {
		gap = p.Sender.Sub(last.Sender)
	} else if p.Unbounded { // Its estimate only assumes an RTT. The path is more likely as long as the last.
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

// nackTail asks a speaker for the audio that they lost just before they moved to the other relay, where p has arrived.
// Nothing follows such a loss here, so by ourselves we could only guess at one packet in each RTT.
func (c *conn) nackTail(now clock.Time, p *trunk.Packet) {
	core, r := c.core(), c.receivers[rtc.Audio]
	if n := c.stream.missingTail(c.stream.audio.newest, p); n > 1 {
		core.missing = r.SuspectTail(now, n, core.missing[:0])
		core.counts[countNACKed] += uint64(n)
		c.sendQueued(now, rtc.AppendNack(core.feedback[:0], rtc.RelaySSRC, r.SSRC(), core.missing))
	}
}

// forwardLate returns the header for a packet of a stream that its speaker has left, if the slot has a number for it.
func (s *audioSlot) forwardLate(now clock.Time, from *stream, p *trunk.Packet) (rtc.Header, bool) {
	if s.former == nil || s.former.from != from {
		return rtc.Header{}, false
	}
	h := s.former.header(p)
	if s.sourceOf(h.Seq) != s.former {
		return h, false
	}
	s.note(now, h.Seq, len(p.Payload))
	return h, true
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

func (s *audioSource) header(p *trunk.Packet) rtc.Header {
	return rtc.Header{Seq: rtc.Seq(p.Seq + s.seqOffset), Time: uint32(p.Time) + s.timeOffset, CSRC: uint32(s.from.speaker), Marker: p.Marker}
}

// get sets p to the packet with a sequence number, if it is still held.
func (s *audioSlot) get(seq rtc.Seq, p *trunk.Packet) bool {
	source := s.sourceOf(seq)
	return source != nil && source.from.audio.get(int64(seq)-source.seqOffset, p)
}

// again finds a packet that the listener has NACKed, and how it was first sent.
func (s *audioSlot) again(wire uint16, p *trunk.Packet) (h rtc.Header, first wireRecord, ok bool) {
	seq := s.newest.Widen(wire)
	if s.sent == nil || !s.get(seq, p) {
		return h, first, false
	}
	sent := s.sent[seq%sentAudioSize]
	if s.plain && seq <= audioLeadIn { // It may have come since the last tick.
		sent = sentAudio{seq: uint32(seq)}
	}
	return s.sourceOf(seq).header(p), sent.wireRecord, sent.seq == uint32(seq)
}

// holds reports whether a packet could be retransmitted.
func (s *audioSlot) holds(wire uint16) bool {
	_, _, ok := s.again(wire, &trunk.Packet{})
	return ok
}

// record returns a fresh record for a packet that is sent for the first time.
func (s *audioSlot) record(seq rtc.Seq) *wireRecord {
	if s.sent == nil {
		s.sent = new([sentAudioSize]sentAudio)
	}
	sent := &s.sent[seq%sentAudioSize]
	*sent = sentAudio{seq: uint32(seq)}
	return &sent.wireRecord
}

// redDepth returns how many earlier packets each audio packet should carry on a link with so much random loss.
func redDepth(loss float64) (depth uint8) {
	for residual := loss; residual > residualLoss && depth < maxREDDepth; residual *= loss {
		depth++
	}
	return depth
}

// deliverAudio queues the audio that has come from a seat since the last tick, and returns the number of packets.
func (c *conn) deliverAudio(now clock.Time, slot int, source *seat) (sent int) {
	d, out := c.downlink, &c.core().outbox
	var p trunk.Packet
	for _, audio := range source.audios {
		if !audio.from.audio.get(audio.seq, &p) {
			continue
		}
		if _, ok := c.formats.SlotType(p.Codec()); !ok {
			continue
		}
		if !c.mayGet(now, audio.from, &p) {
			continue
		}
		forward := (*audioSlot).forward
		if audio.late {
			forward = (*audioSlot).forwardLate
		}
		h, ok := forward(&d.audios[slot], now, audio.from, &p)
		if !ok {
			continue
		}
		next := outgoing{header: c.address(h, slot, &p), payload: p.Payload, record: d.audios[slot].record(h.Seq)}
		d.audios[slot].plain = c.formats.SlotRED == [rtc.Codecs]uint8{} && next.header.TransportID == 0
		if c.formats.SlotRED[p.Codec()] != 0 {
			next.record.redDepth = c.addRED(now, &next, slot, &p, d.bandwidth.redDepth())
		}
		// The loss of a slot's first packets leaves no gap, so the listener would not NACK them. They go twice, alike.
		twice := h.Seq <= audioLeadIn
		next.paddable, next.audio = !twice && !d.bandwidth.Limited(), true
		if out.add(next); twice {
			next.repeat = true
			out.add(next)
		}
		d.repair.budget.media += float32(len(p.Payload))
		d.bandwidth.audioPayloads.bytes += len(p.Payload)
		d.bandwidth.audioHeaders.bytes += next.header.Overhead() + udpOverhead
		sent++
	}
	return sent
}

// addRED makes next, which holds p, carry up to depth of the packets before it too. It returns how many of those the
// slot holds. Called again with that depth, it gives the same bytes or returns less.
func (c *conn) addRED(now clock.Time, next *outgoing, slot int, p *trunk.Packet, depth uint8) uint8 {
	s, out := &c.downlink.audios[slot], &c.core().outbox
	blocks := make([]rtc.REDBlock, 0, maxREDDepth)
	var earlier trunk.Packet
	for seq := next.header.Seq - 1; len(blocks) < int(depth) && s.sourceOf(seq) == s.sourceOf(next.header.Seq) && s.get(seq, &earlier); seq-- {
		if !c.mayGet(now, s.sourceOf(seq).from, &earlier) {
			break
		}
		blocks = append(blocks, rtc.REDBlock{Payload: earlier.Payload, Age: uint32(p.Time - earlier.Time)})
	}
	if len(blocks) > 0 {
		next.payload = out.keep(rtc.AppendRED(out.space(), next.header.Type, p.Payload, blocks...))
		next.header.Type = c.formats.SlotRED[p.Codec()]
	}
	return uint8(len(blocks))
}

// audioAgain returns a NACKed audio packet exactly as it was first sent. Audio has no RTX, so the SRTP nonce is the same.
func (c *conn) audioAgain(slot int, q request) (outgoing, bool) {
	var p trunk.Packet
	s := &c.downlink.audios[slot]
	h, first, ok := s.again(q.seq, &p)
	if !ok || !c.mayGet(q.at, s.sourceOf(h.Seq).from, &p) {
		return outgoing{}, false
	}
	h.TransportSeq = first.transportSeq
	again := outgoing{header: c.address(h, slot, &p), payload: p.Payload, padding: first.padding, repeat: true}
	ok = c.addRED(q.at, &again, slot, &p, first.redDepth) == first.redDepth
	return again, ok
}
