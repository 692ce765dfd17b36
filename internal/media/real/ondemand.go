package real

import (
	"errors"
	"image"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/layout"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/real/job"
)

// A Transcoder makes one lower rendition from the saved best one, for as long as someone watches. Its codec exits
// when it is idle. It is given parts in order, from the start of a segment.
type Transcoder struct{ encoder }

// NewTranscoder returns one for an engine whose ladder has only the lower rung, at the frame rate of the best.
func NewTranscoder(lower media.Engine) *Transcoder {
	return &Transcoder{encoder{engine: lower.(*engine)}}
}

// Transcode returns a part of the lower rendition. The audio is copied.
func (t *Transcoder) Transcode(part feed.Part, best []byte) (_ []byte, err error) {
	var fragments fmp4.Parts
	if err := fragments.Unmarshal(best); err != nil || len(fragments) != 1 || len(fragments[0].Tracks) != 2 {
		return nil, errors.Join(errors.New("the part is not one fragment of video and audio"), err)
	}
	if t.codec == nil {
		if t.codec, err = startCodec(t.program, t.args...); err != nil {
			return nil, err
		}
	}
	const camera = 1
	video, sound, rate := fragments[0].Tracks[0], fragments[0].Tracks[1], t.format.FrameRate
	whole := image.Rectangle{Max: t.Canvas()}
	j := job.Job{Rungs: t.rungs, Left: rate - int(t.profile.Ticks(part, rate))%rate, Terms: map[uint64]job.Terms{camera: {Budget: time.Second}}}
	for _, sample := range video.Samples {
		var units h264.AVCC
		if err := units.Unmarshal(sample.Payload); err != nil {
			return nil, err
		}
		frame, _ := h264.AnnexB(units).Marshal()
		tile := job.Tile{Camera: camera, Codec: media.H264, Frames: [][]byte{frame}, Place: whole}
		tile.Look.Colour = media.Colour{Primaries: 1, Transfer: 1, Matrix: 1}
		j.Scenes = append(j.Scenes, job.Scene{Key: !sample.IsNonSyncSample, Tiles: []job.Tile{tile}, Layers: []layout.Layer{{Place: whole, Camera: camera}}})
	}
	out, _, err := t.codec.run(j)
	if err != nil {
		t.codec = nil
		return nil, err
	}
	audio := &track{Run: media.Run{Track: media.AudioTrack, Start: sound.BaseTime}}
	for _, sample := range sound.Samples {
		audio.add(sample.Payload, job.BlockSize, true)
	}
	t.table = nil
	return t.appendRendition(nil, part, nil, audio, t.videoTrack(0, part, out.video[0])), nil
}
