package sim

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	sampleRate    = 8000
	audioDuration = 60 * time.Millisecond
	audioSamples  = 480
	// videoPackets is more than one, so that a video frame can arrive in part.
	videoPackets = 2
	handleSize   = 4
)

// A frame is one video frame or one audio packet, and the truth about it.
type frame struct {
	speaker     *speaker
	kind        media.Kind
	number      int
	captured    clock.Time
	key         bool
	mixed       bool // It is in a part that was committed.
	mixedAt     clock.Time
	tracked     bool // Likewise, in its speaker's track.
	quarantined bool // Likewise, in the room's quarantine.
	receipt     receipt
}

// A cut is what a mixer put in one part, and the truth about that.
type cut struct {
	media.Composition
	encoder *encoder
	// seats is the version of the room's seats that the ledger held when the part was composed.
	seats    int
	composed clock.Time
	// follows is the part that its first frame depends on, or nil for a keyframe.
	follows *cut
}

// handle returns the bytes that stand for the i-th frame or cut of a run, and lookUp is its inverse.
func handle(i int) []byte { return binary.LittleEndian.AppendUint32(nil, uint32(i)) }

func lookUp[T any](table []T, handle []byte) T { return table[binary.LittleEndian.Uint32(handle)] }

// engine is a codec that costs nothing: a payload names a frame, and a part names
// a cut. One serves one room on one mixer.
type engine struct {
	show  *show
	epoch uint64
}

func (engine) Init() []byte                          { return []byte("init") }
func (engine) SampleRate() int                       { return sampleRate }
func (e engine) NewAudioDecoder() media.AudioDecoder { return audioDecoder(e) }
func (e engine) NewVideoDecoder() media.VideoDecoder { return &videoDecoder{engine: e} }
func (e engine) NewEncoder() media.Encoder           { return &encoder{engine: e} }

type audioDecoder engine

var silence [audioSamples]int16

func (d audioDecoder) Decode(payload []byte, _ bool) (media.Sound, error) {
	return media.Sound{PCM: silence[:], Origin: lookUp(d.show.cell.frames, payload)}, nil
}

type videoDecoder struct {
	engine
	last *frame
}

func (d *videoDecoder) Decode(_ media.Codec, payloads [][]byte) (media.Picture, error) {
	c := d.show.cell
	f := lookUp(c.frames, payloads[0])
	if len(payloads) != videoPackets || !f.key && (d.last == nil || d.last.number != f.number-1) {
		c.breach(Content, "room %s: speaker %d's video frame %d was decoded without all that it needs", d.show.id, f.speaker.id, f.number)
		return nil, errors.New("the chain is broken")
	}
	d.last = f
	return f, nil
}

type encoder struct {
	engine
	last *cut
}

func (e *encoder) Encode(dst []byte, composition *media.Composition) []byte {
	k := &cut{Composition: media.Composition{
		Part: composition.Part, At: composition.At, Spans: slices.Clone(composition.Spans),
	}, encoder: e, seats: len(e.show.versions) - 1, composed: e.show.cell.now}
	for _, tiles := range composition.Frames {
		k.Frames = append(k.Frames, slices.Clone(tiles))
	}
	if k.Part.Index() > 0 {
		k.follows = e.last
	}
	c := e.show.cell
	e.last, c.cuts = k, append(c.cuts, k)
	return append(dst, handle(len(c.cuts)-1)...)
}
