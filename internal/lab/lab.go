// Package lab runs a scenario from start to finish: a cluster, its load, its faults, and the verdict.
//
// A run is a small tree of processes, all of this one binary. The caller of Run only makes a directory and cleans up.
// It starts a conductor in a new network namespace, which starts the nodes and does the faults, and which starts as
// many workers as the load needs files. Each process ends when its parent does, and the caller and the conductor each
// remove the run's data if the other can't, so nothing is left however a run ends.
package lab

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"kiteline.dev/kiteline/internal/lab/cluster"
	"kiteline.dev/kiteline/internal/lab/network"
	"kiteline.dev/kiteline/internal/lab/proc"
	"kiteline.dev/kiteline/internal/lab/report"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

// Options say how to run a scenario. Only Scenario and Binary are needed.
type Options struct {
	Scenario *scenario.Scenario
	Binary   string // kiteline
	StandIn  string // kitestandin, which a backbone run needs too
	Dir      string // in which to make the run's directory; by default the system's for temporary files
	Logs     string // where to put the nodes' logs and metrics; by default they are kept only if the run fails
	Raw      string // where to put the whole record, which by default is dropped as it is judged
	Loopback bool   // do without network namespaces

	Profile   string        // where to put profiles of every node and worker
	ProfileAt time.Duration // when to begin them, from the end of the ramp
}

// Run runs a scenario and returns the verdict. An error means that there is none.
//
// The program's main function must begin with Assist.
func Run(ctx context.Context, opts Options) (verdict *report.Report, err error) {
	cores, err := cluster.Allot(opts.Scenario)
	if err != nil {
		return nil, err
	}
	dir, release, err := claimDir(opts.Dir)
	if err != nil {
		return nil, fmt.Errorf("making the run's directory: %w", err)
	}
	defer release()

	b := brief{Options: opts, Cores: cores, RunDir: dir}
	verdict, err = b.hand(ctx)
	if _, none := os.Stat(b.logDir()); none == nil && ctx.Err() == nil && (err != nil || !verdict.OK) {
		defer slog.Info("the nodes' logs are kept", "in", b.logDir())
		if opts.Logs == "" {
			dir = b.dataDir()
		}
	}
	return verdict, errors.Join(err, remove(dir))
}

// hand gives the brief to a conductor, in the first kind of network namespace that this system grants, or in none.
func (b brief) hand(ctx context.Context) (*report.Report, error) {
	if !b.Loopback {
		refusal := network.ErrLoopback
		for _, way := range network.Ways() {
			conductor, err := b.startConductor(way)
			if err == nil {
				return awaitVerdict(ctx, conductor)
			}
			refusal = err
		}
		slog.Warn("running on loopback, where cut and degrade are not possible", "because", refusal)
		b.Loopback = true
	}
	conductor, err := b.startConductor(&syscall.SysProcAttr{})
	if err != nil {
		return nil, err
	}
	return awaitVerdict(ctx, conductor)
}

// startConductor returns a conductor that has built its network.
func (b brief) startConductor(way *syscall.SysProcAttr) (*child, error) {
	conductor, err := startChild(conductorPart, way, func() error { return proc.PinThread(b.Cores.Lab) })
	if err != nil {
		return nil, err
	}
	var built outcome
	if err = errors.Join(conductor.send(b), conductor.receive(&built)); err == nil {
		err = built.err()
	}
	if err != nil {
		conductor.dismiss()
		return nil, err
	}
	return conductor, nil
}

func awaitVerdict(ctx context.Context, conductor *child) (*report.Report, error) {
	defer conductor.dismiss()
	defer context.AfterFunc(ctx, conductor.dismiss)()
	var o outcome
	err := conductor.receive(&o)
	switch {
	case ctx.Err() != nil:
		return nil, errors.New("the run was interrupted")
	case err != nil:
		return nil, fmt.Errorf("the lab's conductor is gone: %w", errors.Join(err, conductor.Wait()))
	case o.Verdict != nil:
		o.restore()
	}
	return o.Verdict, o.err()
}

// claimDir makes a directory for a run, and locks it for as long as the caller lives. That lets it remove the data
// of earlier runs whose processes were all killed at once.
func claimDir(parent string) (dir string, release func(), err error) {
	if parent == "" {
		parent = os.TempDir()
	}
	if parent, err = filepath.Abs(parent); err != nil {
		return "", nil, err
	}
	if err := os.MkdirAll(parent, 0o755); err != nil {
		return "", nil, err
	}
	abandoned, _ := filepath.Glob(filepath.Join(parent, "kitelab-*", "data")) // a parent that is no pattern has none
	for _, data := range abandoned {
		if unlock, err := lock(filepath.Dir(data)); err == nil {
			_ = os.RemoveAll(filepath.Dir(data)) // it may be another user's
			unlock()
		}
	}
	if dir, err = os.MkdirTemp(parent, "kitelab-"); err != nil {
		return "", nil, err
	}
	release, err = lock(dir)
	return dir, release, err
}

func lock(dir string) (unlock func(), err error) {
	file, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		file.Close()
		return nil, err
	}
	return func() { file.Close() }, nil
}

// remove removes a directory into which dying processes may still write for a moment.
func remove(dir string) (err error) {
	for range 20 {
		if err = os.RemoveAll(dir); !errors.Is(err, fs.ErrExist) { // as "directory not empty" is
			return err
		}
		time.Sleep(50 * time.Millisecond)
	}
	return err
}
