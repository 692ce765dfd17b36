package codec

import (
	"errors"
	"fmt"
	"image"
	"runtime"
	"unsafe"

	"github.com/ebitengine/purego"

	"kiteline.dev/kiteline/internal/media"
)

// releases has the libraries' versions in FFmpeg 9 down to 5, in all of which avFrame and avPacket have the layouts below.
// The codec context's layout differs among them, so it is only ever set by the names of its options.
var releases = []release{{63, 10, 4}, {62, 9, 4}, {61, 8, 4}, {60, 7, 8}, {59, 6, 8}}

type release struct {
	avcodec, swscale int
	// sampleFormatAt is how many bytes after a context's sample_rate its sample_fmt lies, which no option sets.
	// Until FFmpeg 7, channels came between.
	sampleFormatAt uintptr
}

// avFrame is the start of libavutil's AVFrame.
type avFrame struct {
	planes        [8]*byte
	strides       [8]int32
	allPlanes     *[8]*byte // Sound may have more than eight.
	width, height int32
	samples       int32
	format        int32
	_             [4]int32
	pts           int64
}

// picture returns a view of a frame of video.
func (f *avFrame) picture() *image.YCbCr {
	w, h, luma, chroma := int(f.width), int(f.height), int(f.strides[0]), int(f.strides[1])
	chromaSize := chroma * ((h + 1) / 2)
	return &image.YCbCr{
		Y: unsafe.Slice(f.planes[0], luma*h), Cb: unsafe.Slice(f.planes[1], chromaSize), Cr: unsafe.Slice(f.planes[2], chromaSize),
		YStride: luma, CStride: chroma, SubsampleRatio: image.YCbCrSubsampleRatio420, Rect: image.Rect(0, 0, w, h),
	}
}

// avPacket is the start of libavcodec's AVPacket.
type avPacket struct {
	_    [3]uint64
	data *byte
	size int32
}

// avOption is the start of libavutil's AVOption.
type avOption struct {
	_      [2]uintptr
	offset int32
}

// FFmpeg's constants.
const (
	formatYUV420, formatYUV420FullRange = 0, 12
	formatYUV444, formatPlanarFloat     = 5, 8
	searchChildren                      = 1
	scaleByArea                         = 0x20
	logQuiet                            = -8
)

// An swsContext is libswscale's context. The zero value is one that has not been set up.
type swsContext uintptr

// A Library is libavcodec and libswscale, loaded. The functions that return a status return a negative one for failure.
type Library struct {
	release
	handle uintptr // libavcodec's
	x264   x264

	findEncoder, findDecoder func(name string) uintptr

	newContext  func(codec uintptr) uintptr
	setOption   func(context uintptr, name, value string, flags int32) int32
	findOption  func(context uintptr, name string, unit uintptr, flags, searchFlags int32) *avOption
	copyTo      func(address uintptr, from *int32, size uintptr)
	open        func(context, codec, options uintptr) int32
	freeContext func(context *uintptr)

	sendPacket, receivePacket func(context uintptr, p *avPacket) int32
	sendFrame, receiveFrame   func(context uintptr, f *avFrame) int32

	newFrame    func() *avFrame
	allocPlanes func(f *avFrame, alignment int32) int32
	freeFrame   func(f **avFrame)

	newPacket   func() *avPacket
	allocData   func(p *avPacket, size int32) int32
	releaseData func(p *avPacket)
	freePacket  func(p **avPacket)

	// prepareScaler takes the width, height and format of the source and then of the result, flags, and three null pointers.
	// It returns s, or a context that replaces s.
	prepareScaler func(s swsContext, _, _, _, _, _, _, _, _, _, _ uintptr) swsContext
	scale         func(s swsContext, src *[8]*byte, srcStrides *[8]int32, top, rows int32, dst *[8]*byte, dstStrides *[8]int32) int32
	freeScaler    func(s swsContext)
}

