// Package real is the engine for cameras and microphones: VP8 or H.264, and Opus or
// G.711, in, one H.264 and FLAC feed out, all on the CPU.
//
// Video goes through FFmpeg's libraries, which are C and are fed by strangers. So they run in
// a sandboxed process for each room, `kitecodec`, which is given only so much of each
// speaker's video (limits.go), and which may crash, hang or lie. The speaker whose frame
// it was decoding is then banned for a while, and the part is made again without
// their video. Whatever happens, every part is produced, with its audio.
package real

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/real/job"
)

const sampleRate = 48000

func formatOf(p feed.Profile) job.Format {
	if p == feed.Thin {
		return job.Format{Width: 640, Height: 360, FrameRate: p.FrameRate(), BitRate: 300_000}
	}
	return job.Format{Width: 1280, Height: 720, FrameRate: p.FrameRate(), BitRate: 1_800_000}
}

type engine struct {
	profile feed.Profile
	format  job.Format
	program string
	args    []string
	init    []byte
	// slates are keyframes of an empty canvas, for when no codec will run. There are
	// two because H.264 wants neighbouring keyframes to differ.
	slates []job.Frame
}

// Program returns the path of kitecodec, which lies beside this binary or on the PATH.
func Program() (string, error) {
	self, _ := os.Executable()
	for _, name := range []string{filepath.Join(filepath.Dir(self), "kitecodec"), "kitecodec"} {
		if path, err := exec.LookPath(name); err == nil {
			return path, nil
		}
	}
	return "", errors.New("kitecodec is neither beside kiteline nor on the PATH; `make build` makes it")
}

// NewEngine tries out the codec program, and says what is missing if it does not work.
// The only argument that the program takes is job.NoSandbox.
func NewEngine(profile feed.Profile, program string, args ...string) (media.Engine, error) {
	c, err := startCodec(program, args...)
	if err != nil {
		return nil, err
	}
	defer c.stop()
	slates, _, err := c.run(job.Job{Format: formatOf(profile), Scenes: []job.Scene{{Key: true}, {Key: true}}})
	if err != nil {
		return nil, err
	}
	init, err := initSection(slates[0])
	return &engine{profile, formatOf(profile), program, args, init, slates}, err
}

// initSection takes the parameter sets from a keyframe. Every keyframe repeats
// them, so a mixer with another build of the codec can continue the feed.
func initSection(key job.Frame) ([]byte, error) {
	var units h264.AnnexB
	if err := units.Unmarshal(key.Data); err != nil || len(units) < 3 {
		return nil, fmt.Errorf("the codec's first frame has %d units, and no parameter sets: %w", len(units), err)
	}
	return media.InitSection(units[0], units[1], sampleRate, blockSize, blockSize)
}

func (e *engine) Init() []byte                        { return e.init }
func (e *engine) SampleRate() int                     { return sampleRate }
func (e *engine) NewVideoDecoder() media.VideoDecoder { return newCamera() }
func (e *engine) NewAudioDecoder() media.AudioDecoder { return new(microphone) }
func (e *engine) NewEncoder() media.Encoder           { return &encoder{engine: e, id: encoders.Add(1)} }
