package real

import (
	"errors"
	"fmt"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/room"
)

// Ten bytes of H.264 can ask for a whole picture, so a bit rate does not bound the work of decoding.
// The limits here do, from the headers alone. Work is counted in macroblocks (MBs) of 16 by 16 pixels.
const (
	// maxPicture is 1080p, either way up. The next two are H.264's own limits at level 4.2.
	maxPicture      = 120 * 68
	maxSide         = 256
	maxReferenceMBs = 34816

	// A speaker may have 1080p at 30 frames/s decoded, and a room nine times 720p at 30, shared equally
	// among its tiles. Both are in MBs a second, with a quarter more for senders that catch up.
	speakerRate = maxPicture * 30 * 5 / 4
	roomRate    = room.MaxSeats * 80 * 45 * 30 * 5 / 4
	// burstParts is how many parts' worth a speaker may save up. It lets a new codec catch up from a
	// keyframe that is 3 s old at the highest rate, and from a far older one at any usual rate.
	burstParts = 5

	// A frame counts as at least minFrameCost, and as one MB for every bytesPerMB.
	minFrameCost = 256
	bytesPerMB   = 8
)

// overLimit returns an error that has the mixer log and count a speaker's excess.
func overLimit(format string, args ...any) error {
	return fmt.Errorf("%w: %s", media.ErrOverLimit, fmt.Sprintf(format, args...))
}

// charge books the decoding of cost MBs in a part with that many tiles, unless the speaker has had their share.
func charge(u *media.Usage, part feed.Part, tiles, cost int) error {
	rate := min(speakerRate, roomRate/tiles)
	perPart := rate / feed.PartsPerSegment
	if part > u.Part {
		u.Work, u.Part = max(0, u.Work-int(part-u.Part)*perPart), part
	}
	if u.Work+cost > burstParts*perPart {
		return overLimit("the video needs more than %d macroblocks a second; lower its resolution or frame rate", rate)
	}
	u.Work += cost
	return nil
}

// A geometry is what a sequence parameter set (SPS) makes a decoder allocate.
type geometry struct {
	width, height int // in MBs, as coded: cropping saves the decoder nothing
	references    int // frames
}

func (g geometry) macroblocks() int { return g.width * g.height }

// setupCost is the work of clearing a new decoder's frame buffers, in MBs.
func (g geometry) setupCost() int { return (g.references + 1) * g.macroblocks() }

func readGeometry(unit []byte) (geometry, error) {
	const baseline, main, high = 66, 77, 100
	var sps h264.SPS
	if err := sps.Unmarshal(unit); err != nil {
		return geometry{}, err
	}
	// Parsers disagree about the layout of the other profiles' SPS, so we could not vouch for its numbers.
	if p := sps.ProfileIdc; p != baseline && p != main && p != high || !sps.FrameMbsOnlyFlag {
		return geometry{}, overLimit("the video is not progressive H.264 Baseline, Main or High")
	}
	g := geometry{int(sps.PicWidthInMbsMinus1) + 1, int(sps.PicHeightInMapUnitsMinus1) + 1, int(sps.MaxNumRefFrames)}
	switch {
	case max(g.width, g.height) > maxSide || g.macroblocks() > maxPicture:
		return g, overLimit("a picture of %d by %d is over 1080p", 16*g.width, 16*g.height)
	case g.references*g.macroblocks() > maxReferenceMBs:
		return g, overLimit("%d reference frames of %d by %d are too many", g.references, 16*g.width, 16*g.height)
	}
	return g, nil
}

// An accessUnit is one frame that is within the limits.
type accessUnit struct {
	data     []byte // Annex B
	key      bool
	geometry geometry
}

// cost returns the work of decoding the frame, in MBs.
func (a accessUnit) cost() int {
	return max(a.geometry.macroblocks(), len(a.data)/bytesPerMB, minFrameCost)
}

// inspect checks that Annex B data is one picture, of the stream's current geometry unless it is a keyframe.
// It keeps only parameter sets and slices: SVC's units could describe a larger picture behind our back.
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
			g, err := readGeometry(unit)
			if err != nil {
				return accessUnit{}, err
			}
			if g != a.geometry && !mayChange {
				return accessUnit{}, overLimit("the picture's size changes other than at the start of a keyframe")
			}
			a.geometry, mayChange = g, false
		case h264.NALUTypeIDR, h264.NALUTypeNonIDR:
			// A slice header opens with the number of its first MB, and a picture's slices come in order.
			first, err := bits.ReadGolombUnsigned(unit[1:], new(int))
			if err != nil {
				return accessUnit{}, err
			}
			if int(first) <= lastSlice {
				return accessUnit{}, overLimit("one RTP frame holds more than one picture")
			}
			lastSlice, mayChange = int(first), false
		case h264.NALUTypePPS:
		default:
			continue
		}
		kept = append(kept, unit)
	}
	if lastSlice < 0 || a.geometry == (geometry{}) {
		return accessUnit{}, errors.New("a frame has no slice, or no SPS has come before it")
	}
	var err error
	a.data, err = kept.Marshal()
	return a, err
}
