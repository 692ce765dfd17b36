package relay

import (
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/trunk"
)

const (
	// maxAudioGap is the longest run of missing sound that a listener gets to see
	// as a hole. A longer one is closed up, as nothing will fill it.
	maxAudioGap = 50
	// audioLeadIn is how many packets a slot's first may have overtaken.
	audioLeadIn = 3

	// maxCatchUp is how many packets a listener may be sent to bring them from a
	// held keyframe to the present. Past it a new keyframe costs less.
	maxCatchUp = 150
	// sentSize is how many of a slot's video packets can be resent: over a second's
	// worth at the most that a speaker may send. It is a power of two.
	sentSize = 256
	// frameStep, a millisecond, parts frames that would share a timestamp or run backward.
	frameStep = 90
	// rewindSpacing bounds what a listener's keyframe requests cost us.
	rewindSpacing = time.Second
)

// A numbering is one SSRC as a listener sees it: continuous, whoever is behind it.
// Its timestamps follow the room clock, so they need no care at a change of source.
type numbering struct {
	newest rtc.Seq
	bytes  uint32
	skew   uint32 // of the timestamps from the room clock
	// When the last few packets were first sent, in milliseconds that wrap.
	sentAt [16]uint16
}

func millis(t clock.Time) uint16 { return uint16(t / clock.Time(time.Millisecond)) }

func (n *numbering) note(now clock.Time, seq rtc.Seq, p *trunk.Packet) {
	n.sentAt[uint(seq)%uint(len(n.sentAt))] = millis(now)
	n.bytes += uint32(len(p.Payload))
}

// sentBy reports whether a packet had been sent by time t, as far as we can tell.
func (n *numbering) sentBy(t clock.Time, wire uint16) bool {
	back := int(int16(uint16(n.newest) - wire))
	return back >= len(n.sentAt) || back >= 0 && int16(millis(t)-n.sentAt[int(wire)%len(n.sentAt)]) >= 0
}

func (n *numbering) reading(now clock.Time, codec rtc.Codec) rtc.Reading {
	return rtc.Reading{NTP: rtc.NTPAt(now), Time: uint32(codec.Ticks(now)) + n.skew, Packets: uint32(n.newest), Bytes: n.bytes}
}

// A audioSlot passes sound on as it comes, holes and all, since a late packet
// holds up no other. It adds a fixed offset to the numbers of each source.
type audioSlot struct {
	numbering
	from       *stream
	codec      rtc.Codec
	first      rtc.Seq // the first number of this source
	seqOffset  int64
	timeOffset uint32
}

// forward returns the header with which to pass p on, unless p is from before the
// slot took up its stream.
func (s *audioSlot) forward(now clock.Time, from *stream, p *trunk.Packet) (rtc.Header, bool) {
	onRoomClock := uint32(p.Codec().Ticks(p.Capture))
	if s.from != from || rtc.Seq(p.Seq+s.seqOffset)-s.newest > maxAudioGap {
		s.from, s.codec, s.first = from, p.Codec(), s.newest+1
		s.seqOffset, s.timeOffset = int64(s.first)-p.Seq, onRoomClock-uint32(p.Time)
		// Before a slot's first packet, numbers can be kept free without making a hole.
		if s.newest == 0 && !from.get(rtc.Audio, p.Seq-1, &trunk.Packet{}) {
			s.seqOffset += audioLeadIn
		}
	}
	h := s.header(p)
	if h.Seq > s.newest {
		s.newest, s.skew = h.Seq, h.Time-onRoomClock
	}
	s.note(now, h.Seq, p)
	return h, h.Seq >= s.first
}

func (s *audioSlot) header(p *trunk.Packet) rtc.Header {
	return rtc.Header{Seq: rtc.Seq(p.Seq + s.seqOffset), Time: uint32(p.Time) + s.timeOffset, Marker: p.Marker}
}

// again finds a packet that the listener asks for.
func (s *audioSlot) again(wire uint16, p *trunk.Packet) (rtc.Header, bool) {
	seq := s.newest.Widen(wire)
	if s.from == nil || seq < s.first || seq > s.newest || !s.from.get(rtc.Audio, int64(seq)-s.seqOffset, p) {
		return rtc.Header{}, false
	}
	return s.header(p), true
}

