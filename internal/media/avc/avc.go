// Package avc reads H.264 as RTP carries it (RFC 6184), without decoding it.
//
// Senders refresh a picture in many ways. They give the parameter sets with each keyframe, once, on a timer or only
// in the SDP, and a keyframe may be an IDR picture or a recovery point. A speaker's relay reduces all of those to one,
// with an [Ingress]: every keyframe opens with a packet that has all that a new decoder needs. So listeners,
// mixers and saved tracks need no memory of a stream from before the keyframe at which they start.
package avc

import (
	"encoding/binary"
	"errors"
	"iter"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// The fields of the header of a NAL unit, and of a fragment's second byte.
const (
	typeMask                   = 0x1f
	referenceBits              = 0x60
	fragmentStart, fragmentEnd = 0x80, 0x40
)

// firstMacroblockIsZero is the first bit of a slice's header.
const firstMacroblockIsZero = 0x80

var be = binary.BigEndian

// Type returns the type of a NAL unit or an RTP payload that is not empty.
func Type(unit []byte) h264.NALUType { return h264.NALUType(unit[0] & typeMask) }

// IsSlice reports whether units of a type hold a part of a picture.
func IsSlice(t h264.NALUType) bool { return t == h264.NALUTypeIDR || t == h264.NALUTypeNonIDR }

// wholeUnits yields the NAL units in a payload that is no fragment. The last of an aggregate may be cut short.
func wholeUnits(payload []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if Type(payload) != h264.NALUTypeSTAPA {
			yield(payload)
			return
		}
		for b := payload[1:]; len(b) > 2; {
			end := min(len(b), 2+int(be.Uint16(b)))
			if end > 2 && !yield(b[2:end]) {
				return
			}
			b = b[end:]
		}
	}
}

// FindSPS returns the first sequence parameter set in a payload that is not empty, or nil.
func FindSPS(payload []byte) []byte {
	if prefix, _ := unwrap(payload); prefix != nil {
		payload = prefix
	}
	for unit := range wholeUnits(payload) {
		if Type(unit) == h264.NALUTypeSPS {
			return unit
		}
	}
	return nil
}

// ReadSPS reads a sequence parameter set. Some cameras cut theirs short within its VUI, which comes last, and decoders accept that.
// The VUI then has only the fields that came.
func ReadSPS(unit []byte) (sps h264.SPS, err error) {
	if err = sps.Unmarshal(unit); sps.VUI != nil {
		err = nil
	}
	return sps, err
}

// OpensLaterSlice reports whether a payload begins with a slice that is not its picture's first. Some senders set
// the marker bit after every slice, so a marker before such a payload does not end the frame (RFC 6184, section 5.1).
func OpensLaterSlice(payload []byte) bool {
	later := func(unit []byte) bool {
		return len(unit) > 1 && IsSlice(Type(unit)) && unit[1]&firstMacroblockIsZero == 0
	}
	if len(payload) < 2 {
		return false
	}
	if Type(payload) == h264.NALUTypeFUA {
		return payload[1]&fragmentStart != 0 && later(payload[1:])
	}
	for unit := range wholeUnits(payload) {
		return later(unit)
	}
	return false
}

var (
	errFragments   = errors.New("the fragments of an H.264 unit do not fit together")
	errInterleaved = errors.New("the H.264 is in the interleaved packetization mode")
)

// Join returns the NAL units in the RTP payloads of one frame. They may borrow the payloads' memory.
func Join(payloads [][]byte) (units [][]byte, _ error) {
	var partial []byte
	for _, payload := range payloads {
		prefix, payload := unwrap(payload)
		for _, b := range [...][]byte{prefix, payload} {
			switch {
			case len(b) == 0:
			case Type(b) <= h264.NALUTypeSTAPA:
				for unit := range wholeUnits(b) {
					units = append(units, unit)
				}
			case Type(b) != h264.NALUTypeFUA:
				return nil, errInterleaved
			case len(b) < 2 || (b[1]&fragmentStart != 0) != (partial == nil):
				return nil, errFragments
			default:
				if partial == nil {
					partial = []byte{b[0]&^typeMask | b[1]&typeMask}
				}
				if partial = append(partial, b[2:]...); b[1]&fragmentEnd != 0 {
					units, partial = append(units, partial), nil
				}
			}
		}
	}
	if partial != nil {
		return nil, errFragments
	}
	return units, nil
}

// A Slice is the start of a slice's header.
type Slice struct {
	FirstMacroblock int
	Intra, B        bool
}

// ReadSlice reads the header of a slice.
func ReadSlice(unit []byte) (Slice, error) {
	const sliceTypes, bSlice, iSlice = 5, 1, 2
	position := 0
	first, err := bits.ReadGolombUnsigned(unit[1:], &position)
	if err != nil {
		return Slice{}, err
	}
	kind, err := bits.ReadGolombUnsigned(unit[1:], &position)
	return Slice{int(first), kind%sliceTypes == iSlice, kind%sliceTypes == bSlice}, err
}

// The types of SEI message (H.264, annex D).
const userData, recoveryPoint, displayOrientation = 5, 6, 47

// message returns the body of the first SEI message of a type in a NAL unit, or nil.
func message(unit []byte, want int) []byte {
	if len(unit) < 2 || Type(unit) != h264.NALUTypeSEI {
		return nil
	}
	b := h264.EmulationPreventionRemove(unit[1:])
	number := func() (n int) {
		for more := true; more && len(b) > 0; b = b[1:] {
			n, more = n+int(b[0]), b[0] == 0xff
		}
		return n
	}
	for len(b) > 2 {
		kind := number()
		size := number()
		if size = min(size, len(b)); kind == want {
			return b[:size]
		}
		b = b[size:]
	}
	return nil
}

// Recovery reports whether a NAL unit marks its frame as a recovery point. A decoder
// may start there, and its picture is whole so many frames later.
func Recovery(unit []byte) (frames int, ok bool) {
	b := message(unit, recoveryPoint)
	if b == nil {
		return 0, false
	}
	count, err := bits.ReadGolombUnsigned(b, new(0))
	return int(count), err == nil
}

// An Orientation says how to show a picture: mirrored from left to right or not, and then turned.
type Orientation struct {
	Mirrored bool
	Turns    int // quarter turns anticlockwise, from 0 to 3
}

// ReadOrientation returns the display orientation that a NAL unit sets, if it does, to the nearest quarter turn.
func ReadOrientation(unit []byte) (o Orientation, ok bool) {
	const cancel, horizontalFlip, verticalFlip, quarterTurn = 0x80, 0x40, 0x20, 1 << 14
	b := message(unit, displayOrientation)
	if len(b) < 3 || b[0]&cancel != 0 {
		return Orientation{}, len(b) > 0
	}
	angle := int(bits.ReadBitsUnsafe(b, new(3), 16))
	o = Orientation{b[0]&horizontalFlip != 0, (angle + quarterTurn/2) / quarterTurn}
	if b[0]&verticalFlip != 0 {
		o = Orientation{!o.Mirrored, o.Turns + 2}
	}
	o.Turns %= 4
	return o, true
}
