package real

import (
	"errors"
	"fmt"
	"time"

	"kiteline.dev/kiteline/internal/media/real/job"
)

// maxOpusFrames is the most that one frame of AAC completes.
const maxOpusFrames = 10

// ErrBadAAC says that a frame did not decode. The next may.
var ErrBadAAC = errors.New("a frame of AAC does not decode")

// A Transcoder is a codec process that turns one stream of AAC into Opus.
type Transcoder struct{ codec *codec }

// NewTranscoder starts one, and says what is missing if it does not work. The only argument that the program takes is job.NoSandbox.
func NewTranscoder(program string, args ...string) (*Transcoder, error) {
	c, err := startCodec(program, append([]string{job.AACToOpus}, args...)...)
	if err != nil {
		return nil, err
	}
	t := &Transcoder{c}
	_, err = t.Transcode(nil)
	return t, err
}

// Transcode takes a frame of AAC in ADTS, and returns the frames of Opus, of 20 ms each, that it completes.
// After any error but ErrBadAAC the process is gone.
func (t *Transcoder) Transcode(adts []byte) (frames [][]byte, err error) {
	c := t.codec
	defer time.AfterFunc(job.IdleLife, c.stop).Stop()
	if adts != nil {
		err = job.Reply{Frame: job.Frame{Data: adts}}.Write(c.stdin)
	}
	for err == nil {
		var reply job.Reply
		switch reply, err = job.ReadReply(c.replies, job.MaxOpus); {
		case err != nil:
		case reply.Refused:
			return nil, ErrBadAAC
		case len(reply.Frame.Data) == 0:
			return frames, nil
		case len(frames) == maxOpusFrames:
			err = errors.New("it sent more sound than it was given")
		}
		frames = append(frames, reply.Frame.Data)
	}
	c.stop()
	return nil, fmt.Errorf("the codec ended (%w; %v): %q", err, c.cmd.ProcessState, c.stderr.line())
}

// Close ends the process.
func (t *Transcoder) Close() { t.codec.stop() }
