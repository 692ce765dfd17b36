package real

import (
	"errors"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/pion/rtp/codecs"

	"kiteline.dev/kiteline/internal/media"
)

// errBFrames refuses frames that are not sent in the order of their capture, which the relay and the aligner rely on.
var errBFrames = overLimit("the H.264 video has B-frames; turn them off in the encoder (x264: bframes=0, or tune=zerolatency)")

// readH264 joins a frame's RTP payloads (RFC 6184), and holds the result to the limits.
func readH264(payloads [][]byte, current geometry) (accessUnit, error) {
	var packets codecs.H264Packet
	var data []byte
	for _, payload := range payloads {
		whole, err := packets.Unmarshal(payload)
		if err != nil {
			return accessUnit{}, err
		}
		data = append(data, whole...)
	}
	return inspect(data, current)
}

// inspect checks that Annex B data is one picture, of the stream's current geometry unless it is a keyframe.
// It keeps only parameter sets and slices: SVC's units could describe a larger picture that we would not see.
func inspect(data []byte, current geometry) (accessUnit, error) {
	var units, kept h264.AnnexB
	if err := units.Unmarshal(data); err != nil {
		return accessUnit{}, overLimit("a frame is not H.264 that we accept: %v", err)
	}
	a := accessUnit{key: h264.IsRandomAccess(units), geometry: current}
	mayChange, lastSlice := a.key, -1
	for _, unit := range units {
		switch h264.NALUType(unit[0] & 0x1F) {
		case h264.NALUTypeSPS:
			g, err := readSPS(unit)
			if err != nil {
				return accessUnit{}, err
			}
			if g != a.geometry && !mayChange {
				return accessUnit{}, overLimit("the picture's size changes other than at the start of a keyframe")
			}
			a.geometry, mayChange = g, false
		case h264.NALUTypeIDR, h264.NALUTypeNonIDR:
			first, err := readSliceHeader(unit)
			if err != nil {
				return accessUnit{}, err
			}
			if first <= lastSlice { // A picture's slices come in order.
				return accessUnit{}, overLimit("one RTP frame holds more than one picture")
			}
			lastSlice, mayChange = first, false
		case h264.NALUTypePPS:
		default:
			continue
		}
		kept = append(kept, unit)
	}
	if lastSlice < 0 || a.geometry.codec != media.H264 {
		return accessUnit{}, errors.New("a frame has no slice, or no SPS has come before it")
	}
	var err error
	a.data, err = kept.Marshal()
	return a, err
}

// readSPS returns the geometry of a sequence parameter set.
func readSPS(unit []byte) (geometry, error) {
	const baseline, main, high, chroma420 = 66, 77, 100, 1
	var sps h264.SPS
	if err := sps.Unmarshal(unit); err != nil {
		return geometry{}, err
	}
	// Parsers disagree about the layout of the other profiles' SPS, so we could not trust its numbers.
	if p := sps.ProfileIdc; p != baseline && p != main && p != high || !sps.FrameMbsOnlyFlag {
		return geometry{}, overLimit("the video is not progressive H.264 Baseline, Main or High")
	}
	if sps.ProfileIdc == high && (sps.ChromaFormatIdc != chroma420 || sps.BitDepthLumaMinus8 != 0 || sps.BitDepthChromaMinus8 != 0) {
		return geometry{}, overLimit("the H.264 video is not 8-bit 4:2:0")
	}
	g := geometry{media.H264, int(sps.PicWidthInMbsMinus1) + 1, int(sps.PicHeightInMapUnitsMinus1) + 1, int(sps.MaxNumRefFrames)}
	return g, g.check()
}

// readSliceHeader returns the number of a slice's first macroblock, and refuses a B slice.
func readSliceHeader(unit []byte) (int, error) {
	const sliceTypes, bSlice = 5, 1
	position := 0
	first, err := bits.ReadGolombUnsigned(unit[1:], &position)
	if err != nil {
		return 0, err
	}
	sliceType, err := bits.ReadGolombUnsigned(unit[1:], &position)
	if err == nil && sliceType%sliceTypes == bSlice {
		err = errBFrames
	}
	return int(first), err
}
