package real

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/media/real/job"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/machine"
)

const (
	// maxPartOutput bounds the frames that a codec may return for a part, in bytes, beyond a second of each rung's bit rate.
	maxPartOutput = 2 << 20
	// niceness puts the mixer's own heartbeat and its other rooms first.
	niceness = 5
	// threads is how many cores a codec can use at once.
	threads = job.Workers + feed.MaxRungs
)

// A codec is one running kitecodec.
type codec struct {
	cmd     *exec.Cmd
	stop    func()
	stdin   io.Writer
	jobs    *gob.Encoder
	replies io.Reader
	stderr  *stderrHead
	cpu     time.Duration
}

var spent atomic.Int64

// CPUTime returns what all of this process's codecs have used.
func CPUTime() time.Duration { return time.Duration(spent.Load()) }

// An outcome says what each camera cost in a job, and which gave trouble.
type outcome struct {
	took     map[uint64]time.Duration // CPU time, by the codec's own account
	total    time.Duration            // that of the whole job
	refused  map[uint64]bool
	decoding map[uint64]bool // when the codec crashed or hung
}

func startCodec(program string, args ...string) (*codec, error) {
	c := &codec{cmd: exec.Command(program, args...), stderr: new(stderrHead)}
	// It gets none of our environment, which may hold secrets. Each further arena of C's
	// allocator would use up 64 MB of the address space that the sandbox allows.
	c.cmd.Env, c.cmd.Stderr = []string{fmt.Sprint("GOMAXPROCS=", threads), "MALLOC_ARENA_MAX=1"}, c.stderr
	stdin, inErr := c.cmd.StdinPipe()
	stdout, outErr := c.cmd.StdoutPipe()
	if err := cmp.Or(inErr, outErr, c.cmd.Start()); err != nil {
		return nil, fmt.Errorf("start the codec: %w", err)
	}
	_ = machine.SetNice(c.cmd.Process.Pid, niceness) // it works without
	c.stdin, c.jobs, c.replies = stdin, gob.NewEncoder(stdin), bufio.NewReader(stdout)
	// A codec whose room has gone exits by itself, and is reaped when we let go of it.
	c.stop = reaper(c.cmd)
	runtime.AddCleanup(c, func(stop func()) { go stop() }, c.stop)
	return c, nil
}

// run returns all of a job's frames, or with an error those that came before it.
// A hang or a wrong reply is treated as a crash: after
// an error the codec is gone.
func (c *codec) run(j job.Job) (output, outcome, error) {
	began := time.Now()
	watchdog := watch(c.cmd.Process)
	defer watchdog.stop()
	t := newTranscript(j)
	err := c.jobs.Encode(j)
	for err == nil && t.framesLeft > 0 {
		var reply job.Reply
		if reply, err = job.ReadReply(c.replies, t.bytesLeft); err == nil {
			err = t.add(reply)
		}
		watchdog.progress()
	}
	if err != nil {
		c.stop()
		return t.output, t.outcome, fmt.Errorf("the codec ended (%w; %v): %q", err, c.cmd.ProcessState, c.stderr.line())
	}
	// Admission goes by this figure. It is held to what the codec's threads could have used in the time that passed.
	t.total = min(max(0, t.cpu-c.cpu), threads*time.Since(began))
	spent.Add(int64(t.total))
	c.cpu = t.cpu
	return t.output, t.outcome, nil
}

// A transcript gathers the replies to one job, and checks that they could be an honest codec's.
type transcript struct {
	outcome
	output
	job                                *job.Job
	cpu                                time.Duration
	framesLeft, repliesLeft, bytesLeft int
}

func newTranscript(j job.Job) *transcript {
	t := &transcript{job: &j, framesLeft: j.AudioFrames(), bytesLeft: maxPartOutput}
	for i, rung := range j.Rungs {
		t.framesLeft, t.bytesLeft = t.framesLeft+len(j.Scenes)/j.Step(i), t.bytesLeft+rung.BitRate/8
	}
	if j.Thumbnail {
		t.framesLeft++
	}
	t.repliesLeft = t.framesLeft
	t.outcome = outcome{took: map[uint64]time.Duration{}, refused: map[uint64]bool{}, decoding: map[uint64]bool{}}
	for _, scene := range j.Scenes {
		for _, tile := range scene.Tiles {
			t.repliesLeft += len(tile.Frames) + 1
		}
	}
	return t
}

func (t *transcript) add(reply job.Reply) error {
	if t.repliesLeft--; t.repliesLeft < 0 {
		return errors.New("it sent more replies than the job has steps")
	}
	if reply.Decoding != 0 {
		t.decoding[reply.Decoding] = true
	}
	if id := reply.Done; id != 0 {
		delete(t.decoding, id)
		t.took[id] += min(max(0, reply.CPU), jobSteps*stepLimit)
		t.refused[id] = t.refused[id] || reply.Refused
	}
	if len(reply.Frame.Data) == 0 {
		return nil
	}
	t.cpu, t.framesLeft, t.bytesLeft = reply.CPU, t.framesLeft-1, t.bytesLeft-len(reply.Frame.Data)
	return t.addFrame(reply.Track, reply.Frame)
}

func (t *transcript) addFrame(track job.Track, frame job.Frame) error {
	if track == job.AudioTrack && len(t.audio) < t.job.AudioFrames() {
		t.audio = append(t.audio, frame)
		return nil
	}
	if track == job.ThumbnailTrack && t.job.Thumbnail && t.thumbnail == nil {
		t.thumbnail = frame.Data
		return nil
	}
	rung := int(track)
	if rung >= len(t.job.Rungs) || (len(t.video[rung])+1)*t.job.Step(rung) > len(t.job.Scenes) {
		return errors.New("it sent a frame that the job does not have")
	}
	if t.job.Scenes[len(t.video[rung])*t.job.Step(rung)].Key && !frame.Key {
		return errors.New("it did not make the keyframe that it was asked for")
	}
	t.video[rung] = append(t.video[rung], frame)
	return nil
}

// reaper returns a function that ends a process, and that any goroutine may call.
func reaper(cmd *exec.Cmd) func() {
	return sync.OnceFunc(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
}

// stderrHead keeps the start of what is written to it, and then closes the pipe by failing.
type stderrHead struct{ text []byte }

func (f *stderrHead) Write(p []byte) (int, error) {
	n := min(len(p), 512-len(f.text))
	if f.text = append(f.text, p[:n]...); n < len(p) {
		return n, io.ErrShortWrite
	}
	return n, nil
}

func (f *stderrHead) line() []byte {
	line, _, _ := bytes.Cut(f.text, []byte("\n"))
	return line
}
