// Package codec is the inside of kitecodec: it decodes one room's cameras, draws them on a canvas
// and encodes that and the sound, all with FFmpeg's libraries. It is the only code that calls C, and the mixer
// expects it to crash now and then.
//
// One core cannot decode nine cameras of 720p in real time. So each camera works through a job on a
// goroutine of its own (camera.go), and the encoder takes their scaled pictures in the order of the scenes.
package codec

import (
	"bufio"
	"encoding/gob"
	"errors"
	"image"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"kiteline.dev/kiteline/internal/media/layout"
	"kiteline.dev/kiteline/internal/media/real/job"
)

// progressInterval is how often a busy codec shows the mixer's watchdog that it is alive.
const progressInterval = 50 * time.Millisecond

// Serve does the jobs that come from in until it ends. It calls busy before each
// job, and idle after.
func (lib *Library) Serve(in io.Reader, out io.Writer, busy, idle func()) error {
	c := compositor{
		lib: lib, replies: bufio.NewWriterSize(out, 64<<10), cameras: map[uint64]*camera{}, workers: make(chan struct{}, job.Workers),
	}
	for jobs := gob.NewDecoder(in); ; idle() {
		var j job.Job
		if err := jobs.Decode(&j); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		busy()
		if err := errors.Join(c.do(j), c.replies.Flush()); err != nil {
			return err
		}
	}
}

// A compositor holds what lasts from one job to the next.
type compositor struct {
	lib     *Library
	encoder *encoder
	audio   *audioEncoder
	tiles   []job.Tile // as they are on the canvas
	painter layout.Painter
	cameras map[uint64]*camera

	// A camera holds one of workers while it decodes, and isolation: exclusively if it must decode alone.
	workers   chan struct{}
	isolation sync.RWMutex

	replying sync.Mutex
	replies  *bufio.Writer
	flushed  time.Time
}

func (c *compositor) do(j job.Job) (err error) {
	if c.encoder == nil {
		if c.encoder, err = c.lib.newEncoder(j.Rungs); err != nil {
			return err
		}
		for i, size := range j.Overdraft[:min(len(j.Overdraft), len(j.Rungs))] {
			c.encoder.rungs[i].budget.inherited = int(size)
		}
	}
	if err := c.encodeAudio(j.Samples()); err != nil {
		return err
	}
	c.keepSprites(j.Sprites)
	pictures := c.startCameras(j)
	for i, scene := range j.Scenes {
		c.draw(scene, pictures)
		if err := c.encoder.encode(scene.Key, j.Left-i, c.emit); err != nil {
			return err
		}
	}
	if j.Thumbnail {
		if err := c.emitThumbnail(); err != nil {
			return err
		}
	}
	if err := c.encoder.finish(); err != nil {
		return err
	}
	for id, cam := range c.cameras {
		if !slices.ContainsFunc(c.tiles, func(t job.Tile) bool { return t.Camera == id }) {
			cam.close()
			delete(c.cameras, id)
		}
	}
	return nil
}

// encodeAudio comes before any camera, so that none can keep a part from its sound.
func (c *compositor) encodeAudio(samples []int16) (err error) {
	if len(samples) == 0 {
		return nil
	}
	if c.audio == nil {
		if c.audio, err = c.lib.newAudioEncoder(); err != nil {
			return err
		}
	}
	const perFrame = job.AudioBitRate / 8 * job.BlockSize / job.SampleRate
	excess := 0
	err = c.audio.encode(samples, func(data []byte) {
		excess += len(data) - perFrame
		c.emit(job.AudioTrack, job.Frame{Key: true, Data: data})
	})
	for _, r := range c.encoder.rungs {
		r.budget.owed = max(0, excess)
	}
	return err
}

func (c *compositor) emit(track job.Track, frame job.Frame) {
	c.reply(job.Reply{Track: track, Frame: frame, CPU: cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)}, false)
}

// startCameras returns a channel for each of a job's cameras, which yields a picture for each of its tiles.
func (c *compositor) startCameras(j job.Job) map[uint64]chan *image.YCbCr {
	tiles := map[uint64][]job.Tile{}
	for _, scene := range j.Scenes {
		for _, tile := range scene.Tiles {
			tiles[tile.Camera] = append(tiles[tile.Camera], tile)
		}
	}
	pictures := map[uint64]chan *image.YCbCr{}
	for id := range tiles {
		if c.cameras[id] == nil {
			c.cameras[id] = &camera{compositor: c, scaler: scaler{lib: c.lib}}
		}
		pictures[id] = make(chan *image.YCbCr, len(tiles[id]))
		go c.cameras[id].run(j.Terms[id], tiles[id], pictures[id])
	}
	return pictures
}

// reply sends a reply, with those before it. Each write wakes the mixer, so it may wait unless it is needed to trace a crash.
func (c *compositor) reply(r job.Reply, urgent bool) {
	c.replying.Lock()
	defer c.replying.Unlock()
	_ = r.Write(c.replies) // If the mixer has gone, SIGPIPE ends the process.
	if urgent || time.Since(c.flushed) > progressInterval {
		_, c.flushed = c.replies.Flush(), time.Now()
	}
}

func cpuTime(clock int32) time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(clock, &t) // fails only for an unknown clock
	return time.Duration(t.Nano())
}
