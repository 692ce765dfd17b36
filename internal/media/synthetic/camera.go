package synthetic

import (
	"encoding/binary"

	"kiteline.dev/kiteline/internal/recording/feed"
)

// maxPayload leaves, of the profiles' 1,200 bytes, one for appendSEI's rounding and
// twelve for the head of a parity packet.
const maxPayload = 1187

// A camera's note opens with one of these.
const onlyPadding, tagged = 0, 1

// A Shot is what a camera's frame says of itself.
type Shot struct {
	FrameTag
	Key bool
}

// Follows reports whether s can be decoded when last was the last frame decoded.
func (s Shot) Follows(last Shot) bool {
	return s.Key || s.Source == last.Source && s.Index == last.Index+1
}

// A Camera films one speaker, at exactly its profile's rate.
type Camera struct {
	painter   painter
	sps       []byte
	deltaSize int
	next      Shot

	// These are scratch space.
	slice, buf []byte
	note       note
	payloads   [][]byte
}

// NewCamera returns the camera of a source, which must not be 0.
func NewCamera(p feed.Profile, source uint32) *Camera {
	r := ratesOf(p)
	deltaSize := divideUp(keyInterval*r.cameraBits/8, keyInterval*p.FrameRate()-1+keyWeight)
	return &Camera{
		painter:   painter{canvas: &r.camera, frameRate: p.FrameRate()},
		sps:       sequenceParameters(r.camera.width, r.camera.height),
		deltaSize: deltaSize,
		next:      Shot{FrameTag{Source: source}, true},
	}
}

// RequestKeyframe makes the next frame a keyframe.
func (c *Camera) RequestKeyframe() { c.next.Key = true }

// Capture returns the next frame as H.264 RTP payloads, valid until the next
// call. Frames are numbered from 0, and a keyframe comes 2 s after the last.
func (c *Camera) Capture(captured int64) (Shot, [][]byte) {
	shot := c.next
	shot.Captured = captured
	c.painter.compose([]FrameTag{shot.FrameTag})
	c.slice = c.painter.paint(c.slice[:0], shot.Key, uint64(shot.Index))
	c.next.Index++
	c.next.Key = c.painter.depth+1 == keyInterval*c.painter.frameRate

	size := c.deltaSize
	if shot.Key {
		size *= keyWeight
	}
	c.buf, c.payloads = c.buf[:0], c.payloads[:0]
	c.note = c.note[:0].add(tagged).addTag(shot.FrameTag).add(bit(shot.Key)).addChecksum()
	if fragments := c.fragments(); fragments == 0 {
		c.aggregate(size, shot.Key, c.slice)
	} else {
		c.aggregate(size-(len(c.slice)-1+2*fragments), shot.Key, nil)
		c.fragment(fragments)
	}
	seal(c.payloads)
	return shot, c.payloads
}

// fragments returns how many FU-A payloads the slice needs, or 0 if it is small enough to share a STAP-A.
func (c *Camera) fragments() int {
	if len(c.slice) < maxPayload/2 {
		return 0
	}
	return divideUp(len(c.slice)-1, maxPayload-2)
}

// aggregate adds size bytes in STAP-A payloads of even size. The first has the
// frame tag, after a keyframe's parameters. The last ends with slice, if there is one.
func (c *Camera) aggregate(size int, key bool, slice []byte) {
	for left := divideUp(size, maxPayload); left > 0; left-- {
		start := len(c.buf)
		c.buf = append(c.buf, nalReference|nalSTAP)
		if key && start == 0 {
			c.buf = appendUnit(appendUnit(c.buf, c.sps), pictureParameters)
		}
		last := left == 1 && slice != nil
		sei := len(c.buf) + 2
		space := size/left - (sei - start)
		if last {
			space -= 2 + len(slice)
		}
		c.buf = c.note.appendSEI(append(c.buf, 0, 0), space)
		binary.BigEndian.PutUint16(c.buf[sei-2:], uint16(len(c.buf)-sei))
		if last {
			c.buf = appendUnit(c.buf, slice)
		}
		c.payloads = append(c.payloads, c.buf[start:])
		c.note = c.note[:0].add(onlyPadding)
		size -= len(c.buf) - start
	}
}

func appendUnit(dst, nal []byte) []byte {
	return append(binary.BigEndian.AppendUint16(dst, uint16(len(nal))), nal...)
}

// fragment adds the slice in n FU-A payloads of even size.
func (c *Camera) fragment(n int) {
	const first, last = 0x80, 0x40
	rest := c.slice[1:]
	for left := n; left > 0; left-- {
		header := c.slice[0] & nalTypeMask
		if left == n {
			header |= first
		}
		if left == 1 {
			header |= last
		}
		start, size := len(c.buf), len(rest)/left
		c.buf = append(append(c.buf, nalReference|nalFU, header), rest[:size]...)
		c.payloads = append(c.payloads, c.buf[start:])
		rest = rest[size:]
	}
}

// ReadShot reads the first RTP payload of a synthetic frame. It reports false
// for any other payload.
func ReadShot(payload []byte) (Shot, bool) {
	shot, _ := readOpening(payload)
	return shot, shot.Source != 0
}

// readOpening returns the shot in a frame's first payload, and the offset of the frame's checksum there. Each is zero
// if the payload has none.
func readOpening(payload []byte) (shot Shot, checksumAt int) {
	if len(payload) == 0 || payload[0]&nalTypeMask != nalSTAP {
		return Shot{}, 0
	}
	for start := 1; start+2 < len(payload); {
		end := start + 2 + int(binary.BigEndian.Uint16(payload[start:]))
		if end > len(payload) {
			break
		}
		if r := openNote(payload[start+2 : end]); r.number() == tagged {
			if shot = (Shot{r.frameTag(), r.upTo(1) == 1}); r.bad || shot.Source == 0 {
				break
			}
			if r.number() != checksumTag || len(r.rest) < checksumSize {
				return shot, 0
			}
			return shot, end - len(r.rest)
		}
		start = end
	}
	return Shot{}, 0
}

func divideUp(a, b int) int { return (a + b - 1) / b }
