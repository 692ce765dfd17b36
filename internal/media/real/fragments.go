package real

import (
	"bytes"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/real/job"
	"kiteline.dev/kiteline/internal/recording/feed"
)

// An output is what a codec has made of a job.
type output struct {
	video     [feed.MaxRungs][]job.Frame
	audio     []job.Frame
	thumbnail []byte
}

// A track is one part's samples of audio, or of one rung's video, end to end.
type track struct {
	media.Run
	data []byte
}

func (t *track) add(data []byte, ticks int, key bool) {
	t.data, t.Samples = append(t.data, data...), append(t.Samples, media.Sample{Ticks: uint32(ticks), Size: uint32(len(data)), Key: key})
}

// audioTrack returns so many frames of AAC, which are silent if the codec made none.
func (e *engine) audioTrack(start uint64, blocks int, frames []job.Frame) *track {
	t := &track{Run: media.Run{Track: media.AudioTrack, Start: start}}
	for i := range blocks {
		frame := e.blank.audio[0]
		if i < len(frames) {
			frame = frames[i]
		}
		t.add(frame.Data, job.BlockSize, true)
	}
	return t
}

// videoTrack returns a rung's frames of a part, with an empty canvas for each that the codec did not make.
func (e *engine) videoTrack(rung int, part feed.Part, frames []job.Frame) *track {
	rate := e.rungs[rung].FrameRate
	t := &track{Run: media.Run{Track: media.VideoTrack, Start: e.profile.Ticks(part, media.VideoClockRate)}}
	for n := e.profile.Ticks(part, rate); n < e.profile.Ticks(part+1, rate); n++ {
		var frame job.Frame
		if len(frames) > 0 {
			frame, frames = frames[0], frames[1:]
		}
		data, ok := sized(frame.Data)
		if !ok {
			frame = e.blank.video[rung][n%2]
			data, _ = sized(frame.Data)
		}
		t.add(data, media.VideoClockRate/rate, frame.Key)
	}
	return t
}

// sized turns a frame from Annex B into the form that MP4 has.
func sized(frame []byte) ([]byte, bool) {
	var units h264.AnnexB
	if units.Unmarshal(bytes.Clone(frame)) != nil {
		return nil, false
	}
	data, err := h264.AVCC(units).Marshal()
	return data, err == nil
}

// appendRendition appends the part's next rendition, as its events and one fragment, and lists it in the encoder's table.
func (e *encoder) appendRendition(dst []byte, part feed.Part, events []byte, tracks ...*track) []byte {
	start, runs := len(dst), make([]media.Run, len(tracks))
	for i, t := range tracks {
		runs[i] = t.Run
	}
	dst = media.AppendFragmentHeader(append(dst, events...), uint32(part)+1, runs...)
	for _, t := range tracks {
		dst = append(dst, t.data...)
	}
	e.table.Add(feed.Rendition, uint32(len(e.table)), "", dst[start:])
	return dst
}
