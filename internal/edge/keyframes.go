package edge

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
)

var errNoVideo = errors.New("it has no video")

// keyframes answers with a file of the I-frame stream, which players show while a viewer scrubs. Nothing is
// saved for it. Each segment of the smallest video opens with a keyframe, and that is cut out when it is asked for.
func (s *hls) keyframes(ctx context.Context, p pass, f file) (answer, error) {
	if f.kind == liveFile || f.kind == replayFile {
		v, err := s.begun(ctx, p)
		if err != nil {
			return answer{}, err
		}
		if f.kind == liveFile {
			return playlist(&text{plain: keyframePlaylist(&v.Head, firstListed(&v.Head), "")}, never), nil
		}
		return playlist(v.keyframeReplay.get(func() []byte { return keyframePlaylist(&v.Head, 0, eventTag) }), never), nil
	}
	v, err := s.holding(ctx, p, f)
	if err != nil {
		return answer{}, err
	}
	var data []byte
	rendition, cut := smallestVideo(v.Variants), firstFrame
	if f.kind == initFile {
		data, err = s.cache.read(ctx, initOf(&v.Head, rendition))
		cut = videoInit
	} else {
		data, err = s.part(ctx, v, rendition, f.first)
	}
	if err != nil {
		return answer{}, err
	}
	var out seekablebuffer.Buffer
	if err := cut(data, &out); err != nil {
		return answer{}, fmt.Errorf("this file of the feed is damaged: %w", err)
	}
	return newAnswer("video/mp4", forever, out.Bytes()), nil
}

// keyframePlaylist lists the keyframes of a feed's whole segments, from the first on.
func keyframePlaylist(h *feed.Head, first uint64, typeTag string) []byte {
	b := appendSequence([]byte(opening+typeTag+"#EXT-X-I-FRAMES-ONLY\n"), h, first)
	for segment := first; segment < h.Next.Segment(); segment++ {
		b = appendSegment(appendDate(b, h, feed.FirstPart(segment)), segment)
	}
	if h.Ended {
		b = append(b, endTag...)
	}
	return b
}

// videoInit writes an initialization section without its audio.
func videoInit(section []byte, out *seekablebuffer.Buffer) error {
	var init fmp4.Init
	if err := init.Unmarshal(bytes.NewReader(section)); err != nil {
		return err
	}
	init.Tracks = slices.DeleteFunc(init.Tracks, func(t *fmp4.InitTrack) bool { return t.ID != media.VideoTrack })
	return init.Marshal(out)
}

// firstFrame writes a fragment that has only a part's first picture, for the length of a segment.
func firstFrame(part []byte, out *seekablebuffer.Buffer) error {
	var fragments fmp4.Parts
	if err := fragments.Unmarshal(part); err != nil {
		return err
	}
	for _, fragment := range fragments {
		for _, track := range fragment.Tracks {
			if track.ID == media.VideoTrack && len(track.Samples) > 0 {
				track.Samples, fragment.Tracks = track.Samples[:1], []*fmp4.PartTrack{track}
				track.Samples[0].Duration = uint32(media.VideoClockRate * feed.SegmentDuration.Seconds())
				return fragment.Marshal(out)
			}
		}
	}
	return errNoVideo
}
