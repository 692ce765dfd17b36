package rtc

import (
	"fmt"

	"kiteline.dev/kiteline/internal/media"
)

// A Codec is what a stream's payloads hold. Like Kind, it is the media package's.
type Codec = media.Codec

// The codecs that a speaker may send.
const (
	PCMU   = media.PCMU
	Opus   = media.Opus
	H264   = media.H264
	VP8    = media.VP8
	Codecs = media.Codecs
)

// pcmuType is fixed by RFC 3551. Every other payload type is agreed on, and is never 0.
const pcmuType = 0

// Formats are the payload types and header extension ids that a connection has negotiated. Optional ones are 0 if they were not offered.
// The Slot fields describe the downlink: a slot is the fixed pair of SSRCs on which a speaker receives one other seat.
type Formats struct {
	// Media has the payload type of the speaker's audio, whose codec is AudioCodec, and that of the first of their video codecs.
	Media      [Kinds]uint8
	AudioCodec Codec
	// Camera has the video codecs that the speaker may send, and SlotVideo those that they can receive.
	// Either side may change from one to another at any keyframe.
	Camera, SlotVideo VideoFormats
	// These are for the uplink only.
	RED         uint8 // the payload type of redundant audio
	FEC         uint8 // the payload type of FlexFEC for video
	TransportCC uint8 // the header extension of transport-wide sequence numbers
	SendTime    uint8 // the header extension abs-send-time, of a sender that takes a limit by REMB in place of transport-cc
	AudioLevel  uint8 // the header extension of audio levels
	ColourSpace uint8 // the header extension of the video's colour
	NoVideoNACK bool  // the sender does not retransmit video
	FIR         bool  // keyframes may be requested by FIR, and not only by PLI
	// CaptureTime has, for each kind, the header extension that dates packets by the sender's clock.
	CaptureTime [Kinds]uint8
	// SlotOpus is the payload type in which the slots take Opus. They all take PCMU.
	SlotOpus uint8
	// These are for the slots: the payload type of RED for each audio codec, that of flexfec-03, and for each kind the
	// header extension of transport-wide sequence numbers.
	SlotRED         [Codecs]uint8
	SlotFEC         uint8
	SlotTransportCC [Kinds]uint8
	// SlotPlayoutDelay is the header extension that bounds the video slots' jitter buffers.
	SlotPlayoutDelay uint8

	draftFEC bool // FEC is flexfec-03
}

// OfSlots returns the downlink's formats in the uplink's fields, so that a client can read its slots' PCMU and video with a [Receiver].
func (f Formats) OfSlots() Formats {
	return Formats{Camera: f.SlotVideo, RED: f.SlotRED[PCMU], FEC: f.SlotFEC, draftFEC: true, TransportCC: f.SlotTransportCC[Video]}
}

// Codec returns the codec whose RTP clock the speaker's packets of a kind follow. All video codecs have H.264's.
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
	case agreed && (payloadType == f.Media[Video] || payloadType == f.FEC):
		return Video, true
	}
	if _, ok = f.Camera.Find(payloadType); ok {
		kind = Video
	}
	return kind, ok
}

// checkKinds returns an error, fit to show to the speaker, if [Formats.KindOf] could not tell their audio from their video.
// RFC 9143, section 9.1, forbids such an offer.
func (f Formats) checkKinds() error {
	for _, audio := range []uint8{f.Media[Audio], f.RED} {
		if _, video := f.Camera.Find(audio); video || audio != pcmuType && audio == f.FEC {
			return fmt.Errorf("the offer sends both audio and video as payload type %d; give each format a type of its own", audio)
		}
	}
	return nil
}

// SlotType returns the payload type in which the slots take a codec, if they do.
func (f Formats) SlotType(c Codec) (payloadType uint8, ok bool) {
	payloadType = [Codecs]uint8{PCMU: pcmuType, Opus: f.SlotOpus, H264: f.SlotVideo[H264].Type, VP8: f.SlotVideo[VP8].Type}[c]
	return payloadType, c == PCMU || payloadType != 0
}

// IsBeacon reports whether a packet is an FEC packet with no payload. By those, a speaker that has no media to send shows at
// which relay it listens. No browser sends one, and a relay that does not know of them ignores them.
func (f *Formats) IsBeacon(p Packet) bool {
	return f.FEC != 0 && p.Type == f.FEC && len(p.Payload) == 0
}
