package up

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/fetch"
)

const (
	// restartAfter is long enough to see the cell cope without the node.
	restartAfter = 5 * time.Second
	// killAfter is how long a node may take to stop by itself.
	killAfter = 3 * time.Second
)

// A process is one node, through all its restarts.
type process struct {
	cell  string
	name  string
	role  ledger.Role
	addr  string // at which other nodes reach it
	args  []string
	log   string
	debug string // the address of its health checks
}

// supervise runs the node until ctx ends, and starts it again when it exits.
func (p *process) supervise(ctx context.Context, started func(pid int), exited func(error)) {
	for {
		err := p.run(ctx, started)
		if ctx.Err() != nil {
			return
		}
		exited(fmt.Errorf("%s stopped (%w): %s", p.name, err, p.lastWords()))
		if !clock.Sleep(ctx, restartAfter) {
			return
		}
		fmt.Fprintf(os.Stderr, "%s had stopped (%v), and starts again\n", p.name, err)
	}
}

// run returns why the node ended, which is never nil.
func (p *process) run(ctx context.Context, started func(pid int)) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	log, err := os.OpenFile(p.log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()

	cmd := exec.CommandContext(ctx, self, p.args...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, ChildAttributes()
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGTERM) }, killAfter
	if err := cmd.Start(); err != nil {
		return err
	}
	started(cmd.Process.Pid)
	if err := cmd.Wait(); err != nil {
		return err
	}
	return fmt.Errorf("%v", cmd.ProcessState)
}

func (p *process) ready(ctx context.Context) bool {
	_, ok := get(ctx, "http://"+p.debug+"/readyz")
	return ok
}

// lastWords returns the last line of the node's log.
func (p *process) lastWords() []byte {
	text, _ := os.ReadFile(p.log)
	text = bytes.TrimSpace(text)
	return text[bytes.LastIndexByte(text, '\n')+1:]
}

// get returns the body at url, if it is served promptly and without error.
func get(ctx context.Context, url string) (body []byte, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	body, err := fetch.Get(ctx, http.DefaultClient, url)
	return body, err == nil
}
