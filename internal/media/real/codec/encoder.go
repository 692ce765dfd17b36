package codec

import (
	"errors"
	"fmt"
	"image"
	"slices"
	"strconv"
	"unsafe"

	"kiteline.dev/kiteline/internal/media/real/job"
)

const encoderName = "libx264"

// An encoder encodes its canvas as H.264 High without B-frames, and returns each frame at once.
type encoder struct {
	lib     *Library
	context uintptr
	frame   *avFrame
	packet  *avPacket
}

func (lib *Library) newEncoder(f job.Format) (*encoder, error) {
	rate := strconv.Itoa(f.BitRate)
	context, err := lib.openContext(lib.findEncoder(encoderName), map[string]string{
		"video_size": fmt.Sprintf("%dx%d", f.Width, f.Height), "pixel_format": "yuv420p", "time_base": fmt.Sprint("1/", f.FrameRate),
		// journal/codec-libraries.md compares the presets.
		"b": rate, "maxrate": rate, "bufsize": rate, "preset": "superfast", "tune": "zerolatency",
		"colorspace": "bt709", "color_primaries": "bt709", "color_trc": "bt709", "color_range": "tv",
		// The mixer alone decides where keyframes go. Each must fit the feed's one initialization
		// section, so the parameter sets may not depend on the content ("stitchable").
		"forced-idr": "1", "x264-params": "keyint=infinite:scenecut=0:stitchable=1",
	})
	if err != nil {
		return nil, fmt.Errorf("start x264: %w", err)
	}
	frame := lib.newFrame()
	frame.width, frame.height, frame.format, frame.pts = int32(f.Width), int32(f.Height), formatYUV420, 0
	if lib.allocPlanes(frame, 0) < 0 {
		return nil, errors.New("there is no memory for the canvas")
	}
	return &encoder{lib, context, frame, lib.newPacket()}, nil
}

// canvas returns a view of the picture that encode reads.
func (e *encoder) canvas() *image.YCbCr { return e.frame.picture() }

func (e *encoder) encode(key bool) (job.Frame, error) {
	pictureType := &e.frame.pictureType[e.lib.pictureTypeAt]
	if *pictureType = pictureAny; key {
		*pictureType = pictureIntra
	}
	if e.lib.sendFrame(e.context, e.frame) < 0 || e.lib.receivePacket(e.context, e.packet) < 0 {
		return job.Frame{}, errors.New("x264 failed to encode a frame")
	}
	defer e.lib.releaseData(e.packet)
	e.frame.pts++
	return job.Frame{Key: e.packet.flags&packetKey != 0, Data: slices.Clone(unsafe.Slice(e.packet.data, e.packet.size))}, nil
}
