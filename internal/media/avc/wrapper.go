package avc

import (
	"math/bits"
	"slices"

	mcbits "github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// A wrapped payload is a byte of wrapperType, two bytes that give the size of a STAP-A payload, that payload, and
// then the sender's own. It passes only between nodes and into saved tracks. A listener gets it as several packets.
const (
	wrapperType   = h264.NALUType(30) // RFC 6184 leaves it undefined
	wrapperHeader = 3
)

// unwrap returns the two payloads in a wrapped one. Any other has no prefix.
func unwrap(payload []byte) (prefix, own []byte) {
	if len(payload) <= wrapperHeader || Type(payload) != wrapperType {
		return nil, payload
	}
	end := min(len(payload), wrapperHeader+max(1, int(be.Uint16(payload[1:]))))
	return payload[wrapperHeader:end], payload[end:]
}

// The packets that a listener gets for one payload are counted down to the sender's own.
const ownPart, setsPart, lastBlankPart = 0, 1, 2

// FirstPart returns the number of the first packet that a listener gets for a payload. The last is number 0.
//
// A browser starts to decode only at an IDR picture, and a sender that uses intra refresh never sends a second. So
// a listener who starts at a recovery point first gets a grey IDR picture, which the refresh then paints over.
func FirstPart(payload []byte, starting bool) int {
	prefix, own := unwrap(payload)
	switch {
	case prefix == nil:
		return ownPart
	case !starting || hasIDR(own):
		return setsPart
	}
	return setsPart + len(BlankIDR(FindSPS(prefix)))
}

// Part returns the payload and the marker bit of one of those packets.
func Part(payload []byte, marker bool, part int) ([]byte, bool) {
	prefix, own := unwrap(payload)
	switch part {
	case ownPart:
		return own, marker
	case setsPart:
		return prefix, false
	}
	blank := BlankIDR(FindSPS(prefix))
	return blank[len(blank)-1-(part-lastBlankPart)], part == lastBlankPart
}

func hasIDR(payload []byte) bool {
	if len(payload) < 2 {
		return false
	}
	if Type(payload) == h264.NALUTypeFUA {
		return Type(payload[1:]) == h264.NALUTypeIDR
	}
	return h264.IsRandomAccess(slices.Collect(wholeUnits(payload)))
}

// BlankIDR returns the RTP payloads of a grey IDR picture that fits an SPS, with its parameter sets. It
// returns none for a picture that is over 1080p, or is not progressive 4:2:0.
func BlankIDR(spsUnit []byte) [][]byte {
	const maxMacroblocks, maxFragment, high, chroma420 = 120 * 68, 1100, 100, 1
	sps, err := ReadSPS(spsUnit)
	if err != nil || !sps.FrameMbsOnlyFlag || sps.ProfileIdc >= high && sps.ChromaFormatIdc != chroma420 {
		return nil
	}
	macroblocks := (uint64(sps.PicWidthInMbsMinus1) + 1) * (uint64(sps.PicHeightInMapUnitsMinus1) + 1)
	if macroblocks > maxMacroblocks || max(sps.Log2MaxFrameNumMinus4, sps.Log2MaxPicOrderCntLsbMinus4) > 12 || sps.ID > 31 {
		return nil
	}
	var pps bitWriter
	pps.golomb(0)
	pps.golomb(uint64(sps.ID))
	pps.put(0b00_111_000_111_000, 14) // CAVLC, one slice group, and all else at its default

	var slice bitWriter
	const allIntra, flatMacroblock = 7, 0b00100_1_1_1 // Intra 16x16 with DC prediction, and no residual
	slice.golomb(0)
	slice.golomb(allIntra)
	slice.golomb(0)                                // the PPS
	slice.put(0, int(sps.Log2MaxFrameNumMinus4)+4) // frame_num
	slice.golomb(0)                                // idr_pic_id
	if sps.PicOrderCntType == 0 {
		slice.put(0, int(sps.Log2MaxPicOrderCntLsbMinus4)+4)
	} else if sps.PicOrderCntType == 1 && !sps.DeltaPicOrderAlwaysZeroFlag {
		slice.golomb(0)
	}
	slice.put(0b00_1, 3) // the marking of references, and slice_qp_delta
	for range macroblocks {
		slice.put(flatMacroblock, 8)
	}

	ppsUnit := append([]byte{referenceBits | byte(h264.NALUTypePPS)}, pps.finish()...)
	payloads := [][]byte{appendUnit(appendUnit([]byte{aggregateHeader}, spsUnit), ppsUnit)}
	data := slice.finish()
	for fragment := range slices.Chunk(data, min(maxFragment, len(data)-1)) {
		payloads = append(payloads, append([]byte{referenceBits | byte(h264.NALUTypeFUA), byte(h264.NALUTypeIDR)}, fragment...))
	}
	payloads[1][1] |= fragmentStart
	payloads[len(payloads)-1][1] |= fragmentEnd
	return payloads
}

// A bitWriter writes the body of a NAL unit. No field above has the 22 zeros in a row that would need an escape.
type bitWriter struct {
	data     []byte
	position int
}

func (w *bitWriter) put(value uint64, width int) {
	w.data = append(w.data, make([]byte, (w.position+width+7)/8-len(w.data))...)
	mcbits.WriteBitsUnsafe(w.data, &w.position, value, width)
}

func (w *bitWriter) golomb(value uint64) { w.put(value+1, 2*bits.Len64(value+1)-1) }

func (w *bitWriter) finish() []byte {
	w.put(1, 1)
	return w.data
}
