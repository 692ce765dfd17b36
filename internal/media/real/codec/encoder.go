package codec

import (
	"errors"
	"image"
	"slices"

	"golang.org/x/sync/errgroup"

	"kiteline.dev/kiteline/internal/media/real/job"
)

// An encoder makes each rung of a ladder from one canvas.
type encoder struct {
	picture image.YCbCr
	rungs   []*rung
}

// A rung is the video of one rendition.
type rung struct {
	*videoEncoder
	size   image.Point
	scaler scaler
	step   int  // scenes to each of its frames
	keyDue bool // a scene has asked for a keyframe, and it has had no frame since

	// A lower rung has several frames made in a row, beside the first rung, since its encoder then stays in one core's cache.
	// waiting has those that are not begun, and pictures the memory for all of a job's.
	waiting  []func() error
	pictures []*image.YCbCr
	used     int
	busy     errgroup.Group
}

func (lib *Library) newEncoder(formats []job.Format) (*encoder, error) {
	e := new(encoder)
	for _, f := range formats {
		video, err := lib.x264.newEncoder(f)
		if err != nil {
			return nil, err
		}
		r := &rung{
			videoEncoder: video, size: image.Pt(f.Width, f.Height), scaler: scaler{lib: lib}, step: formats[0].FrameRate / f.FrameRate, keyDue: true,
		}
		r.busy.SetLimit(1)
		e.rungs = append(e.rungs, r)
	}
	resize(&e.picture, e.rungs[0].size)
	return e, nil
}

// canvas returns the picture that encode reads.
func (e *encoder) canvas() *image.YCbCr { return &e.picture }

// encode emits the canvas in each rung that has a frame now, by the time that finish returns.
// left counts the scenes to the end of the segment, this one included.
func (e *encoder) encode(key bool, left int, emit func(job.Track, job.Frame)) error {
	for i, r := range slices.Backward(e.rungs) {
		if r.keyDue = r.keyDue || key; left%r.step != 0 {
			continue
		}
		picture, key := &e.picture, r.keyDue
		encode := func() error {
			frame, err := r.encode(picture, key, left/r.step)
			if err == nil {
				emit(job.Track(i), frame)
			}
			return err
		}
		if r.keyDue = false; i == 0 {
			return encode()
		}
		if r.used == len(r.pictures) {
			r.pictures = append(r.pictures, new(image.YCbCr))
		}
		if picture, r.used = r.pictures[r.used], r.used+1; !r.scaler.scale(picture, r.size, &e.picture) {
			return errors.New("there is no memory to scale the canvas")
		}
		if r.waiting = append(r.waiting, encode); len(r.waiting) == turnTiles {
			r.start()
		}
	}
	return nil
}

// start begins on the frames that wait, once those before them are done.
func (r *rung) start() {
	frames := r.waiting
	r.waiting = nil
	r.busy.Go(func() (err error) {
		for _, encode := range frames {
			err = errors.Join(err, encode())
		}
		return err
	})
}

// finish ends a job.
func (e *encoder) finish() (err error) {
	for _, r := range e.rungs[1:] {
		r.start()
	}
	for _, r := range e.rungs[1:] {
		err, r.used = errors.Join(err, r.busy.Wait()), 0
	}
	return err
}
