package codec

import (
	"errors"
	"image"

	"golang.org/x/sync/errgroup"

	"kiteline.dev/kiteline/internal/media/real/job"
)

// An encoder makes each rung of a ladder from one canvas.
type encoder struct {
	rungs []*rung
}

// A rung is the video of one rendition. The picture of the first is the canvas.
type rung struct {
	*videoEncoder
	size    image.Point
	picture image.YCbCr
	scaler  scaler
	step    int  // scenes to each of its frames
	keyDue  bool // a scene has asked for a keyframe, and it has had no frame since
}

func (lib *Library) newEncoder(formats []job.Format) (*encoder, error) {
	e := new(encoder)
	for _, f := range formats {
		video, err := lib.x264.newEncoder(f)
		if err != nil {
			return nil, err
		}
		r := &rung{videoEncoder: video, size: image.Pt(f.Width, f.Height), scaler: scaler{lib: lib}, step: formats[0].FrameRate / f.FrameRate, keyDue: true}
		resize(&r.picture, r.size)
		e.rungs = append(e.rungs, r)
	}
	return e, nil
}

// canvas returns the picture that encode reads.
func (e *encoder) canvas() *image.YCbCr { return &e.rungs[0].picture }

// encode emits the canvas in each rung that has a frame now. left counts the scenes to the end of the segment, this one included.
// The lower rungs are made beside the first.
func (e *encoder) encode(key bool, left int, emit func(job.Track, job.Frame)) error {
	encodeRung := func(i int) error {
		r := e.rungs[i]
		if r.keyDue = r.keyDue || key; left%r.step != 0 {
			return nil
		}
		if i > 0 && !r.scaler.scale(&r.picture, r.size, e.canvas()) {
			return errors.New("there is no memory to scale the canvas")
		}
		frame, err := r.encode(&r.picture, r.keyDue, left/r.step)
		if r.keyDue = false; err == nil {
			emit(job.Track(i), frame)
		}
		return err
	}
	var lower errgroup.Group
	for i := 1; i < len(e.rungs); i++ {
		lower.Go(func() error { return encodeRung(i) })
	}
	return errors.Join(encodeRung(0), lower.Wait())
}
