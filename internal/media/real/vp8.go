package real

import (
	"bytes"
	"encoding/binary"
	"errors"
	"image"

	"github.com/pion/rtp/codecs"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/real/job"
)

// readVP8 joins a frame's RTP payloads (RFC 7741), and holds its header (RFC 6386, section 9.1) to the limits.
// A VP8 frame is always one picture, and only a keyframe can change the size.
func readVP8(payloads [][]byte, last *accessUnit) (accessUnit, error) {
	const (
		tagSize, keyHeaderSize = 3, 10
		deltaBit               = 1
		sideMask               = 0x3fff // The two bits above it ask the player to scale.
		references             = 3      // the last, golden and alternate frames
	)
	a := accessUnit{geometry: last.geometry, look: last.look}
	for _, payload := range payloads {
		data, err := new(codecs.VP8Packet).Unmarshal(payload)
		if err != nil {
			return accessUnit{}, err
		}
		a.data = append(a.data, data...)
	}
	if len(a.data) < tagSize {
		return accessUnit{}, errors.New("a VP8 frame is shorter than its header")
	}
	if a.key = a.data[0]&deltaBit == 0; !a.key {
		return a, nil
	}
	if len(a.data) < keyHeaderSize || !bytes.HasPrefix(a.data[tagSize:], []byte{0x9d, 0x01, 0x2a}) {
		return accessUnit{}, errors.New("a VP8 keyframe has no start code")
	}
	side := func(at int) int { return (int(binary.LittleEndian.Uint16(a.data[at:])&sideMask) + 15) / 16 }
	a.geometry = geometry{media.VP8, side(6), side(8), references}
	stretch := func(at int) int { return [...]int{12, 15, 20, 24}[a.data[at+1]>>6] } // by 1, 5/4, 5/3 or 2
	a.look = job.Look{Sample: image.Pt(stretch(6), stretch(8))}
	return a, a.geometry.check()
}
