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
		if s.newest == 0 && !from.audio.get(p.Seq-1, &trunk.Packet{}) {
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
	if s.from == nil || seq < s.first || seq > s.newest || !s.from.audio.get(int64(seq)-s.seqOffset, p) {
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
