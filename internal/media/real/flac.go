package real

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/mewkiz/flac"
	"github.com/mewkiz/flac/frame"
	"github.com/mewkiz/flac/meta"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/real/job"
	"kiteline.dev/kiteline/internal/recording/feed"
)

// blockSize is the samples in a FLAC frame. It divides a video frame's time in both profiles.
const blockSize = sampleRate / 30

// flacFormat returns the video of a room from before format 6.
func flacFormat(p feed.Profile) job.Format {
	if p == feed.Thin {
		return job.Format{Width: 640, Height: 360, FrameRate: p.FrameRate(), BitRate: 300_000}
	}
	return job.Format{Width: 1280, Height: 720, FrameRate: p.FrameRate(), BitRate: 1_800_000}
}

// flacTrack returns a part's audio for such a room.
func (e *encoder) flacTrack(c *media.Composition) *track {
	start := e.firstSample(c.Part)
	samples := sum(c.Spans, int(e.firstSample(c.Part+1)-start))
	for i, v := range samples {
		samples[i] = max(math.MinInt16, min(math.MaxInt16, v))
	}
	data, blocks := e.lossless.encode(samples)
	return &track{media.Run{Track: media.AudioTrack, Start: start, Samples: blocks}, data}
}

// A flacEncoder encodes FLAC. Its frames owe nothing to the ones before, so the
// audio has no seam where one mixer takes over from another.
type flacEncoder struct {
	flac *flac.Encoder
	out  bytes.Buffer
}

// encode returns the frames, which are valid until the next call, and their description.
func (t *flacEncoder) encode(samples []int32) (data []byte, blocks []media.Sample) {
	if t.flac == nil {
		var err error
		info := &meta.StreamInfo{BlockSizeMin: blockSize, BlockSizeMax: blockSize, SampleRate: sampleRate, NChannels: 1, BitsPerSample: 16}
		t.flac, err = flac.NewEncoder(&t.out, info)
		mustEncode(err)
	}
	t.out.Reset()
	for block := range slices.Chunk(samples, blockSize) {
		before := t.out.Len()
		mustEncode(t.flac.WriteFrame(&frame.Frame{
			Header: frame.Header{
				HasFixedBlockSize: true, BlockSize: blockSize, SampleRate: sampleRate, Channels: frame.ChannelsMono, BitsPerSample: 16,
			},
			Subframes: []*frame.Subframe{{SubHeader: frame.SubHeader{Pred: frame.PredVerbatim}, Samples: block, NSamples: blockSize}},
		}))
		blocks = append(blocks, media.Sample{Ticks: blockSize, Size: uint32(t.out.Len() - before), Key: true})
	}
	return t.out.Bytes(), blocks
}

func mustEncode(err error) {
	if err != nil {
		panic(fmt.Sprintf("real: our own constants make no FLAC: %v", err))
	}
}
