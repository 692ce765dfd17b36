package rtc

import (
	"encoding/binary"
	"image"

	"kiteline.dev/kiteline/internal/media/avc"
)

// VideoCodecs are the video codecs that a relay forwards.
var VideoCodecs = [...]Codec{H264, VP8}

// A VideoFormat is the payload types of one video codec and of its RTX. Each is 0 if it was not agreed.
type VideoFormat struct{ Type, RTX uint8 }

// VideoFormats has a format for each video codec, for one direction of a connection.
type VideoFormats [Codecs]VideoFormat

// Has reports whether a codec was agreed.
func (v *VideoFormats) Has(c Codec) bool { return v[c].Type != 0 }

// Find returns the codec that a payload type carries, itself or as RTX.
func (v *VideoFormats) Find(payloadType uint8) (_ Codec, ok bool) {
	for _, c := range VideoCodecs {
		if payloadType != 0 && (payloadType == v[c].Type || payloadType == v[c].RTX) {
			return c, true
		}
	}
	return 0, false
}

// StartsKeyframe reports whether a video payload opens a keyframe. H.264 must have passed an [avc.Ingress].
func StartsKeyframe(c Codec, payload []byte) bool {
	switch {
	case len(payload) == 0:
		return false
	case c == VP8:
		const deltaBit = 1 // of the frame tag, which opens the first partition
		n := vp8DescriptorSize(payload)
		return payload[0]&(vp8Start|vp8Partition) == vp8Start && n < len(payload) && payload[n]&deltaBit == 0
	}
	return avc.FindSPS(payload) != nil
}

// FrameSize returns the size in pixels of the keyframe that a payload opens, or zero if that cannot be read.
func FrameSize(c Codec, payload []byte) image.Point {
	if !StartsKeyframe(c, payload) {
		return image.Point{}
	}
	if c == VP8 {
		// Two little-endian sizes of 14 bits follow the frame tag and the start code (RFC 6386, section 9.1).
		const sizesAt, sizeMask = 6, 1<<14 - 1
		sizes := payload[min(len(payload), vp8DescriptorSize(payload)+sizesAt):]
		if len(sizes) < 4 {
			return image.Point{}
		}
		return image.Pt(int(binary.LittleEndian.Uint16(sizes)&sizeMask), int(binary.LittleEndian.Uint16(sizes[2:])&sizeMask))
	}
	sps, err := avc.ReadSPS(avc.FindSPS(payload))
	if err != nil {
		return image.Point{}
	}
	return image.Pt(sps.Width(), sps.Height())
}

// The fields of the first byte of a VP8 payload descriptor (RFC 7741, section 4.2).
const (
	vp8Extended  = 0x80
	vp8Start     = 0x10
	vp8Partition = 0x07
)

// vp8DescriptorSize returns where the VP8 data begins in a payload that is not empty.
// In a payload that is cut short, that may be past its end.
func vp8DescriptorSize(payload []byte) int {
	const hasPictureID, hasTL0PICIDX, hasTIDOrKeyIndex, longPictureID = 0x80, 0x40, 0x30, 0x80
	if payload[0]&vp8Extended == 0 || len(payload) < 3 {
		return 1 + int(payload[0]>>7)
	}
	n, fields := 2, payload[1]
	if fields&hasPictureID != 0 {
		if n++; payload[2]&longPictureID != 0 {
			n++
		}
	}
	if fields&hasTL0PICIDX != 0 {
		n++
	}
	if fields&hasTIDOrKeyIndex != 0 {
		n++
	}
	return n
}

// AppendPlainVP8 appends a VP8 payload to dst without the optional fields of its descriptor.
//
// Those fields number one encoder's pictures and temporal layers. A receiver that is given them relies on
// them, and may discard frames when they jump, as they would whenever a slot changes its source. Without them it
// orders frames by RTP sequence number, as it does H.264's, and a slot keeps those numbers continuous.
func AppendPlainVP8(dst, payload []byte) []byte {
	if len(payload) == 0 {
		return dst
	}
	return append(append(dst, payload[0]&^vp8Extended), payload[min(len(payload), vp8DescriptorSize(payload)):]...)
}
