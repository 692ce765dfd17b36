package rtc

import "kiteline.dev/kiteline/internal/clock"

// A Codec is what a stream's payloads hold. Each has an RTP clock of its own.
type Codec uint8

// The codecs that a speaker may send.
const (
	PCMU Codec = iota
	Opus
	H264
)

// rate returns the RTP clock's ticks in a second.
func (c Codec) rate() int64 { return [...]int64{PCMU: 8000, Opus: 48000, H264: 90000}[c] }

// Time returns the moment that is so many ticks after time's zero.
func (c Codec) Time(ticks int64) clock.Time {
	rate := c.rate()
	return clock.Time(ticks/rate*1e9 + ticks%rate*1e9/rate)
}

// Ticks is the inverse of Time.
func (c Codec) Ticks(t clock.Time) int64 { return int64(t)/1e9*c.rate() + int64(t)%1e9*c.rate()/1e9 }

// pcmuType is fixed by RFC 3551. Every other payload type is agreed on, and is never 0.
const pcmuType = 0

// Formats are the numbers that a connection has agreed on. Those that it may do
// without are 0 if they were not offered.
type Formats struct {
	// Media is the payload types in which the speaker sends, and Sound the codec of the first.
	Media      [Kinds]uint8
	AudioCodec Codec
	// These are for the uplink only.
	RED         uint8 // the payload type of redundant audio
	FEC         uint8 // the payload type of FlexFEC for video
	RTX         uint8 // the payload type of RTX for video
	TransportCC uint8 // the header extension of transport-wide sequence numbers
	FIR         bool  // keyframes may be requested by FIR, and not only by PLI
	// SlotOpus is the payload type in which the slots take Opus. They all take PCMU.
	SlotOpus uint8
}

// Codec returns the codec in which the speaker sends a kind.
func (f Formats) Codec(kind Kind) Codec {
	if kind == Video {
		return H264
	}
	return f.AudioCodec
}

// KindOf returns the kind of the speaker's stream that a payload type belongs to.
func (f Formats) KindOf(payloadType uint8) (kind Kind, ok bool) {
	switch agreed := payloadType != pcmuType; {
	case payloadType == f.Media[Audio], agreed && payloadType == f.RED:
		return Audio, true
	case agreed && (payloadType == f.Media[Video] || payloadType == f.FEC || payloadType == f.RTX):
		return Video, true
	}
	return 0, false
}

// SlotType returns the payload type in which the slots take a codec, if they do.
func (f Formats) SlotType(c Codec) (payloadType uint8, ok bool) {
	payloadType = [...]uint8{PCMU: pcmuType, Opus: f.SlotOpus, H264: f.Media[Video]}[c]
	return payloadType, c == PCMU || payloadType != 0
}

// StartsKeyframe reports whether an H.264 payload (RFC 6184) opens a keyframe.
// WebRTC senders put a sequence parameter set before every one.
func StartsKeyframe(payload []byte) bool {
	const typeMask, sequenceParameters, aggregate = 0x1f, 7, 24
	if len(payload) == 0 {
		return false
	}
	if payload[0]&typeMask != aggregate {
		return payload[0]&typeMask == sequenceParameters
	}
	for b := payload[1:]; len(b) > 2; b = b[min(len(b), 2+int(be.Uint16(b))):] {
		if b[2]&typeMask == sequenceParameters {
			return true
		}
	}
	return false
}
