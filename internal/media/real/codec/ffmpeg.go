package codec

import (
	"errors"
	"fmt"
	"image"
	"runtime"
	"slices"
	"strconv"
	"unsafe"

	"github.com/ebitengine/purego"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/real/job"
)

// libavcodecVersions are those of FFmpeg 7, 6 and 5, in which avFrame and avPacket have the layouts below.
// The codec context's layout differs among them, so it is only ever set by the names of its options.
var libavcodecVersions = []int{61, 60, 59}

// avFrame is the start of libavutil's AVFrame.
type avFrame struct {
	planes        [8]*byte
	strides       [8]int32
	_             uintptr
	width, height int32
	_             int32
	format        int32
	_             int32
	pictureType   int32
	_             [2]int32
	pts           int64
}

// avPacket is the start of libavcodec's AVPacket.
type avPacket struct {
	_     [3]uint64
	data  *byte
	size  int32
	_     int32
	flags int32
}

// FFmpeg's constants.
const (
	formatYUV420, formatYUV420FullRange = 0, 12
	pictureAny, pictureIntra            = 0, 1
	packetKey                           = 1
	searchChildren                      = 1
	logQuiet                            = -8
)

// FFmpeg is libavcodec, loaded. The functions that return a status return a negative one for failure.
type FFmpeg struct {
	findEncoder, findDecoder func(name string) uintptr

	newContext  func(codec uintptr) uintptr
	setOption   func(context uintptr, name, value string, flags int32) int32
	open        func(context, codec, options uintptr) int32
	freeContext func(context *uintptr)

	sendPacket, receivePacket func(context uintptr, p *avPacket) int32
	sendFrame, receiveFrame   func(context uintptr, f *avFrame) int32

	newFrame      func() *avFrame
	allocPlanes   func(f *avFrame, alignment int32) int32
	freeFrame     func(f **avFrame)
	allocData     func(p *avPacket, size int32) int32
	releasePacket func(p *avPacket)

	// packet is used by one call at a time, and is empty between calls.
	packet *avPacket
}

// LoadFFmpeg opens libavcodec. Nothing in this package needs a file after that.
func LoadFFmpeg() (*FFmpeg, error) {
	handle, err := openLibavcodec()
	if err != nil {
		return nil, fmt.Errorf("libavcodec of FFmpeg 5, 6 or 7 is not installed (on Debian, `apt-get install ffmpeg`): %w", err)
	}
	lib := new(FFmpeg)
	var newPacket func() *avPacket
	var setLogLevel func(int32)
	for name, function := range map[string]any{
		"avcodec_find_encoder_by_name": &lib.findEncoder, "avcodec_find_decoder_by_name": &lib.findDecoder,
		"avcodec_alloc_context3": &lib.newContext, "av_opt_set": &lib.setOption, "avcodec_open2": &lib.open, "avcodec_free_context": &lib.freeContext,
		"avcodec_send_packet": &lib.sendPacket, "avcodec_receive_packet": &lib.receivePacket,
		"avcodec_send_frame": &lib.sendFrame, "avcodec_receive_frame": &lib.receiveFrame,
		"av_frame_alloc": &lib.newFrame, "av_frame_get_buffer": &lib.allocPlanes, "av_frame_free": &lib.freeFrame,
		"av_packet_alloc": &newPacket, "av_new_packet": &lib.allocData, "av_packet_unref": &lib.releasePacket,
		"av_log_set_level": &setLogLevel,
	} {
		purego.RegisterLibFunc(function, handle, name)
	}
	setLogLevel(logQuiet)
	lib.packet = newPacket()
	return lib, nil
}

func openLibavcodec() (handle uintptr, err error) {
	pattern := map[string]string{"linux": "libavcodec.so.%d", "darwin": "libavcodec.%d.dylib"}[runtime.GOOS]
	for _, version := range libavcodecVersions {
		if handle, err = purego.Dlopen(fmt.Sprintf(pattern, version), purego.RTLD_NOW); err == nil {
			break
		}
	}
	return handle, err
}

// openContext returns an encoder's or a decoder's context. It runs on the caller's thread alone,
// so it holds no frame back, and a room uses one core at most.
func (lib *FFmpeg) openContext(find func(string) uintptr, name string, options map[string]string) (uintptr, error) {
	codec := find(name)
	if codec == 0 {
		return 0, fmt.Errorf("this build of libavcodec has no %s; install one that does, such as Debian's", name)
	}
	context := lib.newContext(codec)
	options["threads"] = "1"
	for option, value := range options {
		if lib.setOption(context, option, value, searchChildren) < 0 {
			return 0, fmt.Errorf("libavcodec's %s refuses the option %s=%s", name, option, value)
		}
	}
	if status := lib.open(context, codec, 0); status < 0 {
		return 0, fmt.Errorf("libavcodec cannot open %s with %v: status %d", name, options, status)
	}
	return context, nil
}

