// Package codec is the inside of kitecodec: it decodes one room's cameras, draws
// them on a canvas and encodes that. It is the only code that calls C, and the
// mixer expects it to crash now and then.
package codec

import (
	"encoding/gob"
	"errors"
	"image"
	"io"
	"slices"
	"syscall"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/real/job"
)

// A Library is one set of video codecs.
type Library interface {
	newEncoder(job.Format) (encoder, error)
	newDecoder(media.Codec) (decoder, error)
}

type encoder interface {
	canvas() *image.YCbCr
	encode(key bool) (job.Frame, error)
}

type decoder interface {
	decode(frame []byte) (ok bool)
	picture() *image.YCbCr
	close()
}

// Serve does the jobs that come from in until it ends. It calls busy before each
// job, and idle after.
func Serve(lib Library, in io.Reader, out io.Writer, busy, idle func()) error {
	c := compositor{lib: lib, replies: out, decoders: map[uint64]decoder{}}
	for jobs := gob.NewDecoder(in); ; idle() {
		var j job.Job
		if err := jobs.Decode(&j); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		busy()
		if err := c.do(j); err != nil {
			return err
		}
	}
}

// A compositor holds what lasts from one job to the next.
type compositor struct {
	lib      Library
	replies  io.Writer
	encoder  encoder
	tiles    []job.Tile               // as they are on the canvas
	decoders map[uint64]decoder       // by camera
	budgets  map[uint64]time.Duration // what is left of the job's, by camera
}

func (c *compositor) do(j job.Job) (err error) {
	if c.encoder == nil {
		if c.encoder, err = c.lib.newEncoder(j.Format); err != nil {
			return err
		}
		c.clear()
	}
	c.budgets = j.Budgets
	for _, scene := range j.Scenes {
		if err := c.draw(scene.Tiles); err != nil {
			return err
		}
		frame, err := c.encoder.encode(scene.Key)
		if err != nil {
			return err
		}
		if err := c.reply(job.Reply{Frame: frame}); err != nil {
			return err
		}
	}
	return nil
}

func (c *compositor) reply(r job.Reply) error {
	r.CPU = cpuTime()
	return r.Write(c.replies)
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (c *compositor) clear() {
	canvas := c.encoder.canvas()
	fill(canvas, canvas.Rect, backdrop)
}

// draw repaints the tiles that have a new picture, or all of them if any has moved.
func (c *compositor) draw(tiles []job.Tile) error {
	moved := !slices.EqualFunc(tiles, c.tiles, func(a, b job.Tile) bool { return a.Camera == b.Camera && a.Place == b.Place })
	if c.tiles = tiles; moved {
		c.clear()
		c.closeUnused()
	}
	for _, tile := range tiles {
		if err := c.decode(tile); err != nil {
			return err
		}
		if d := c.decoders[tile.Camera]; d != nil && (moved || len(tile.Frames) > 0) {
			fit(c.encoder.canvas(), tile.Place, d.picture())
		}
	}
	return nil
}

// closeUnused closes the decoders of the cameras that have no tile any more.
func (c *compositor) closeUnused() {
	for id, d := range c.decoders {
		if !slices.ContainsFunc(c.tiles, func(t job.Tile) bool { return t.Camera == id }) {
			d.close()
			delete(c.decoders, id)
		}
	}
}

// decode gives a tile's frames to its decoder, until one fails or the camera's budget runs out.
func (c *compositor) decode(tile job.Tile) (err error) {
	if len(tile.Frames) == 0 {
		return nil
	}
	d := c.decoders[tile.Camera]
	if d == nil || tile.Reset {
		if d != nil {
			d.close()
		}
		if d, err = c.lib.newDecoder(tile.Codec); err != nil {
			return err
		}
		c.decoders[tile.Camera] = d
	}
	for _, frame := range tile.Frames {
		if err := c.reply(job.Reply{Decoding: tile.Camera}); err != nil {
			return err
		}
		began := cpuTime()
		ok := c.budgets[tile.Camera] > 0 && d.decode(frame)
		if c.budgets[tile.Camera] -= cpuTime() - began; !ok {
			return c.reply(job.Reply{Refused: tile.Camera})
		}
	}
	return c.reply(job.Reply{}) // Whatever happens next is not this camera's doing.
}
