// Package proc starts the lab's child processes, confines them to cores, and asks the kernel what they cost.
package proc

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// A Process is a child that was started.
type Process struct {
	cmd  *exec.Cmd
	done chan struct{}
	err  error
}

// Start starts cmd from a thread of its own, after running each step of prepare there. A child inherits its cores,
// its network namespace and its system call filters from the thread that forks it, so it never runs without them.
//
// The child gets its own process group: Ctrl-C reaches only the lab, which then ends its children in order.
func Start(cmd *exec.Cmd, prepare ...func() error) (*Process, error) {
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = &syscall.SysProcAttr{}
	}
	cmd.SysProcAttr.Setpgid = true

	p := &Process{cmd: cmd, done: make(chan struct{})}
	started := make(chan error)
	go OnThread(func() {
		for _, step := range append(prepare, cmd.Start) {
			if err := step(); err != nil {
				started <- err
				return
			}
		}
		close(started)
		// The kernel takes this thread for the parent, so it stays until the child is gone.
		p.err = cmd.Wait()
		close(p.done)
	})
	if err := <-started; err != nil {
		return nil, fmt.Errorf("starting %s: %w", cmd.Path, err)
	}
	return p, nil
}

// Pid returns the process's id.
func (p *Process) Pid() int { return p.cmd.Process.Pid }

// Done is closed once the process has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// Wait waits for the process to end, and returns nil if it did so with status 0.
func (p *Process) Wait() error {
	<-p.done
	return p.err
}

// Signal sends a signal, unless the process has ended.
func (p *Process) Signal(signal syscall.Signal) { _ = p.cmd.Process.Signal(signal) }

// Kill ends the process at once, and waits until it is gone.
func (p *Process) Kill() {
	p.Signal(syscall.SIGKILL)
	<-p.done
}

// Usage is what processes cost.
type Usage struct {
	CPU   time.Duration // user and system time so far
	RSS   int64         // bytes of memory now
	Files int           // open files now
}

// Add returns the cost of both.
func (u Usage) Add(v Usage) Usage { return Usage{u.CPU + v.CPU, u.RSS + v.RSS, u.Files + v.Files} }

// Usage returns what the process has cost. Where there is no /proc, that is known only once it has ended.
func (p *Process) Usage() Usage {
	usage, err := usageOf(p.Pid())
	if err != nil && errors.Is(p.cmd.Process.Signal(syscall.Signal(0)), os.ErrProcessDone) {
		<-p.done
	}
	select {
	case <-p.done:
		return Usage{CPU: p.cmd.ProcessState.UserTime() + p.cmd.ProcessState.SystemTime()}
	default:
		return usage
	}
}

// OwnUsage returns what the calling process has cost, without its children.
func OwnUsage() Usage {
	usage, _ := usageOf(os.Getpid())
	return usage
}

func usageOf(pid int) (Usage, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, err
	}
	stat, err := process.Stat()
	if err != nil {
		return Usage{}, err
	}
	files, _ := process.FileDescriptorsLen() // fails only for a process that is ending, and so has none
	return Usage{time.Duration(stat.CPUTime() * float64(time.Second)), int64(stat.ResidentMemory()), files}, nil
}
