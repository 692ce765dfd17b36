package codec

import (
	"image"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"kiteline.dev/kiteline/internal/media/real/job"
)

// A camera decodes one stream, and scales it for its tile.
type camera struct {
	*compositor
	decoder  *decoder // nil before the first frame
	scaler   scaler
	palette  *palette // for the last picture's colour
	unturned image.YCbCr
	// scaled is the decoder's picture as it fits a tile of size fitted.
	scaled *image.YCbCr
	fitted image.Point
	filled bool // see job.Tile
	// buffers has a picture for each of the camera's tiles in a job, as the encoder may be a whole job behind.
	buffers []*image.YCbCr
}

// run sends a picture for each of a job's tiles. They stay valid until the next job.
func (c *camera) run(terms job.Terms, tiles []job.Tile, pictures chan<- *image.YCbCr) {
	for len(c.buffers) < len(tiles) {
		c.buffers = append(c.buffers, new(image.YCbCr))
	}
	// The picture that is held over from the last job must not be overwritten before the first tile is done with it.
	if i := slices.Index(c.buffers, c.scaled); i > 0 {
		c.buffers[0], c.buffers[i] = c.buffers[i], c.buffers[0]
	}
	for i, tile := range tiles {
		if len(tile.Frames) > 0 || tile.Place.Size() != c.fitted || tile.Fill != c.filled {
			terms.Budget -= c.update(terms, tile, c.buffers[i])
		}
		pictures <- c.scaled
	}
}

// update decodes a tile's frames, scales the last picture into a buffer, and returns the CPU time that took.
func (c *camera) update(terms job.Terms, tile job.Tile, buffer *image.YCbCr) time.Duration {
	turn := c.isolation.RLocker()
	if terms.Alone {
		turn = &c.isolation
	}
	c.workers <- struct{}{}
	defer func() { <-c.workers }()
	turn.Lock()
	defer turn.Unlock()
	runtime.LockOSThread() // The thread's clock is then this camera's.
	defer runtime.UnlockOSThread()
	began := cpuTime(unix.CLOCK_THREAD_CPUTIME_ID)
	spent := func() time.Duration { return cpuTime(unix.CLOCK_THREAD_CPUTIME_ID) - began }

	if tile.Reset {
		c.closeDecoder()
	}
	ok := true
	for i := 0; ok && i < len(tile.Frames); i++ {
		if c.reply(job.Reply{Decoding: tile.Camera}); c.decoder == nil {
			c.decoder = c.lib.newDecoder(tile.Codec, tile.Midstream)
		}
		ok = c.decoder != nil && spent() < terms.Budget && c.decoder.decode(tile.Frames[i])
	}
	c.scaled, c.fitted, c.filled = nil, tile.Place.Size(), tile.Fill
	if c.decoder != nil && c.present(buffer, tile.Look) {
		c.scaled = buffer
	}
	took := spent()
	c.reply(job.Reply{Done: tile.Camera, Refused: !ok, CPU: took})
	return took
}

func (c *camera) closeDecoder() {
	if c.decoder != nil {
		c.decoder.close()
		c.decoder = nil
	}
}

func (c *camera) close() {
	c.closeDecoder()
	c.scaler.close()
}
