package codec

import (
	"image"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"kiteline.dev/kiteline/internal/media/real/job"
)

// turnTiles is how many of its tiles a camera does in a row. Its decoder's pictures then stay in
// the core's cache, and the encoder can still begin after half of a part (journal/room-cost.md).
const turnTiles = 8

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
	for i := 0; i < len(tiles); i += turnTiles {
		var shown []*image.YCbCr
		shown, terms.Budget = c.turn(terms, tiles[i:min(i+turnTiles, len(tiles))], c.buffers[i:])
		for _, picture := range shown {
			pictures <- picture
		}
	}
}

// turn decodes some tiles' frames, and scales each tile's last picture into a buffer.
// It returns the pictures, and what is left of the budget.
func (c *camera) turn(terms job.Terms, tiles []job.Tile, buffers []*image.YCbCr) (shown []*image.YCbCr, left time.Duration) {
	lock := c.isolation.RLocker()
	if terms.Alone {
		lock = &c.isolation
	}
	c.workers <- struct{}{}
	defer func() { <-c.workers }()
	lock.Lock()
	defer lock.Unlock()
	runtime.LockOSThread() // The thread's clock is then this camera's.
	defer runtime.UnlockOSThread()
	began := cpuTime(unix.CLOCK_THREAD_CPUTIME_ID)
	spent := func() time.Duration { return cpuTime(unix.CLOCK_THREAD_CPUTIME_ID) - began }

	done := job.Reply{Done: tiles[0].Camera}
	var told time.Time
	for i, tile := range tiles {
		if tile.Reset {
			c.closeDecoder()
		}
		for _, frame := range tile.Frames {
			if time.Since(told) > progressInterval {
				c.reply(job.Reply{Decoding: tile.Camera}, true)
				told = time.Now()
			}
			if c.decoder == nil {
				c.decoder = c.lib.newDecoder(tile.Codec, tile.Midstream)
			}
			if c.decoder == nil || spent() >= terms.Budget || !c.decoder.decode(frame) {
				done.Refused = true
				break
			}
		}
		c.update(tile, buffers[i])
		shown = append(shown, c.scaled)
	}
	done.CPU = spent()
	c.reply(done, true)
	return shown, terms.Budget - done.CPU
}

// update scales the decoder's picture into a buffer, unless the last one will do for the tile.
func (c *camera) update(tile job.Tile, buffer *image.YCbCr) {
	if len(tile.Frames) == 0 && tile.Place.Size() == c.fitted && tile.Fill == c.filled {
		return
	}
	c.scaled, c.fitted, c.filled = nil, tile.Place.Size(), tile.Fill
	if c.decoder != nil && c.present(buffer, tile.Look) {
		c.scaled = buffer
	}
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
