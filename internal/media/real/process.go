package real

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"fmt"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"kiteline.dev/kiteline/internal/media/real/job"
)

const (
	// stepLimit is how long one frame may take before we call it a hang. It allows
	// for a busy core, and a viewer's buffer still hides it.
	stepLimit = time.Second
	// niceness puts the mixer's own heartbeat and its other rooms first.
	niceness = 5
)

// A codec is one running kitecodec.
type codec struct {
	cmd        *exec.Cmd
	jobs       *gob.Encoder
	replies    *gob.Decoder
	complaints *firstWords
	cpu        time.Duration
}

var spent atomic.Int64

// CPUTime returns what all of this process's codecs have used.
func CPUTime() time.Duration { return time.Duration(spent.Load()) }

// An outcome says which cameras gave trouble in a job.
type outcome struct {
	refused []uint64
	culprit uint64 // was being decoded when the codec died or hung
}

func startCodec(program string) (*codec, error) {
	c := &codec{cmd: exec.Command(program), complaints: new(firstWords)}
	c.cmd.Env, c.cmd.Stderr = []string{"GOMAXPROCS=1"}, c.complaints
	stdin, inErr := c.cmd.StdinPipe()
	stdout, outErr := c.cmd.StdoutPipe()
	if err := cmp.Or(inErr, outErr, c.cmd.Start()); err != nil {
		return nil, fmt.Errorf("start the codec: %w", err)
	}
	_ = syscall.Setpriority(syscall.PRIO_PROCESS, c.cmd.Process.Pid, niceness) // it works without
	c.jobs, c.replies = gob.NewEncoder(stdin), gob.NewDecoder(stdout)
	// A codec whose room has gone exits by itself, and is reaped when we let go of it.
	runtime.AddCleanup(c, func(cmd *exec.Cmd) { go reap(cmd) }, c.cmd)
	return c, nil
}

// run returns a frame for each scene. After an error the codec is gone.
func (c *codec) run(j job.Job) (frames []job.Frame, o outcome, err error) {
	watchdog := time.AfterFunc(stepLimit, func() { _ = c.cmd.Process.Kill() })
	defer watchdog.Stop()
	for err = c.jobs.Encode(j); err == nil && len(frames) < len(j.Scenes); watchdog.Reset(stepLimit) {
		var reply job.Reply
		if err = c.replies.Decode(&reply); err != nil {
			break
		}
		o.culprit = reply.Decoding
		if reply.Refused != 0 {
			o.refused = append(o.refused, reply.Refused)
		} else if reply.Frame != nil {
			frames = append(frames, *reply.Frame)
			spent.Add(int64(reply.CPU - c.cpu))
			c.cpu = reply.CPU
		}
	}
	if err != nil {
		c.stop()
		return nil, o, fmt.Errorf("the codec ended (%v): %s", c.cmd.ProcessState, c.complaints.line())
	}
	return frames, o, nil
}

func (c *codec) stop() { reap(c.cmd) }

// reap ends a process, which may have exited or been reaped already.
func reap(cmd *exec.Cmd) {
	_ = cmd.Process.Kill()
	_ = cmd.Wait()
}

// firstWords keeps the start of what is written to it.
type firstWords struct{ text []byte }

func (f *firstWords) Write(p []byte) (int, error) {
	f.text = append(f.text, p[:min(len(p), 512-len(f.text))]...)
	return len(p), nil
}

func (f *firstWords) line() []byte {
	line, _, _ := bytes.Cut(f.text, []byte("\n"))
	return line
}
