package codec

import (
	"errors"
	"fmt"
	"image"
	"slices"
	"strings"
	"unsafe"

	"github.com/ebitengine/purego"

	"kiteline.dev/kiteline/internal/media/real/job"
)

// x264 is the encoder that libavcodec is linked to. It is called directly, because libavcodec cannot give it a quantizer for each frame.
type x264 struct {
	preset      func(p *x264Params, preset, tune string) int32
	parse       func(p *x264Params, name, value string) int32
	openEncoder func(p *x264Params) uintptr
	encode      func(encoder uintptr, units **x264Unit, count *int32, in, out *x264Picture) int32
}

// The builds of x264 that have the layouts below. The newest that we know is 165, and the fields that we use have not moved since 2017.
const oldestX264, newestX264 = 155, 169

// x264Params is x264_param_t, with space to spare. All else in it is set by name.
type x264Params struct {
	_             [7]int32
	width, height int32
	_             [512]uint64
}

// x264Picture is x264_picture_t, likewise.
type x264Picture struct {
	kind, qpPlus1, _, key int32
	pts                   int64
	_                     [2]uint64
	format, planeCount    int32
	strides               [4]int32
	planes                [4]*byte
	_                     [64]uint64
}

// x264Unit is the start of x264_nal_t. A frame's units lie end to end.
type x264Unit struct {
	_    [6]int32
	data *byte
}

// x264's constants.
const x264IDR, x264P, x264I420 = 1, 3, 2

func (x *x264) load(avcodec uintptr) error {
	for build := oldestX264; build <= newestX264; build++ {
		if open, err := purego.Dlsym(avcodec, fmt.Sprint("x264_encoder_open_", build)); err == nil {
			purego.RegisterFunc(&x.openEncoder, open)
			purego.RegisterLibFunc(&x.preset, avcodec, "x264_param_default_preset")
			purego.RegisterLibFunc(&x.parse, avcodec, "x264_param_parse")
			purego.RegisterLibFunc(&x.encode, avcodec, "x264_encoder_encode")
			return nil
		}
	}
	return fmt.Errorf("this build of libavcodec is not linked to libx264 (%d to %d); install one that is, such as Debian's",
		oldestX264, newestX264)
}

// x264Options change the preset "superfast".
var x264Options = []string{
	"threads=1", "log=-1", "colormatrix=bt709", "colorprim=bt709", "transfer=bt709", "sar=1:1",
	// The mixer alone decides where keyframes go. Each must fit the rendition's one initialization
	// section, so the parameter sets may not depend on the content.
	"keyint=infinite", "scenecut=0", "stitchable=1",
	// A constant quantizer spares x264 a second, smaller encoding by which it would foresee each frame's size.
	// The ratios only widen the range from which rateControl may choose.
	"qp=26", "ipratio=10", "pbratio=10", "weightp=0",
	"partitions=none",
}

// A videoEncoder makes one rung's H.264, in the High profile without B-frames, and returns each frame at once.
type videoEncoder struct {
	x264    *x264
	context uintptr
	in, out x264Picture
	rate    rateControl
}

func (x *x264) newEncoder(f job.Format) (*videoEncoder, error) {
	params := new(x264Params)
	if x.preset(params, "superfast", "zerolatency") < 0 {
		return nil, errors.New("x264 refuses our preset")
	}
	for _, option := range append(slices.Clip(x264Options), fmt.Sprint("fps=", f.FrameRate)) {
		if name, value, _ := strings.Cut(option, "="); x.parse(params, name, value) < 0 {
			return nil, fmt.Errorf("x264 refuses the option %s", option)
		}
	}
	params.width, params.height = int32(f.Width), int32(f.Height)
	e := &videoEncoder{x264: x, context: x.openEncoder(params), rate: newRateControl(f)}
	if e.context == 0 {
		return nil, fmt.Errorf("x264 cannot encode %+v", f)
	}
	return e, nil
}

// encode takes the next picture. left counts the frames to the end of its segment, itself included.
func (e *videoEncoder) encode(p *image.YCbCr, key bool, left int) (job.Frame, error) {
	in, qp := &e.in, e.rate.choose(key, left)
	if in.kind, in.qpPlus1, in.format, in.planeCount = x264P, int32(qp+1), x264I420, 3; key {
		in.kind = x264IDR
	}
	in.planes, in.strides = [4]*byte{&p.Y[0], &p.Cb[0], &p.Cr[0]}, [4]int32{int32(p.YStride), int32(p.CStride), int32(p.CStride)}
	var units *x264Unit
	var count int32
	size := e.x264.encode(e.context, &units, &count, in, &e.out)
	if in.pts++; size <= 0 {
		return job.Frame{}, errors.New("x264 failed to encode a frame")
	}
	e.rate.spend(key, qp, int(size))
	return job.Frame{Key: e.out.key != 0, Data: slices.Clone(unsafe.Slice(units.data, size))}, nil
}
