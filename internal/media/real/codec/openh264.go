package codec

import (
	"errors"
	"fmt"
	"image"
	"runtime"
	"unsafe"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/ebitengine/purego"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/real/job"
)

// The declarations in this file follow version 7 of OpenH264's binary interface,
// which its releases 2.3 and 2.4 have.
var libraryNames = map[string]string{"linux": "libopenh264.so.7", "darwin": "libopenh264.7.dylib"}

// OpenH264 is that library and libvpx, loaded.
type OpenH264 struct {
	libvpx
	createEncoder, createDecoder func(**object) int32
	destroyDecoder               func(*object)
}

// LoadOpenH264 opens OpenH264. Nothing in this package needs a file after that.
func LoadOpenH264() (*OpenH264, error) {
	handle, err := purego.Dlopen(libraryNames[runtime.GOOS], purego.RTLD_NOW)
	if err != nil {
		return nil, fmt.Errorf("OpenH264 2.3 or 2.4 is not installed (on Debian, `apt-get install libopenh264-7`): %w", err)
	}
	lib := new(OpenH264)
	purego.RegisterLibFunc(&lib.createEncoder, handle, "WelsCreateSVCEncoder")
	purego.RegisterLibFunc(&lib.createDecoder, handle, "WelsCreateDecoder")
	purego.RegisterLibFunc(&lib.destroyDecoder, handle, "WelsDestroyDecoder")
	return lib, lib.load()
}

// An object is an encoder or a decoder, which opens with the table of its methods.
type object struct{ methods *[10]uintptr }

// The methods' places in those tables, and the options that we set.
const (
	initialize       = 0
	encodeFrame      = 4
	forceKeyframe    = 6
	setEncoderOption = 7
	decodeAndFlush   = 3
	decodeMore       = 4
	uninitialize     = 1
	setDecoderOption = 8

	optionSkipFrames   = 9
	optionParameterID  = 22
	optionEncoderTrace = 25
	optionDecoderTrace = 9

	formatI420   = 23
	frameTypeIDR = 1
	aimAtBitRate = 1
)

// call returns the method's status, which is 0 for success.
//
//go:uintptrescapes
func (o *object) call(method int, args ...uintptr) int32 {
	status, _, _ := purego.SyscallN(o.methods[method], append([]uintptr{uintptr(unsafe.Pointer(o))}, args...)...)
	return int32(status)
}

// turnOff sets an option to zero, and reports whether it could.
func (o *object) turnOff(setter int, option uintptr) bool {
	return o.call(setter, option, uintptr(unsafe.Pointer(new(int32)))) == 0
}

type openEncoder struct {
	picture *image.YCbCr
	*object
	frameRate int
	frames    int64
	output    struct {
		layerCount int32
		layers     [128]struct {
			_         [16]byte
			unitCount int32
			unitSizes *int32
			data      *byte
		}
		frameType int32
		_         [12]byte
	}
}

func (lib *OpenH264) newEncoder(f job.Format) (encoder, error) {
	e := &openEncoder{picture: image.NewYCbCr(image.Rect(0, 0, f.Width, f.Height), image.YCbCrSubsampleRatio420), frameRate: f.FrameRate}
	settings := struct {
		usage, width, height, bitRate, rateControl int32
		frameRate                                  float32
	}{0, int32(f.Width), int32(f.Height), int32(f.BitRate), aimAtBitRate, float32(f.FrameRate)}
	if lib.createEncoder(&e.object) != 0 || !e.turnOff(setEncoderOption, optionEncoderTrace) ||
		e.call(initialize, uintptr(unsafe.Pointer(&settings))) != 0 {
		return nil, fmt.Errorf("OpenH264 will not encode %+v", f)
	}
	// Every frame of the feed has its number, and every keyframe must go with the
	// initialization section.
	if !e.turnOff(setEncoderOption, optionSkipFrames) || !e.turnOff(setEncoderOption, optionParameterID) {
		return nil, errors.New("OpenH264 insists on skipping frames, or on numbering its parameter sets")
	}
	return e, nil
}

func (e *openEncoder) canvas() *image.YCbCr { return e.picture }

func (e *openEncoder) encode(key bool) (job.Frame, error) {
	p := e.picture
	source := struct {
		format        int32
		strides       [4]int32
		planes        [4]*byte
		width, height int32
		milliseconds  int64
	}{
		formatI420, [4]int32{int32(p.YStride), int32(p.CStride), int32(p.CStride)}, [4]*byte{&p.Y[0], &p.Cb[0], &p.Cr[0]},
		int32(p.Rect.Dx()), int32(p.Rect.Dy()), e.frames * 1000 / int64(e.frameRate),
	}
	if e.frames++; key {
		e.call(forceKeyframe, 1, ^uintptr(0)) // in every layer
	}
	if e.call(encodeFrame, uintptr(unsafe.Pointer(&source)), uintptr(unsafe.Pointer(&e.output))) != 0 || e.output.layerCount == 0 {
		return job.Frame{}, errors.New("OpenH264 failed to encode a frame")
	}
	frame := job.Frame{Key: e.output.frameType == frameTypeIDR}
	for _, layer := range e.output.layers[:e.output.layerCount] {
		size := 0
		for _, n := range unsafe.Slice(layer.unitSizes, layer.unitCount) {
			size += int(n)
		}
		frame.Data = append(frame.Data, unsafe.Slice(layer.data, size)...)
	}
	return frame, nil
}

type openDecoder struct {
	copied
	*object
	lib *OpenH264
}

func (lib *OpenH264) newDecoder(codec media.Codec) (decoder, error) {
	if codec == media.VP8 {
		return lib.newVP8Decoder()
	}
	d := &openDecoder{lib: lib}
	var settings [4]uint64 // all zero: plain H.264, and errors reported, not concealed
	if lib.createDecoder(&d.object) != 0 || !d.turnOff(setDecoderOption, optionDecoderTrace) ||
		d.call(initialize, uintptr(unsafe.Pointer(&settings))) != 0 {
		return nil, errors.New("OpenH264 will not make a decoder")
	}
	return d, nil
}

// decode passes one NAL unit at a time, and stops at the first error. So slices that
// are really separate pictures cost two pictures' work at most, which is half of what they cost in one call.
func (d *openDecoder) decode(frame []byte) bool {
	var units h264.AnnexB
	if units.Unmarshal(frame) != nil {
		return false
	}
	var planes [3]*byte
	var info struct {
		ready                 int32
		_                     [2]uint64
		width, height, format int32
		strides               [2]int32
		_                     [3]uintptr
	}
	for i, unit := range units {
		method := decodeMore
		if i == len(units)-1 {
			method = decodeAndFlush
		}
		unit = append([]byte{0, 0, 0, 1}, unit...)
		if d.call(method, uintptr(unsafe.Pointer(&unit[0])), uintptr(len(unit)), uintptr(unsafe.Pointer(&planes)), uintptr(unsafe.Pointer(&info))) != 0 {
			return false
		}
	}
	if info.ready == 1 {
		d.keep(planes, int(info.width), int(info.height), int(info.strides[0]), int(info.strides[1]))
	}
	return true
}

func (d *openDecoder) close() {
	d.call(uninitialize)
	d.lib.destroyDecoder(d.object)
}
