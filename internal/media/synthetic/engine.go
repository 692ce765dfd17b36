package synthetic

import (
	"errors"
	"fmt"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
)

const (
	// longestFrame is the samples in a frame of the feed, in the thin profile.
	longestFrame = SampleRate / 5
	// longestPart is the samples in a part, likewise.
	longestPart = 3 * longestFrame
	// longestPacket is the most samples that fit an RTP payload.
	longestPacket = 1500
	// longestSynthetic is the samples in a synthetic microphone's packet, in the thin profile.
	longestSynthetic = 480
)

type engine struct {
	profile feed.Profile
	init    []byte
}

// NewEngine returns the engine that mixes synthetic speakers. It takes others
// too: their G.711 is mixed, and their camera is shown as a silhouette.
func NewEngine(p feed.Profile) media.Engine {
	r := ratesOf(p)
	init, err := media.InitSection(sequenceParameters(r.feed.width, r.feed.height), pictureParameters, SampleRate, 16, longestFrame)
	if err != nil {
		panic(fmt.Sprintf("synthetic: our own constants make no initialization section: %v", err))
	}
	return &engine{p, init}
}

func (e *engine) Init() []byte                        { return e.init }
func (e *engine) SampleRate() int                     { return SampleRate }
func (e *engine) NewVideoDecoder() media.VideoDecoder { return &videoDecoder{} }
func (e *engine) NewAudioDecoder() media.AudioDecoder { return &audioDecoder{} }
func (e *engine) NewEncoder() media.Encoder           { return newEncoder(e.profile) }

// A picture is a decoded frame. Its pixels follow from the frame tag.
type picture struct {
	FrameTag
	depth int // frames since the keyframe
	work  uint64
}

type videoDecoder struct {
	last     picture
	pictures slab[picture]
}

var (
	errBrokenChain = errors.New("a delta frame does not follow the frame before it")
	errDamaged     = errors.New("a frame's bytes are not those that its camera made")
)

func (d *videoDecoder) Decode(_ media.Codec, payloads [][]byte) (media.Picture, error) {
	shot, checksumAt := readOpening(payloads[0])
	if checksumAt != 0 && !checksumOf(payloads, checksumAt).Intact(0) {
		return nil, errDamaged
	}
	if shot.Source == 0 {
		// A stranger's frames are counted, so that the silhouette moves while they come.
		shot = Shot{FrameTag{Index: d.last.Index + 1}, true}
	}
	if !shot.Follows(Shot{FrameTag: d.last.FrameTag}) {
		return nil, errBrokenChain
	}
	p := picture{FrameTag: shot.FrameTag}
	if !shot.Key {
		p.depth, p.work = d.last.depth+1, d.last.work
	}
	p.work = decodeWork(p.work, p.Source, p.Index)
	d.last = p
	return d.pictures.keep(p), nil
}

type audioDecoder struct {
	samples slab[int16]
	tags    slab[FrameTag]
}

func (d *audioDecoder) Decode(payload []byte, opus bool) (media.Sound, error) {
	if opus || len(payload) == 0 || len(payload) > longestPacket {
		return media.Sound{}, fmt.Errorf("%d bytes are no G.711 packet", len(payload))
	}
	frameTag, _ := ReadSound(payload)
	pcm := d.samples.take(len(payload), max(1, longestFrame/len(payload)))
	return media.Sound{PCM: expand(pcm, payload), Origin: d.tags.keep(frameTag)}, nil
}
