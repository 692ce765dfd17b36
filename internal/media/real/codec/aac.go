package codec

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"unsafe"

	"kiteline.dev/kiteline/internal/media/real/job"
)

// An audioEncoder makes AAC-LC in stereo, of sound that is the same in both channels.
//
// An AAC frame spans two blocks, and a decoder gets each block by adding the halves of two frames. libavcodec looks one block
// further, for attacks. So a job brings job.BlocksAhead more blocks than it wants frames, and those come again in the next job.
// If they differ then, or this encoder is a successor's, it starts afresh from them. Nothing of an earlier job is then in its
// frames, and its first one still completes the last of the job before, whoever encoded that.
type audioEncoder struct {
	lib     *Library
	context uintptr
	frame   *avFrame
	packet  *avPacket
	ahead   []int16 // the blocks that it has taken in, and not yet finished
}

func (lib *Library) newAudioEncoder() (*audioEncoder, error) {
	context, err := lib.openContext(lib.findEncoder("aac"), map[string]string{
		"ar": strconv.Itoa(job.SampleRate), "ch_layout": "stereo",
		"time_base": fmt.Sprint("1/", job.SampleRate), "b": strconv.Itoa(job.AudioBitRate),
		// The channels' difference is silence, so all the bits go to their sum. The tools that are off are for far fewer bits.
		"aac_coder": "fast", "aac_ms": "1", "aac_is": "0", "aac_pns": "0", "aac_tns": "0", "flags": "bitexact",
	}, lib.takePlanarFloats)
	if err != nil {
		return nil, fmt.Errorf("start the AAC encoder: %w", err)
	}
	// The place of a frame's channel layout differs among releases, and only its allocation reads that. So it is allocated as a picture.
	frame := lib.newFrame()
	if frame.width, frame.height, frame.format = 4*job.BlockSize, 1, formatYUV444; lib.allocPlanes(frame, 0) < 0 {
		return nil, errors.New("there is no memory for audio")
	}
	frame.width, frame.height, frame.samples, frame.format, frame.pts = 0, 0, job.BlockSize, formatPlanarFloat, 0
	return &audioEncoder{lib: lib, context: context, frame: frame, packet: lib.newPacket()}, nil
}

// encode emits a frame for each block of samples but the last job.BlocksAhead.
func (e *audioEncoder) encode(samples []int16, emit func([]byte)) error {
	const ahead = job.BlocksAhead * job.BlockSize
	if start := samples[:ahead]; !slices.Equal(start, e.ahead) {
		// After silence the first block would pass for an attack, and get a window that does not fit the frame before.
		// After its mirror image it does not.
		leadIn := slices.Concat(start, start)
		slices.Reverse(leadIn[:ahead])
		if err := e.feed(leadIn, func([]byte) {}); err != nil {
			return err
		}
	}
	e.ahead = samples[len(samples)-ahead:]
	return e.feed(samples[ahead:], emit)
}

func (e *audioEncoder) feed(samples []int16, emit func([]byte)) error {
	channel := func(i int) []float32 {
		return unsafe.Slice((*float32)(unsafe.Pointer(e.frame.planes[i])), job.BlockSize)
	}
	left, right := channel(0), channel(1)
	for block := range slices.Chunk(samples, job.BlockSize) {
		for i, v := range block {
			left[i] = float32(v) / (1 << 15)
		}
		if copy(right, left); e.lib.sendFrame(e.context, e.frame) < 0 {
			return errors.New("the AAC encoder failed")
		}
		for e.frame.pts += job.BlockSize; e.lib.receivePacket(e.context, e.packet) >= 0; e.lib.releaseData(e.packet) {
			emit(slices.Clone(unsafe.Slice(e.packet.data, e.packet.size)))
		}
	}
	return nil
}
