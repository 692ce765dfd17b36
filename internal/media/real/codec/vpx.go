package codec

import (
	"errors"
	"fmt"
	"image"
	"unsafe"

	"github.com/ebitengine/purego"
)

// vpxABI is the version of the decoder's interface in libvpx 1.12.
const vpxABI = 12

// libvpx decodes VP8 beside OpenH264.
type libvpx struct {
	vp8       func() uintptr
	initVPX   func(context *vpxContext, codec, config uintptr, flags int64, abi int32) int32
	decodeVPX func(context *vpxContext, data *byte, size uint32, private uintptr, deadline int64) int32
	getFrame  func(context *vpxContext, iterator *uintptr) *vpxImage
	destroy   func(context *vpxContext) int32
}

type vpxContext [7]uintptr

type vpxImage struct {
	_             [6]int32
	width, height uint32
	_             [4]int32
	planes        [4]*byte
	strides       [4]int32
}

func (lib *libvpx) load() error {
	handle, err := purego.Dlopen("libvpx.so.7", purego.RTLD_NOW)
	if err != nil {
		return fmt.Errorf("libvpx 1.12 is not installed (on Debian, `apt-get install libvpx7`): %w", err)
	}
	purego.RegisterLibFunc(&lib.vp8, handle, "vpx_codec_vp8_dx")
	purego.RegisterLibFunc(&lib.initVPX, handle, "vpx_codec_dec_init_ver")
	purego.RegisterLibFunc(&lib.decodeVPX, handle, "vpx_codec_decode")
	purego.RegisterLibFunc(&lib.getFrame, handle, "vpx_codec_get_frame")
	purego.RegisterLibFunc(&lib.destroy, handle, "vpx_codec_destroy")
	return nil
}

type vpxDecoder struct {
	lib     *libvpx
	context vpxContext
	copied
}

func (lib *libvpx) newVP8Decoder() (decoder, error) {
	d := &vpxDecoder{lib: lib}
	if lib.initVPX(&d.context, lib.vp8(), 0, 0, vpxABI) != 0 {
		return nil, errors.New("libvpx will not make a decoder")
	}
	return d, nil
}

func (d *vpxDecoder) decode(frame []byte) bool {
	if d.lib.decodeVPX(&d.context, &frame[0], uint32(len(frame)), 0, 0) != 0 {
		return false
	}
	if p := d.lib.getFrame(&d.context, new(uintptr)); p != nil {
		d.keep([3]*byte(p.planes[:3]), int(p.width), int(p.height), int(p.strides[0]), int(p.strides[1]))
	}
	return true
}

func (d *vpxDecoder) close() { d.lib.destroy(&d.context) }

// copied holds a copy of a decoder's last picture, since a frame that fails to decode spoils the decoder's own.
type copied struct{ image.YCbCr }

func (c *copied) keep(planes [3]*byte, w, h, luma, chroma int) {
	w, h = w&^1, h&^1
	c.YCbCr = image.YCbCr{
		Y:  append(c.Y[:0], unsafe.Slice(planes[0], luma*h)...),
		Cb: append(c.Cb[:0], unsafe.Slice(planes[1], chroma*h/2)...), Cr: append(c.Cr[:0], unsafe.Slice(planes[2], chroma*h/2)...),
		YStride: luma, CStride: chroma, SubsampleRatio: image.YCbCrSubsampleRatio420, Rect: image.Rect(0, 0, w, h),
	}
}

func (c *copied) picture() *image.YCbCr { return &c.YCbCr }
