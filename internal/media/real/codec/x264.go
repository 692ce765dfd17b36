package codec

import (
	"bytes"
	"errors"
	"fmt"
	"image"
	"slices"
	"strings"
	"unsafe"

	"github.com/ebitengine/purego"

	"kiteline.dev/kiteline/internal/media/layout"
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
	image                 x264Image // In a frame that x264 returns, this is what a decoder will show.
	_                     [64]uint64
}

// x264Image is x264_image_t.
type x264Image struct {
	format, planeCount int32
	strides            [4]int32
	planes             [4]*byte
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
	"qp=31", "ipratio=10", "pbratio=10", "weightp=0",
	"partitions=none",
}

// A videoEncoder makes one rung's H.264, in the High profile without B-frames, and returns each frame at once.
type videoEncoder struct {
	x264    *x264
	context uintptr
	in, out x264Picture
	rate    rateControl
	budget  budget

	coarsest   int  // the size of its last frame, if even that had to have the coarsest quantizer
	lastWasKey bool // of the frames that it has returned
	keyframes  int  // that it has tried since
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
	e := &videoEncoder{x264: x, context: x.openEncoder(params), rate: newRateControl(f), budget: newBudget(f)}
	if e.context == 0 {
		return nil, fmt.Errorf("x264 cannot encode %+v", f)
	}
	return e, nil
}

// encode takes the next picture. left counts the frames to the end of its segment, itself included.
func (e *videoEncoder) encode(p *image.YCbCr, key bool, left int) (frame job.Frame, err error) {
	e.budget.begin(left)
	qp := e.rate.choose(key, left, e.budget.finest(e.rate.delta))
	if room := e.budget.room(); !key && !e.budget.affords(e.coarsest) {
		frame, err = e.encodeAt(e.out.image, false, coarsestQP) // That repeats the last frame, and leaves the next one more.
		e.rate.spend(len(frame.Data))
	} else if frame, err = e.encodeAt(imageOf(p), key, qp); err == nil {
		if e.rate.learn(key, qp, len(frame.Data)); qp == coarsestQP {
			e.coarsest = len(frame.Data)
		} else {
			e.coarsest = 0
		}
		if len(frame.Data) > room {
			frame, err = e.replace(p, frame, qp)
		}
		e.rate.spend(len(frame.Data))
	}
	e.budget.unspent, e.lastWasKey, e.keyframes = e.budget.unspent-len(frame.Data), frame.Key, 0
	return frame, err
}

// replace encodes a picture again, whose frame was too large for the segment's budget. x264 cannot take a frame back,
// so only a keyframe can follow one that is left out. If the coarsest is too large as well, the picture is blurred.
func (e *videoEncoder) replace(p *image.YCbCr, tooLarge job.Frame, qp int) (frame job.Frame, err error) {
	room := e.budget.room()
	for frame = tooLarge; err == nil && (!frame.Key || len(frame.Data) > room && qp < coarsestQP); {
		// Half of the room is for the frames that follow.
		qp = min(max(qp+1, quantizerFor(float64(len(frame.Data))*scaleOf(qp), room/2)), coarsestQP)
		frame, err = e.encodeAt(imageOf(p), true, qp)
	}
	if err == nil && len(frame.Data) > room+e.budget.reserve {
		p = blurred(p)
		frame, err = e.encodeAt(imageOf(p), true, qp)
	}
	// H.264 wants neighbouring keyframes to differ in their number, which x264 alternates.
	if err == nil && e.lastWasKey && e.keyframes%2 == 0 {
		frame, err = e.encodeAt(imageOf(p), true, qp)
	}
	return frame, err
}

func (e *videoEncoder) encodeAt(picture x264Image, key bool, qp int) (job.Frame, error) {
	in := &e.in
	if in.kind, in.qpPlus1, in.image = x264P, int32(qp+1), picture; key {
		in.kind, e.keyframes = x264IDR, e.keyframes+1
	}
	var units *x264Unit
	var count int32
	size := e.x264.encode(e.context, &units, &count, in, &e.out)
	if in.pts++; size <= 0 {
		return job.Frame{}, errors.New("x264 failed to encode a frame")
	}
	return job.Frame{Key: e.out.key != 0, Data: slices.Clone(unsafe.Slice(units.data, size))}, nil
}

func imageOf(p *image.YCbCr) x264Image {
	return x264Image{x264I420, 3, [4]int32{int32(p.YStride), int32(p.CStride), int32(p.CStride)}, [4]*byte{&p.Y[0], &p.Cb[0], &p.Cr[0]}}
}

// blurred returns a copy of a picture in which each square of four macroblocks has its mean colour.
func blurred(p *image.YCbCr) *image.YCbCr {
	const side = 32
	out := image.NewYCbCr(p.Rect, p.SubsampleRatio)
	for top := 0; top < p.Rect.Dy(); top += side {
		for left := 0; left < p.Rect.Dx(); left += side {
			square := image.Rect(left, top, left+side, top+side).Intersect(p.Rect)
			to := layout.PlanesOf(out, square)
			for i, from := range layout.PlanesOf(p, square) {
				sum := 0
				for y := range from.Height {
					for _, value := range from.Row(y) {
						sum += int(value)
					}
				}
				row := bytes.Repeat([]byte{byte(sum / (from.Width * from.Height))}, from.Width)
				for y := range from.Height {
					copy(to[i].Row(y), row)
				}
			}
		}
	}
	return out
}
