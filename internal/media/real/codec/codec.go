// Package codec is the inside of kitecodec: it decodes one room's cameras, draws
// them on a stage and encodes that. It is the only code that calls C, and the
// mixer expects it to die now and then.
package codec

import (
	"encoding/gob"
	"errors"
	"image"
	"io"
	"slices"
	"syscall"
	"time"

	"kiteline.dev/kiteline/internal/media/real/job"
)

// Serve does the jobs that come from in until it ends. It calls busy before each
// job, and idle after.
func (lib *Library) Serve(in io.Reader, out io.Writer, busy, idle func()) error {
	s := studio{lib: lib, replies: out, cameras: map[uint64]*camera{}}
	for jobs := gob.NewDecoder(in); ; idle() {
		var j job.Job
		if err := jobs.Decode(&j); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		busy()
		if err := s.do(j); err != nil {
			return err
		}
	}
}

type studio struct {
	lib     *Library
	replies io.Writer
	encoder *encoder
	stage   *image.YCbCr
	tiles   []job.Tile // as they are on the stage
	cameras map[uint64]*camera
}

type camera struct {
	decoder *decoder
	// picture is a copy, since a frame that fails to decode spoils the decoder's own.
	picture image.YCbCr
}

func (s *studio) do(j job.Job) (err error) {
	if s.encoder == nil {
		if s.encoder, err = s.lib.newEncoder(j.Format); err != nil {
			return err
		}
		s.stage = image.NewYCbCr(image.Rect(0, 0, j.Format.Width, j.Format.Height), image.YCbCrSubsampleRatio420)
		fill(s.stage, s.stage.Rect, backdrop)
	}
	for _, scene := range j.Scenes {
		if err := s.draw(scene.Tiles); err != nil {
			return err
		}
		frame, err := s.encoder.encode(s.stage, scene.Key)
		if err != nil {
			return err
		}
		if err := s.reply(job.Reply{Frame: frame, CPU: cpuTime()}); err != nil {
			return err
		}
	}
	return nil
}

func (s *studio) reply(r job.Reply) error { return r.Write(s.replies) }

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// draw repaints the tiles that have a new picture, or all if any has moved.
func (s *studio) draw(tiles []job.Tile) error {
	moved := !slices.EqualFunc(tiles, s.tiles, func(a, b job.Tile) bool { return a.Camera == b.Camera && a.Place == b.Place })
	if s.tiles = tiles; moved {
		fill(s.stage, s.stage.Rect, backdrop)
		s.dismiss()
	}
	for _, tile := range tiles {
		if err := s.decode(tile); err != nil {
			return err
		}
		if c := s.cameras[tile.Camera]; c != nil && (moved || len(tile.Frames) > 0) {
			fit(s.stage, tile.Place, &c.picture)
		}
	}
	return nil
}

// dismiss forgets the cameras that are no longer on the stage.
func (s *studio) dismiss() {
	for id, c := range s.cameras {
		if !slices.ContainsFunc(s.tiles, func(t job.Tile) bool { return t.Camera == id }) {
			c.decoder.close()
			delete(s.cameras, id)
		}
	}
}

func (s *studio) decode(tile job.Tile) (err error) {
	if len(tile.Frames) == 0 {
		return nil
	}
	c := s.cameras[tile.Camera]
	if c == nil {
		c = new(camera)
		s.cameras[tile.Camera] = c
	} else if tile.Reset {
		c.decoder.close()
		c.decoder = nil
	}
	if c.decoder == nil {
		if c.decoder, err = s.lib.newDecoder(); err != nil {
			return err
		}
	}
	var decoded *image.YCbCr
	for _, frame := range tile.Frames {
		if err := s.reply(job.Reply{Decoding: tile.Camera}); err != nil {
			return err
		}
		if decoded = c.decoder.decode(frame); decoded == nil {
			return s.reply(job.Reply{Refused: tile.Camera})
		}
	}
	y, cb, cr := append(c.picture.Y[:0], decoded.Y...), append(c.picture.Cb[:0], decoded.Cb...), append(c.picture.Cr[:0], decoded.Cr...)
	c.picture = *decoded
	c.picture.Y, c.picture.Cb, c.picture.Cr = y, cb, cr
	return s.reply(job.Reply{}) // whatever happens next is not this camera's doing
}
