package codec

import (
	"strconv"
	"unsafe"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/real/job"
)

var decoderNames = map[media.Codec]string{media.H264: "h264", media.VP8: "vp8"}

// A decoder decodes one stream of H.264 or VP8.
type decoder struct {
	lib     *Library
	context uintptr
	packet  *avPacket
	// shown keeps the last good picture alive, whatever happens to the frames after it. It has no size before the first.
	shown, next *avFrame
}

// newDecoder returns nil if there is no memory for one.
func (lib *Library) newDecoder(codec media.Codec, midstream bool) *decoder {
	strictness := "explode"
	if midstream {
		strictness = "0"
	}
	context, err := lib.openContext(lib.findDecoder(decoderNames[codec]), map[string]string{
		// A damaged frame is refused, and is not concealed, which can cost many times what decoding does.
		"err_detect": strictness, "ec": "0",
		// Cropping is exact, and the mixer decides from when a picture that began at a recovery point is whole.
		"flags": "unaligned+output_corrupt", "flags2": "showall",
		// This holds even if libavcodec reads a header differently from the mixer. The extra quarter is for its padding of rows.
		"max_pixels": strconv.Itoa(job.MaxMacroblocks * 16 * 16 * 5 / 4),
	})
	if err != nil {
		return nil
	}
	return &decoder{lib, context, lib.newPacket(), lib.newFrame(), lib.newFrame()}
}

// decode reports whether a frame was good.
func (d *decoder) decode(frame []byte) bool {
	if d.lib.allocData(d.packet, int32(len(frame))) < 0 {
		return false
	}
	defer d.lib.releaseData(d.packet)
	copy(unsafe.Slice(d.packet.data, d.packet.size), frame)
	if d.lib.sendPacket(d.context, d.packet) < 0 {
		return false
	}
	// A good frame may yield no picture: VP8 has frames that are only for reference, and B-frames make H.264 hold some back.
	for d.lib.receiveFrame(d.context, d.next) >= 0 {
		if d.next.format != formatYUV420 && d.next.format != formatYUV420FullRange {
			return false
		}
		d.shown, d.next = d.next, d.shown
	}
	return true
}

func (d *decoder) close() {
	d.lib.freeFrame(&d.shown)
	d.lib.freeFrame(&d.next)
	d.lib.freePacket(&d.packet)
	d.lib.freeContext(&d.context)
}