// Load opens the libraries. Nothing in this package needs a file after that.
func Load() (*Library, error) {
	found, avcodec, swscale, err := openLibraries()
	if err != nil {
		return nil, fmt.Errorf("the libraries of FFmpeg 5 to 9 are not installed (on Debian, `apt-get install ffmpeg`): %w", err)
	}
	lib := &Library{release: found, handle: avcodec}
	var setLogLevel func(int32)
	for name, function := range map[string]any{
		"avcodec_find_encoder_by_name": &lib.findEncoder, "avcodec_find_decoder_by_name": &lib.findDecoder,
		"avcodec_alloc_context3": &lib.newContext, "av_opt_set": &lib.setOption,
		"avcodec_open2": &lib.open, "avcodec_free_context": &lib.freeContext,
		"avcodec_send_packet": &lib.sendPacket, "avcodec_receive_packet": &lib.receivePacket,
		"avcodec_send_frame": &lib.sendFrame, "avcodec_receive_frame": &lib.receiveFrame,
		"av_frame_alloc": &lib.newFrame, "av_frame_get_buffer": &lib.allocPlanes, "av_frame_free": &lib.freeFrame,
		"av_packet_alloc": &lib.newPacket, "av_new_packet": &lib.allocData,
		"av_packet_unref": &lib.releaseData, "av_packet_free": &lib.freePacket,
		"av_log_set_level": &setLogLevel, "av_opt_find": &lib.findOption, "memcpy": &lib.copyTo,
	} {
		purego.RegisterLibFunc(function, avcodec, name) // The search includes the libraries on which libavcodec depends.
	}
	for name, function := range map[string]any{
		"sws_getCachedContext": &lib.prepareScaler, "sws_scale": &lib.scale, "sws_freeContext": &lib.freeScaler,
	} {
		purego.RegisterLibFunc(function, swscale, name)
	}
	setLogLevel(logQuiet)
	if lib.findEncoder("aac") == 0 || lib.findDecoder(decoderNames[media.H264]) == 0 || lib.findDecoder(decoderNames[media.VP8]) == 0 {
		return nil, errors.New("this build of libavcodec lacks an encoder for AAC, " +
			"or a decoder for H.264 or VP8; install one that has them, such as Debian's")
	}
	return lib, lib.x264.load(avcodec)
}

func openLibraries() (r release, avcodec, swscale uintptr, err error) {
	pattern := map[string]string{"linux": "lib%s.so.%d", "darwin": "lib%s.%d.dylib"}[runtime.GOOS]
	for _, r = range releases {
		if avcodec, err = purego.Dlopen(fmt.Sprintf(pattern, "avcodec", r.avcodec), purego.RTLD_NOW); err == nil {
			swscale, err = purego.Dlopen(fmt.Sprintf(pattern, "swscale", r.swscale), purego.RTLD_NOW)
			break
		}
	}
	return r, avcodec, swscale, err
}

// openContext returns the context of an encoder or a decoder. That runs on its caller's thread
// alone, so it holds no frame back, and the thread's clock shows all that it costs.
func (lib *Library) openContext(codec uintptr, options map[string]string, adjust ...func(context uintptr)) (context uintptr, err error) {
	if context = lib.newContext(codec); context == 0 {
		return 0, errors.New("there is no memory for a codec")
	}
	options["threads"] = "1"
	for option, value := range options {
		if lib.setOption(context, option, value, searchChildren) < 0 {
			err = fmt.Errorf("libavcodec refuses the option %s=%s", option, value)
		}
	}
	for _, f := range adjust {
		f(context)
	}
	if err == nil && lib.open(context, codec, 0) < 0 {
		err = fmt.Errorf("libavcodec cannot open a codec with %v", options)
	}
	if err != nil {
		lib.freeContext(&context)
	}
	return context, err
}

// takePlanarFloats sets the sample format of an encoder's context.
func (lib *Library) takePlanarFloats(context uintptr) {
	format := int32(formatPlanarFloat)
	lib.copyTo(context+uintptr(lib.findOption(context, "ar", 0, 0, 0).offset)+lib.sampleFormatAt, &format, unsafe.Sizeof(format))
}
