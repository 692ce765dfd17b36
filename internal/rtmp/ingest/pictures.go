package ingest

import (
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"kiteline.dev/kiteline/internal/media/avc"
	"kiteline.dev/kiteline/internal/rtmp"
)

// maxPrefix is how many NAL units may wait for a slice. More are passed on as a picture, so that the mixer says what is wrong.
const maxPrefix = 16

// A picture is the NAL units of one frame of video.
type picture struct {
	units     [][]byte
	size      int // of the messages that had them, in bytes
	dts, pts  time.Duration
	key       bool
	lastSlice int // the first macroblock of its last slice
}

func (p *picture) add(more picture) {
	p.units, p.size, p.key, p.lastSlice = append(p.units, more.units...), p.size+more.size, p.key || more.key, more.lastSlice
}

// A slicing is how an encoder spreads its pictures over RTMP messages.
type slicing uint8

const (
	unsplit   slicing = iota // Each message is a whole picture, as FLV demands.
	split                    // A picture has taken several messages, and it is not yet known where pictures end.
	regular                  // Each picture's last slice begins at the same macroblock.
	irregular                // Only the next picture shows that one has ended.
)

// An assembler joins the messages of each picture. Some encoders send each NAL unit in a message of its own,
// and nothing in a slice's header says whether the slice is its picture's last.
//
// Until an encoder has split a picture, each message that has a slice is passed on at once. So is the last slice of a regular encoder.
type assembler struct {
	slicing slicing
	prefix  picture // the units that have come since the last slice
	newest  picture
	held    bool // newest has not been passed on
	ending  int  // lastSlice of the last picture that was held
}

// add takes the units of a message, and returns the pictures that are whole. It reports false if a picture has grown too large.
func (a *assembler) add(p rtmp.Packet, units [][]byte) (whole []picture, ok bool) {
	message, firstSlice := readMessage(p, units)
	a.prefix.add(message)
	next, continues := a.prefix, len(a.newest.units) > 0 && firstSlice > a.newest.lastSlice
	switch {
	case next.size > rtmp.MaxFrame || continues && a.newest.size+next.size > rtmp.MaxFrame:
		*a = assembler{slicing: a.slicing}
		return nil, false
	case firstSlice < 0 && len(next.units) <= maxPrefix:
		return nil, true
	case !continues:
		whole = a.flush()
		a.newest = next
		a.newest.dts, a.newest.pts = p.DTS, p.DTS+p.Offset
	case !a.held:
		// The picture's start has been passed on for all of it. It is passed on again, as the next picture, so that a keyframe is whole.
		a.slicing, a.ending = min(a.slicing+1, irregular), -1
		a.newest.dts, a.newest.pts = a.newest.dts+time.Millisecond, a.newest.pts+time.Millisecond
		fallthrough
	default:
		a.newest.add(next)
	}
	a.prefix, a.held = picture{}, true
	if a.slicing == unsplit || a.slicing == regular && a.newest.lastSlice == a.ending {
		whole = append(whole, a.flush()...)
	}
	return whole, true
}

// flush returns the picture that is held, if any, and learns from where it has ended.
func (a *assembler) flush() []picture {
	if !a.held {
		return nil
	}
	switch {
	case a.slicing == unsplit || a.ending < 0:
	case a.newest.lastSlice != a.ending:
		a.slicing = irregular
	case a.slicing == split:
		a.slicing = regular
	}
	a.held, a.ending = false, a.newest.lastSlice
	whole := a.newest
	whole.units = slices.Clone(whole.units)
	return []picture{whole}
}

// readMessage returns what a message has of a picture, and the first macroblock of its first slice, or -1 if it has no slice.
// Some encoders flag no message as a keyframe, so an IDR slice counts too.
func readMessage(p rtmp.Packet, units [][]byte) (message picture, firstSlice int) {
	message, firstSlice = picture{units: units, size: len(p.Data), key: p.Key}, -1
	for _, unit := range units {
		if t := avc.Type(unit); avc.IsSlice(t) {
			slice, _ := avc.ReadSlice(unit) // The decoder judges a broken one.
			if firstSlice < 0 {
				firstSlice = slice.FirstMacroblock
			}
			message.key, message.lastSlice = message.key || t == h264.NALUTypeIDR, slice.FirstMacroblock
		}
	}
	return message, firstSlice
}
