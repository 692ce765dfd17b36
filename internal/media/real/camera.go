package real

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/pion/rtp/codecs"

	"kiteline.dev/kiteline/internal/media"
)

const (
	// maxPixels is 1080p, either way up. It bounds what one camera costs the codec.
	maxPixels = 1920 * 1088
	// maxChain bounds the frames since a keyframe, all of which a new codec must
	// decode. Our client and broadcast encoders send one every 2 s. Any other
	// sender is asked for one at this point.
	maxChain = 600
)

var (
	errNeedsKey  = errors.New("the camera's frames do not decode without a keyframe")
	errLongChain = fmt.Errorf("the camera has sent no keyframe in %d frames", maxChain)

	cameras atomic.Uint64
)

// A picture is a frame that has not been decoded yet. Only the codec ever holds
// pixels, and it gets a frame when the frame, or a later one, is to be shown.
type picture struct {
	camera   *camera
	previous *picture // nil in a keyframe
	depth    int
	data     []byte
}

// since returns the frames that lead from one picture to p, or from p's keyframe
// if that picture is not on the way.
func (p *picture) since(decoded *picture) (frames [][]byte) {
	for ; p != nil && p != decoded; p = p.previous {
		frames = append(frames, p.data)
	}
	slices.Reverse(frames)
	return frames
}

// A camera chains one stream's frames.
type camera struct {
	id   uint64
	last *picture

	// The encoder, which may be on another goroutine, says how the frames fared.
	broken  atomic.Bool   // one did not decode
	crashes atomic.Uint32 // how many have brought a codec down
	backAt  atomic.Uint64 // the first part in which it is shown again
}

func newCamera() *camera { return &camera{id: cameras.Add(1)} }

func (c *camera) Decode(payloads [][]byte) (media.Picture, error) {
	data, key, err := depacketize(payloads)
	switch broken := c.broken.Swap(false); {
	case err != nil:
		return nil, err
	case key:
		c.last = &picture{camera: c, data: data}
	case broken || c.last == nil:
		return nil, errNeedsKey
	case c.last.depth == maxChain:
		return nil, errLongChain
	default:
		c.last = &picture{camera: c, previous: c.last, depth: c.last.depth + 1, data: data}
	}
	return c.last, nil
}

// depacketize joins a frame's RTP payloads, and refuses a picture that is too large.
func depacketize(payloads [][]byte) (data []byte, key bool, err error) {
	var packets codecs.H264Packet
	for _, payload := range payloads {
		whole, err := packets.Unmarshal(payload)
		if err != nil {
			return nil, false, err
		}
		data = append(data, whole...)
	}
	var units h264.AnnexB
	if err := units.Unmarshal(data); err != nil {
		return nil, false, err
	}
	for _, unit := range units {
		if h264.NALUType(unit[0]&0x1F) != h264.NALUTypeSPS {
			continue
		}
		var sps h264.SPS
		if err := sps.Unmarshal(unit); err != nil {
			return nil, false, err
		}
		// Cropping hides nothing from the decoder's memory, so it is the coded size that counts.
		if w, h := uint64(sps.PicWidthInMbsMinus1)+1, uint64(sps.PicHeightInMapUnitsMinus1)+1; max(w, h, w*h) > maxPixels/256 {
			return nil, false, fmt.Errorf("a picture of %d by %d is over 1080p", 16*w, 16*h)
		}
	}
	return data, h264.IsRandomAccess(units), nil
}
