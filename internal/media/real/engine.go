// Package real is the engine for cameras and microphones: VP8 or H.264, and Opus or
// G.711, in, a ladder of H.264 and AAC out, all on the CPU.
//
// Video goes through FFmpeg's libraries, which are C and are fed by strangers. So they run in
// a sandboxed process for each room, `kitecodec`, which is given only so much of each
// speaker's video (limits.go), and which may crash, hang or lie. The speaker whose frame
// it was decoding is then banned for a while, and the part is made again without
// their video. It encodes the audio before it touches any camera. Whatever happens, every part is produced.
package real

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/real/job"
	"kiteline.dev/kiteline/internal/recording/feed"
)

const sampleRate = job.SampleRate

var aac = &codecs.MPEG4Audio{
	Config: mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: sampleRate, ChannelConfig: 2},
}

// aacName is how RFC 6381 spells AAC-LC.
const aacName = "mp4a.40.2"

type engine struct {
	profile feed.Profile
	format  job.Format // of the canvas
	rungs   []job.Format
	// flac is for a room from before format 6, which goes on as it began: with one rendition, and FLAC.
	flac    bool
	program string
	args    []string

	init     []byte
	openings []feed.Opening
	// blank is what a part is made of when no codec will run. Each rung has two keyframes of an empty canvas, because
	// H.264 wants neighbouring keyframes to differ, and the audio has a frame of silence.
	blank output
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

// NewEngine tries out the codec program on a ladder, and says what is missing if it does not work. With no
// ladder, the engine is for rooms from before format 6. The only argument that the program takes is job.NoSandbox.
func NewEngine(profile feed.Profile, ladder feed.Ladder, program string, args ...string) (media.Engine, error) {
	e := &engine{profile: profile, rungs: ladder, flac: len(ladder) == 0, program: program, args: args}
	if e.flac {
		e.rungs = []job.Format{flacFormat(profile)}
	}
	e.format = e.rungs[0]
	c, err := startCodec(program, args...)
	if err != nil {
		return nil, err
	}
	defer c.stop()
	scenes := slices.Repeat([]job.Scene{{Key: true}}, 2*e.format.FrameRate/e.rungs[len(e.rungs)-1].FrameRate)
	silence := job.PackSamples(make([]int16, (1+job.BlocksAhead)*job.BlockSize))
	if e.blank, _, err = c.run(job.Job{Rungs: e.rungs, Left: len(scenes), Scenes: scenes, Audio: silence}); err != nil {
		return nil, err
	}
	return e, e.describe()
}

// describe takes each rung's parameter sets from a keyframe. Every keyframe repeats
// them, so a mixer with another build of the codec can continue the feed.
func (e *engine) describe() (err error) {
	for i, r := range e.rungs {
		var units h264.AnnexB
		if err := units.Unmarshal(e.blank.video[i][0].Data); err != nil || len(units) < 3 || len(units[0]) < 4 {
			return fmt.Errorf("the codec's first frame has %d units, and no parameter sets: %w", len(units), err)
		}
		sps, pps := units[0], units[1]
		if e.flac {
			e.init, err = media.InitSection(sps, pps, sampleRate, blockSize, blockSize)
			return err
		}
		if err := e.addOpening(r, &codecs.H264{SPS: sps, PPS: pps}, fmt.Sprintf("avc1.%x,%s", sps[1:4], aacName)); err != nil {
			return err
		}
	}
	e.init = e.openings[0].Section
	return e.addOpening(job.Format{}, nil, aacName)
}

func (e *engine) addOpening(r job.Format, video *codecs.H264, names string) error {
	headers := feed.PartsPerSegment*media.FragmentHeaderSize(2, 0) + media.FragmentHeaderSize(0, r.FrameRate+sampleRate/job.BlockSize)
	average := r.BitRate + job.AudioBitRate + 8*headers
	peak := average + average*job.Overshoot/100 + job.AudioBurst - job.YieldsToAudio(r)
	section, err := media.InitSectionOf(video, aac, sampleRate)
	e.openings = append(e.openings, feed.Opening{Section: section, Variant: feed.Variant{
		Width: r.Width, Height: r.Height, FrameRate: r.FrameRate, Codecs: names, Average: average, Peak: peak,
	}})
	return err
}

func (e *engine) Init() []byte                        { return e.init }
func (e *engine) Openings() []feed.Opening            { return e.openings }
func (e *engine) SampleRate() int                     { return sampleRate }
func (e *engine) FrameRate() int                      { return e.format.FrameRate }
func (e *engine) NewVideoDecoder() media.VideoDecoder { return newCamera() }
func (e *engine) NewAudioDecoder() media.AudioDecoder { return new(microphone) }
func (e *engine) NewEncoder() media.Encoder           { return &encoder{engine: e, id: encoders.Add(1)} }

func (e *engine) Lookahead() int {
	if e.flac {
		return 0
	}
	return lookahead
}

func (e *engine) firstSample(part feed.Part) uint64 { return e.profile.Ticks(part, sampleRate) }
