package real

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"kiteline.dev/kiteline/internal/media"
)

// These bound the frames since a keyframe, which we hold because a new codec must decode them all. Our client and
// broadcast encoders send a keyframe every 2 s. Any other sender is asked for one at a share of them, while its frames still decode.
const (
	longChain     = 0.2
	maxChain      = 600
	maxChainBytes = 16 << 20
)

var (
	errNeedsKey  = errors.New("the camera's frames do not decode without a keyframe")
	errLongChain = fmt.Errorf("the camera has sent no keyframe in %d frames or %d bytes", maxChain, maxChainBytes)

	cameras, encoders atomic.Uint64
)

// A picture is a frame that has not been decoded yet. Only the codec ever holds
// pixels, and it gets a frame when the frame, or a later one, is to be shown.
type picture struct {
	accessUnit
	camera       *camera
	previous     *picture // nil in a keyframe
	depth, bytes int      // of the chain that ends here
	// unaffordable is set by the encoder, which then never tries the picture again.
	unaffordable bool
	// chargedBy is the last encoder that has had the picture decoded, or 0.
	chargedBy uint64
}

// since returns the pictures that lead from one picture to p, or from p's keyframe if that picture is not on the way.
func (p *picture) since(decoded *picture) (chain []*picture) {
	for ; p != nil && p != decoded; p = p.previous {
		chain = append(chain, p)
	}
	slices.Reverse(chain)
	return chain
}

// A camera chains one stream's frames.
type camera struct {
	id       uint64
	last     *picture
	geometry geometry

	// trouble is why the encoder, which may be on another goroutine, could not show a frame.
	trouble atomic.Pointer[error]
}

func newCamera() *camera { return &camera{id: cameras.Add(1)} }

// fail has the next call of Decode return err.
func (c *camera) fail(err error) { c.trouble.Store(&err) }

func (c *camera) WantsKeyframe() bool {
	return c.last != nil && (c.last.depth >= longChain*maxChain || float64(c.last.bytes) >= longChain*maxChainBytes)
}

func (c *camera) Decode(codec media.Codec, payloads [][]byte) (media.Picture, error) {
	read := readH264
	if codec == media.VP8 {
		read = readVP8
	}
	frame, err := read(payloads, c.geometry)
	// A keyframe repairs a broken chain. But an excess is reported even then, or the mixer might never log it.
	if trouble := c.trouble.Swap(nil); err == nil && trouble != nil && (!frame.key || errors.Is(*trouble, media.ErrOverLimit)) {
		err = *trouble
	}
	switch {
	case err != nil:
		c.last = nil
		return nil, err
	case frame.key:
		c.last, c.geometry = &picture{accessUnit: frame, camera: c, bytes: len(frame.data)}, frame.geometry
	case c.last == nil || frame.geometry.codec != codec:
		return nil, errNeedsKey
	case c.last.depth == maxChain || c.last.bytes > maxChainBytes:
		return nil, errLongChain
	default:
		c.last = &picture{accessUnit: frame, camera: c, previous: c.last, depth: c.last.depth + 1, bytes: c.last.bytes + len(frame.data)}
	}
	return c.last, nil
}
