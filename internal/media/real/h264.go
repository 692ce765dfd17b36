package real

import (
	"errors"
	"fmt"
	"image"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/avc"
	"kiteline.dev/kiteline/internal/media/real/job"
)

const (
	// maxSliceWork bounds a picture's slices times its macroblocks, since each slice may cover all of them.
	// It allows 512 slices at 1080p, where H.264's level 4.1 allows 341.
	maxSliceWork = 512 * maxPicture
	// maxSets bounds the parameter sets of one frame.
	maxSets = 64
)

var errNoSets = fmt.Errorf("%w: no SPS and PPS have come, by RTP or in the offer", media.ErrNeedsKeyframe)

func unsupported(what string) error { return fmt.Errorf("%w: %s", media.ErrUnsupported, what) }

// readH264 joins a frame's RTP payloads (RFC 6184), and holds the result to the limits. The last
// frame may have had only parameter sets, which then count as this one's.
func readH264(payloads [][]byte, last *accessUnit) (accessUnit, error) {
	units, err := avc.Join(payloads)
	if err != nil {
		return accessUnit{}, err
	}
	return inspect(slices.Concat(last.sets, units), last)
}

// inspect checks that NAL units are at most one picture, of the last frame's geometry unless it is a keyframe.
// It keeps only parameter sets and slices: SVC's units could describe a larger picture that we would not see.
func inspect(units [][]byte, last *accessUnit) (accessUnit, error) {
	a := accessUnit{geometry: last.geometry, look: last.look}
	firstSlice := slices.IndexFunc(units, func(unit []byte) bool { return avc.IsSlice(avc.Type(unit)) })
	if firstSlice < 0 {
		for _, unit := range units[max(0, len(units)-maxSets/2):] {
			a.sets = append(a.sets, slices.Clone(unit[:min(len(unit), 1<<10)]))
		}
		return a, nil
	}
	a.readEntry(units, firstSlice)
	var kept h264.AnnexB
	mayChange, lastSlice, sets := a.key, -1, 0
	for _, unit := range units {
		switch avc.Type(unit) {
		case h264.NALUTypeSPS:
			g, err := readSPS(unit, &a.look)
			if err != nil {
				return accessUnit{}, err
			}
			if g != a.geometry && !mayChange {
				return accessUnit{}, overLimit("the picture's size changes other than at the start of a keyframe")
			}
			a.geometry, mayChange = g, false
			sets++
		case h264.NALUTypeIDR, h264.NALUTypeNonIDR:
			slice, err := avc.ReadSlice(unit)
			if err != nil {
				return accessUnit{}, err
			}
			if slice.FirstMacroblock <= lastSlice {
				return accessUnit{}, overLimit("one RTP frame holds more than one picture, or its slices are out of order")
			}
			lastSlice, mayChange = slice.FirstMacroblock, false
		case h264.NALUTypePPS:
			sets++
		default:
			continue
		}
		if kept = append(kept, unit); sets > maxSets || (len(kept)-sets)*a.geometry.macroblocks() > maxSliceWork {
			return accessUnit{}, overLimit("a frame has too many slices or parameter sets")
		}
	}
	if a.geometry.codec != media.H264 {
		return accessUnit{}, errNoSets
	}
	if lastSlice >= a.geometry.macroblocks() {
		return accessUnit{}, errors.New("a slice lies outside its picture")
	}
	var err error
	a.data, err = kept.Marshal()
	return a, err
}

// readEntry notes whether a new decoder can start at a frame, and the orientation that holds from it on.
func (a *accessUnit) readEntry(units [][]byte, firstSlice int) {
	has := func(t h264.NALUType) bool {
		return slices.ContainsFunc(units[:firstSlice], func(unit []byte) bool { return avc.Type(unit) == t })
	}
	idr := avc.Type(units[firstSlice]) == h264.NALUTypeIDR
	if idr {
		a.look.Orientation = avc.Orientation{}
	}
	slice, _ := avc.ReadSlice(units[firstSlice]) // inspect refuses a broken one.
	refreshes := idr || slice.Intra
	for _, unit := range units {
		if frames, ok := avc.Recovery(unit); ok && !idr {
			a.recovery, refreshes = min(frames, maxChain), true
		}
		if orientation, ok := avc.ReadOrientation(unit); ok {
			a.look.Orientation = orientation
		}
	}
	a.key = refreshes && has(h264.NALUTypeSPS) && has(h264.NALUTypePPS)
	a.open = !idr
}

// readSPS returns the geometry of a sequence parameter set, and sets what it says of a look. The decoder does the cropping.
func readSPS(unit []byte, look *job.Look) (geometry, error) {
	const baseline, main, high, chroma420 = 66, 77, 100, 1
	sps, err := avc.ReadSPS(unit)
	if err != nil {
		return geometry{}, fmt.Errorf("an SPS cannot be read: %w", err)
	}
	// Parsers disagree about the layout of the other profiles' SPS, so we could not trust its numbers.
	if p := sps.ProfileIdc; p != baseline && p != main && p != high || !sps.FrameMbsOnlyFlag {
		return geometry{}, unsupported("the video is not progressive H.264 Baseline, Main or High")
	}
	if sps.ProfileIdc == high && (sps.ChromaFormatIdc != chroma420 || sps.BitDepthLumaMinus8 != 0 || sps.BitDepthChromaMinus8 != 0) {
		return geometry{}, unsupported("the H.264 video is not 8-bit 4:2:0")
	}
	if look.Colour, look.Sample = (media.Colour{}), (image.Point{}); sps.VUI != nil {
		v := sps.VUI
		look.Primaries, look.Transfer, look.Matrix = v.ColourPrimaries, v.TransferCharacteristics, v.MatrixCoefficients
		look.FullRange, look.Sample = v.VideoFullRangeFlag, image.Pt(int(v.SarWidth), int(v.SarHeight))
		if int(v.AspectRatioIdc) < len(sampleShapes) {
			look.Sample = sampleShapes[v.AspectRatioIdc]
		}
	}
	g := geometry{media.H264, int(sps.PicWidthInMbsMinus1) + 1, int(sps.PicHeightInMapUnitsMinus1) + 1, int(sps.MaxNumRefFrames)}
	return g, g.check()
}

// sampleShapes has the sample aspect ratio of each aspect_ratio_idc (H.264, table E-1).
var sampleShapes = [...]image.Point{
	{}, {1, 1}, {12, 11}, {10, 11}, {16, 11}, {40, 33}, {24, 11}, {20, 11}, {32, 11},
	{80, 33}, {18, 11}, {15, 11}, {64, 33}, {160, 99}, {4, 3}, {3, 2}, {2, 1},
}
