package lab

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"kiteline.dev/kiteline/internal/lab/load"
	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/viewer"
	"kiteline.dev/kiteline/internal/sys/heap"
	"kiteline.dev/kiteline/internal/sys/machine"
)

// An assignment is the first thing that a worker is told.
type assignment struct {
	load.Job
	Zero      time.Time // the end of the ramp
	Profile   string
	ProfileAt time.Duration
}

// An order is what a worker is told after that. One field is set.
type order struct {
	News     *load.News     `json:",omitempty"`
	Outages  []record.Spans `json:",omitempty"` // of each cell, all that are known so far
	ReadBack time.Duration  `json:",omitempty"` // with this much patience
}

// A word is what a worker says. One field is set.
type word struct {
	Progress *load.Progress `json:",omitempty"`
	News     *load.News     `json:",omitempty"`
	Stopped  bool           `json:",omitempty"` // all its clients have
	Tally    []byte         `json:",omitempty"`
}

// touchLead, in bytes, is about two seconds of a full worker's growth in the ramp.
const touchLead = 256 << 20

// work is a worker's part.
func work(ctx context.Context, parent *line) error {
	heap.UseHugePages()
	go heap.TouchJustAhead(ctx, touchLead, machine.Memory()/2, time.Second/4)
	var a assignment
	if err := parent.receive(&a); err != nil {
		return err
	}
	// Adding to the present gives Zero a reading on this process's monotonic clock.
	now := time.Now()
	clock := record.Clock{Zero: now.Add(a.Zero.Sub(now)), Duration: a.Scenario.Duration}
	say := func(w word) { _ = parent.send(w) } // obey notices a parent that is gone
	worker, err := load.NewWorker(a.Job, clock, func(news load.News) { say(word{News: &news}) })
	if err != nil {
		return err
	}

	heard, readBack := make(chan load.News), make(chan time.Duration, 1)
	driving, stopped := context.WithCancel(ctx)
	go obey(driving, parent, worker.Outages, heard, readBack)
	go func() {
		for at := clock.Now(); clock.Reach(driving, at); at += time.Second / 2 {
			say(word{Progress: new(worker.Progress())})
		}
	}()
	if a.Profile != "" {
		go profile(driving, clock, a)
	}
	worker.Drive(driving, heard)
	stopped()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	say(word{Stopped: true})

	worker.ReadBack(ctx, <-readBack)
	var tally bytes.Buffer
	if err := worker.Save(&tally); err != nil {
		return err
	}
	return parent.send(word{Tally: tally.Bytes()})
}

// obey passes on the parent's orders. A worker has nothing to clean up, so it ends as soon as its parent hangs up.
func obey(driving context.Context, parent *line, outages []viewer.Outages, heard chan<- load.News, readBack chan<- time.Duration) {
	for {
		var o order
		if parent.receive(&o) != nil {
			os.Exit(0)
		}
		if o.Outages != nil {
			for cell, times := range o.Outages {
				outages[cell].Set(times)
			}
			continue
		}
		if o.News == nil {
			readBack <- o.ReadBack
			continue
		}
		select {
		case heard <- *o.News:
		case <-driving.Done():
		}
	}
}

// profileLength is long enough for a thousand samples of a busy core, and short enough to fit between faults.
func profileLength(clock record.Clock, at time.Duration) time.Duration {
	return max(time.Second, min(10*time.Second, clock.Duration-at))
}

// profile writes the worker's own profiles, as the cluster does those of the nodes.
func profile(ctx context.Context, clock record.Clock, a assignment) {
	if !clock.Reach(ctx, a.ProfileAt) {
		return
	}
	var cpu, memory bytes.Buffer
	err := pprof.StartCPUProfile(&cpu)
	clock.Reach(ctx, a.ProfileAt+profileLength(clock, a.ProfileAt))
	pprof.StopCPUProfile()
	path := filepath.Join(a.Profile, fmt.Sprint("lab-", a.Worker.Index))
	err = errors.Join(err, pprof.WriteHeapProfile(&memory),
		os.WriteFile(path+".cpu", cpu.Bytes(), 0o644), os.WriteFile(path+".heap", memory.Bytes(), 0o644))
	if err != nil {
		slog.Warn("could not profile a worker", "err", err)
	}
}