// image returns a view of a 4:2:0 frame's memory, cut to an even size.
func (f *avFrame) image() *image.YCbCr {
	w, h, luma, chroma := int(f.width)&^1, int(f.height)&^1, int(f.strides[0]), int(f.strides[1])
	return &image.YCbCr{
		Y: unsafe.Slice(f.planes[0], luma*h), Cb: unsafe.Slice(f.planes[1], chroma*h/2), Cr: unsafe.Slice(f.planes[2], chroma*h/2),
		YStride: luma, CStride: chroma, SubsampleRatio: image.YCbCrSubsampleRatio420, Rect: image.Rect(0, 0, w, h),
	}
}

// An x264Encoder encodes its canvas as H.264 without B-frames, and returns each frame at once.
type x264Encoder struct {
	lib     *FFmpeg
	context uintptr
	frame   *avFrame
}

// Preset is x264's.
var Preset = "superfast"

func (lib *FFmpeg) newEncoder(f job.Format) (encoder, error) {
	rate := strconv.Itoa(f.BitRate)
	context, err := lib.openContext(lib.findEncoder, "libx264", map[string]string{
		"video_size": fmt.Sprintf("%dx%d", f.Width, f.Height), "pixel_format": "yuv420p", "time_base": fmt.Sprint("1/", f.FrameRate),
		"b": rate, "maxrate": rate, "bufsize": rate, "preset": Preset, "tune": "zerolatency",
		// The mixer alone decides where keyframes go. Each must fit the feed's one initialization
		// section, so the parameter sets may not depend on the content ("stitchable").
		"forced-idr": "1", "x264-params": "keyint=infinite:scenecut=0:stitchable=1",
	})
	if err != nil {
		return nil, err
	}
	frame := lib.newFrame()
	frame.width, frame.height, frame.format, frame.pts = int32(f.Width), int32(f.Height), formatYUV420, 0
	if lib.allocPlanes(frame, 0) < 0 {
		return nil, errors.New("there is no memory for the canvas")
	}
	return &x264Encoder{lib, context, frame}, nil
}

func (e *x264Encoder) canvas() *image.YCbCr { return e.frame.image() }

func (e *x264Encoder) encode(key bool) (job.Frame, error) {
	if e.frame.pictureType = pictureAny; key {
		e.frame.pictureType = pictureIntra
	}
	p := e.lib.packet
	if e.lib.sendFrame(e.context, e.frame) < 0 || e.lib.receivePacket(e.context, p) < 0 {
		return job.Frame{}, errors.New("x264 failed to encode a frame")
	}
	defer e.lib.releasePacket(p)
	e.frame.pts++
	return job.Frame{Key: p.flags&packetKey != 0, Data: slices.Clone(unsafe.Slice(p.data, p.size))}, nil
}

// An avDecoder decodes one camera.
type avDecoder struct {
	lib     *FFmpeg
	context uintptr
	// shown keeps the last good picture alive, whatever happens to the frames after it.
	shown, next *avFrame
}

func (lib *FFmpeg) newDecoder(codec media.Codec) (decoder, error) {
	context, err := lib.openContext(lib.findDecoder, map[media.Codec]string{media.H264: "h264", media.VP8: "vp8"}[codec], map[string]string{
		// A damaged frame is refused, and is not concealed, which can cost many times what decoding does.
		"err_detect": "explode", "ec": "0",
		// This holds even if libavcodec reads a header differently from the mixer. Rows are padded to 64 pixels.
		"max_pixels": strconv.Itoa(job.MaxMacroblocks * 16 * 16 * 5 / 4),
	})
	if err != nil {
		return nil, err
	}
	return &avDecoder{lib, context, lib.newFrame(), lib.newFrame()}, nil
}

func (d *avDecoder) decode(frame []byte) bool {
	p := d.lib.packet
	if d.lib.allocData(p, int32(len(frame))) < 0 {
		return false
	}
	defer d.lib.releasePacket(p)
	copy(unsafe.Slice(p.data, p.size), frame)
	if d.lib.sendPacket(d.context, p) < 0 {
		return false
	}
	// A good frame may yield no picture: VP8 has frames that are only for reference.
	for d.lib.receiveFrame(d.context, d.next) >= 0 {
		if d.next.format != formatYUV420 && d.next.format != formatYUV420FullRange {
			return false
		}
		d.shown, d.next = d.next, d.shown
	}
	return true
}

func (d *avDecoder) picture() *image.YCbCr { return d.shown.image() }

func (d *avDecoder) close() {
	d.lib.freeFrame(&d.shown)
	d.lib.freeFrame(&d.next)
	d.lib.freeContext(&d.context)
}
