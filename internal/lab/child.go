package lab

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"sync"
	"syscall"

	"kiteline.dev/kiteline/internal/lab/hog"
	"kiteline.dev/kiteline/internal/lab/proc"
)

// partVariable tells a process of this binary that it was started to play a part in a run, and which.
const partVariable = "KITELAB_PART"

const (
	conductorPart = "conductor"
	workerPart    = "worker"
)

// Assist plays this process's part and exits, if a run started it to play one. Otherwise it returns at once.
func Assist() {
	hog.Assist()
	play := map[string]func(context.Context, *line) error{conductorPart: conduct, workerPart: work}[os.Getenv(partVariable)]
	if play == nil {
		return
	}
	// A child writes to the terminal from the background, and perhaps to a pipe whose reader has gone.
	signal.Ignore(syscall.SIGTTOU, syscall.SIGPIPE)
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP)
	syscall.CloseOnExec(3)
	syscall.CloseOnExec(4)
	err := play(ctx, newLine(os.NewFile(3, "from the parent"), os.NewFile(4, "to the parent")))
	if err != nil && ctx.Err() == nil {
		slog.Error("the lab's "+os.Getenv(partVariable)+" failed", "err", err)
		os.Exit(1)
	}
	stop()
	os.Exit(0)
}

// A line carries messages between a process and its child, or between two shards. Any goroutine may send, and one may receive.
type line struct {
	in, out io.Closer
	encoder *json.Encoder
	decoder *json.Decoder
	sending sync.Mutex
}

func newLine(in io.ReadCloser, out io.WriteCloser) *line {
	return &line{in: in, out: out, encoder: json.NewEncoder(out), decoder: json.NewDecoder(in)}
}

func (l *line) send(message any) error {
	l.sending.Lock()
	defer l.sending.Unlock()
	return l.encoder.Encode(message)
}

func (l *line) receive(message any) error { return l.decoder.Decode(message) }

func (l *line) hangUp() {
	l.in.Close()
	l.out.Close()
}

// A child is a process of this binary that plays a part for us.
type child struct {
	*proc.Process
	*line
}

func startChild(part string, attr *syscall.SysProcAttr, prepare func() error, environment ...string) (*child, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	theirIn, ourOut, err1 := os.Pipe()
	ourIn, theirOut, err2 := os.Pipe()
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	defer newLine(theirIn, theirOut).hangUp()

	cmd := exec.Command(self, part) // the argument is for whoever lists processes
	cmd.Env = append(append(environment, os.Environ()...), partVariable+"="+part)
	cmd.Stderr, cmd.ExtraFiles, cmd.SysProcAttr = os.Stderr, []*os.File{theirIn, theirOut}, attr
	c := &child{line: newLine(ourIn, ourOut)}
	if c.Process, err = proc.Start(cmd, prepare); err != nil {
		c.hangUp()
		return nil, err
	}
	return c, nil
}

// dismiss tells the child to clean up and stop, and waits until it has.
func (c *child) dismiss() {
	c.hangUp()
	<-c.Done()
}
