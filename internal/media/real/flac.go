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
)

// blockSize is the samples in a FLAC frame. It divides a video frame's time in both profiles.
const blockSize = sampleRate / 30

// mix adds the spans up.
func mix(spans []media.Span, samples int) []int32 {
	sum := make([]int32, samples)
	for _, s := range spans {
		for i, v := range s.Sound.PCM[s.From : s.From+s.Len] {
			sum[s.Offset+i] += int32(v)
		}
	}
	for i, v := range sum {
		sum[i] = max(math.MinInt16, min(math.MaxInt16, v))
	}
	return sum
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
			Header:    frame.Header{HasFixedBlockSize: true, BlockSize: blockSize, SampleRate: sampleRate, Channels: frame.ChannelsMono, BitsPerSample: 16},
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