// holds reports whether a packet could be sent again.
func (s *audioSlot) holds(wire uint16) bool {
	var p trunk.Packet
	_, ok := s.again(wire, &p)
	return ok
}

// A videoSlot reads its source's chain, from a keyframe on, and numbers what it
// sends without gaps.
type videoSlot struct {
	numbering
	from      *stream
	next      int64      // the next of its packets to send
	notBefore clock.Time // no keyframe older than this will do for a start
	rewound   clock.Time

	midFrame bool
	time     int64 // the timestamp of the newest frame

	// What was sent is remembered exactly, because a resend has the same nonce.
	// Packets before switched came from the earlier stream.
	sent            *[sentSize]sentPacket
	sending, before *stream
	switched, begun rtc.Seq
}

type sentPacket struct {
	seq     uint32 // the low bits of its number in the source
	time    uint32
	padding uint8
}

// follow points the slot at a source, and reports whether there is anything to send.
func (s *videoSlot) follow(source *stream) bool {
	if source == nil {
		s.from = nil
		return false
	}
	c := &source.chain
	if s.from == source && s.next >= c.start && c.end-s.next <= 2*maxCatchUp {
		return s.next < c.end
	}
	return s.start(source)
}

// start opens with the source's last keyframe if that will do, and otherwise
// wishes for a new one.
func (s *videoSlot) start(source *stream) bool {
	c := &source.chain
	var p trunk.Packet
	if c.key.seq < c.start || c.key.capture < s.notBefore || c.end-c.key.seq > maxCatchUp || !source.get(rtc.Video, c.key.seq, &p) {
		// A chain that has just skipped to a keyframe is about to have one.
		s.from, source.keyframe.wanted = nil, source.keyframe.wanted || c.end > c.start
		return false
	}
	s.from, s.next, s.midFrame = source, c.key.seq, false
	if s.time < rtc.H264.Ticks(c.key.capture.Add(-rtc.Patience)) {
		s.sending = nil // what they missed before so long a break is not worth resending
	}
	if s.sending != source {
		s.before, s.sending = s.sending, source
		s.begun, s.switched = s.switched, s.newest+1
	}
	if s.sent == nil {
		s.sent = new([sentSize]sentPacket)
	}
	return true
}

// take sets p to the next packet to send, and returns its header and its record. It passes over
// the frames of a codec that the listener lacks. A source changes its codec only at a keyframe.
func (s *videoSlot) take(now clock.Time, formats *rtc.VideoFormats, p *trunk.Packet) (rtc.Header, *sentPacket) {
	for s.next < s.from.chain.end {
		if !s.from.get(rtc.Video, s.next, p) {
			s.from = nil
			break
		}
		if s.next++; len(p.Payload) == 0 && !p.Marker || !formats.Has(p.Codec()) {
			continue
		}
		if !s.midFrame {
			s.time = max(s.time+frameStep, rtc.H264.Ticks(p.Capture))
		}
		s.midFrame = !p.Marker
		s.newest++
		s.note(now, s.newest, p)
		sent := &s.sent[s.newest%sentSize]
		*sent = sentPacket{seq: uint32(p.Seq), time: uint32(s.time)}
		return rtc.Header{Seq: s.newest, Time: sent.time, Marker: p.Marker}, sent
	}
	return rtc.Header{}, nil
}

// again finds a packet that the listener asks for, and its padding.
func (s *videoSlot) again(wire uint16, p *trunk.Packet) (h rtc.Header, padding uint8, ok bool) {
	seq, from := s.newest.Widen(wire), s.sending
	if seq < s.switched {
		from = s.before
	}
	if from == nil || seq > s.newest || seq <= s.newest-sentSize || seq < s.begun {
		return h, 0, false
	}
	sent, newest := s.sent[seq%sentSize], from.tracks[rtc.Video].newest
	ok = from.get(rtc.Video, newest-int64(uint32(newest)-sent.seq), p)
	return rtc.Header{Seq: seq, Time: sent.time, Marker: p.Marker}, sent.padding, ok
}

// rewind answers a listener who has lost the chain, from what we hold if possible.
func (s *videoSlot) rewind(now clock.Time) {
	if s.from != nil && now.Sub(s.rewound) >= rewindSpacing {
		s.from, s.rewound = nil, now
	}
}
