package avc

import (
	"bytes"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/pion/rtp/codecs"
)

// SplitAnnexB returns the NAL units between a frame's start codes. The library's readers refuse a frame of over 50.
func SplitAnnexB(frame []byte) (units [][]byte) {
	for unit := range bytes.SplitSeq(frame, []byte{0, 0, 1}) {
		if unit = bytes.TrimRight(unit, "\x00"); len(unit) > 0 {
			units = append(units, unit)
		}
	}
	return units
}

// SplitSized returns the NAL units of a frame in which each follows so many bytes of its length, and whether they fill it exactly.
func SplitSized(frame []byte, lengthSize int) (units [][]byte, ok bool) {
	for len(frame) >= lengthSize {
		var size uint64
		for _, b := range frame[:lengthSize] {
			size = size<<8 | uint64(b)
		}
		if frame = frame[lengthSize:]; size > uint64(len(frame)) {
			return nil, false
		}
		// Some encoders put several units, with their start codes, behind one length.
		units, frame = append(units, SplitAnnexB(frame[:size])...), frame[size:]
	}
	return units, len(frame) == 0
}

// Payloads returns a frame's NAL units as RTP payloads of at most so many bytes, without delimiters and filler.
// Neighbours share a payload where they fit. Pion's aggregation would keep only one SPS and one PPS, so it only fragments.
func Payloads(units [][]byte, size int) (payloads [][]byte) {
	fragmenter := codecs.H264Payloader{DisableStapA: true}
	for _, unit := range units {
		if Type(unit) >= h264.NALUTypeSTAPA { // H.264 leaves these types to the transport, and decoders ignore them.
			continue
		}
		for _, next := range fragmenter.Payload(uint16(size), unit) {
			if last := len(payloads) - 1; last >= 0 && fits(payloads[last], next, size) {
				payloads[last] = appendUnit(asAggregate(payloads[last]), next)
			} else {
				payloads = append(payloads, next)
			}
		}
	}
	return payloads
}

// fits reports whether a payload can take in the next. Sets go only with sets and slices with slices, as browsers send them.
func fits(payload, next []byte, size int) bool {
	const overhead = 1 + 2 + 2 // an aggregate's header, and two lengths
	first := Type(payload)
	if first == h264.NALUTypeSTAPA {
		first = Type(payload[3:])
	}
	alike := isSet(first) && isSet(Type(next)) || IsSlice(first) && IsSlice(Type(next))
	return alike && len(payload)+len(next)+overhead <= size
}

func asAggregate(payload []byte) []byte {
	if Type(payload) == h264.NALUTypeSTAPA {
		return payload
	}
	return appendUnit([]byte{aggregateHeader}, payload)
}
