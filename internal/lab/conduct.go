package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/lab/check"
	"kiteline.dev/kiteline/internal/lab/cluster"
	"kiteline.dev/kiteline/internal/lab/load"
	"kiteline.dev/kiteline/internal/lab/network"
	"kiteline.dev/kiteline/internal/lab/proc"
	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/report"
	"kiteline.dev/kiteline/internal/sys/heap"
)

// A brief is what a conductor is given.
type brief struct {
	Options
	Cores  cluster.Cores
	RunDir string
}

func (b brief) dataDir() string { return filepath.Join(b.RunDir, "data") }

func (b brief) logDir() string { return cmp.Or(b.Logs, filepath.Join(b.RunDir, "logs")) }

// An outcome is what a conductor answers: once when it has built its network, and once at the end.
type outcome struct {
	Failure string
	Verdict *report.Report
	// A report leaves these out of its JSON.
	Plots    report.Plots
	Breaches map[string][]report.Example // all that are listed, by clause
}

// concluded returns the outcome that carries a verdict.
func concluded(r *report.Report) outcome {
	o := outcome{Verdict: r, Plots: r.Plots, Breaches: map[string][]report.Example{}}
	for _, p := range r.Promises {
		for _, b := range p.Breaches {
			o.Breaches[b.Clause] = b.All
		}
	}
	return o
}

// restore is the inverse of concluded.
func (o outcome) restore() {
	o.Verdict.Plots = o.Plots
	for _, p := range o.Verdict.Promises {
		for _, b := range p.Breaches {
			b.All = o.Breaches[b.Clause]
		}
	}
}

func failed(err error) outcome { return outcome{Failure: err.Error()} }

func (o outcome) err() error {
	if o.Failure == "" {
		return nil
	}
	return errors.New(o.Failure)
}

// conduct is the conductor's part.
func conduct(ctx context.Context, parent *line) error {
	var b brief
	if err := parent.receive(&b); err != nil {
		return err
	}
	net, err := b.network()
	if err != nil {
		return parent.send(failed(err))
	}
	if err := parent.send(outcome{}); err != nil {
		return err
	}

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_ = parent.receive(new(any)) // nothing more is said, so this returns when the parent hangs up or dies
		cancel()
	}()
	verdict, err := b.perform(ctx, net)
	switch {
	case ctx.Err() != nil:
		return remove(b.RunDir)
	case err != nil:
		return parent.send(failed(err))
	}
	return parent.send(concluded(verdict))
}

func (b brief) network() (*network.Network, error) {
	switch {
	case b.Loopback:
		return network.Loopback(), nil
	case cluster.BreaksPaths(b.Scenario):
		return network.Breakable()
	}
	return network.Private()
}

// memoryPerSpeaker is about what the lab and all the nodes take for each, and memoryPerStandIn for each in a backbone run.
const memoryPerSpeaker, memoryPerStandIn = 1400 << 10, 200 << 10

// perform runs the scenario on a network.
func (b brief) perform(ctx context.Context, net *network.Network) (*report.Report, error) {
	s := b.Scenario
	each := memoryPerSpeaker
	if s.Backbone != nil {
		each = memoryPerStandIn
	}
	heap.BreakIn(each * load.Speakers(s))
	c, err := cluster.Start(ctx, cluster.Config{
		Scenario: s, Binary: b.Binary, StandIn: b.StandIn, Network: net, Cores: b.Cores, DataDir: b.dataDir(), LogDir: b.logDir(),
	})
	if err != nil {
		return nil, err
	}
	defer c.Stop()

	job := load.Job{Scenario: s, Cells: c.Cells, Spare: net.Spare, Regions: c.Regions(), Raw: b.Raw}
	crew, err := hire(ctx, assignment{Job: job, Profile: b.Profile, ProfileAt: b.ProfileAt}, nil)
	if err != nil {
		return nil, err
	}
	defer crew.dismiss()
	slog.Info("running "+s.Name, "seed", s.Seed, "rooms", s.RoomCount(), "workers", len(crew.workers), "conductor", os.Getpid())

	run, err := b.watch(crew, c)
	if err != nil {
		return nil, err
	}
	c.SaveMetrics(ctx)
	slog.Info("killing every node, and reading everything back")
	limit := readBackLimit + s.Ramp + s.Duration
	if err := c.Restart(ctx); err != nil {
		slog.Error("the cluster did not survive its restart", "err", err)
		limit = time.Second
	}
	tallies, err := crew.readBack(limit)
	if err != nil {
		return nil, err
	}
	run.Crashes = append(run.Crashes, c.Failures()...)
	return judge(tallies, run), nil
}

// judge returns the verdict on a run. Several cells are judged apart, each against all the faults.
func judge(tallies check.Tallies, run record.Run) *report.Report {
	if len(tallies) == 1 {
		return tallies[0].Judge(run)
	}
	runs := slices.Repeat([]record.Run{{Scenario: run.Scenario, Faults: run.Faults, Usage: run.Usage, Crossed: run.Crossed}}, len(tallies))
	for cell := range runs {
		runs[cell].Cell = cell
	}
	runs[0].Gauges = run.Gauges
	outside := Outside{Steal: run.Steal, Invalid: run.Invalid, Crashes: run.Crashes}
	r := outside.judgeCells(tallies, runs)
	r.RoomsMoved = run.Moves
	slices.SortStableFunc(r.Faults, func(a, b report.Fault) int { return cmp.Compare(a.At, b.At) })
	if cores := run.Scenario.Cores(); cores > 0 {
		r.RoomsPerCore = new(math.Round(100*r.Rooms/float64(cores)) / 100)
	}
	return r
}

// readBackLimit, and as long as it took to write them, is how long we try to read the feeds back while none grows.
const readBackLimit = 30 * time.Second

// watch does the faults and takes the measurements while the crew drives its load.
func (b brief) watch(crew *crew, c *cluster.Cluster) (record.Run, error) {
	run := record.Run{Scenario: b.Scenario}
	c.OnFault = func(applied []record.Fault) { crew.announceOutages(check.CellOutages(b.Scenario, applied)) }
	var watching sync.WaitGroup
	watching.Go(func() {
		crew.clock.Reach(crew.ctx, 0)
		if b.Scenario.Backbone != nil {
			before := c.CountLeaders(crew.ctx)
			defer func() {
				crew.clock.Reach(crew.ctx, crew.clock.Duration)
				run.Crashes = c.SpareElections(crew.ctx, before, run.Faults)
			}()
		}
		err := c.Snapshot()
		if err == nil {
			run.Faults, err = c.Play(crew.ctx, crew.clock, b.Scenario.Faults)
		}
		if err != nil {
			run.Invalid = append(run.Invalid, fmt.Sprint("the lab could not carry out its faults: ", err))
		}
	})
	watching.Go(func() { run.Usage = meter(crew, c.Usage) })
	watching.Go(func() { run.Steal = meterSteal(crew.ctx, crew.clock, c.CoreSets(), proc.ReadSteal) })
	watching.Go(func() { run.Moves = c.CountMoves(crew.ctx, crew.clock) })
	var lagged error
	watching.Go(func() { run.Crossed, lagged = c.MeterBorders(crew.ctx, crew.clock) })
	if b.Scenario.Flat {
		watching.Go(func() { run.Gauges = gauge(crew, c) })
	}
	if b.Profile != "" {
		watching.Go(func() {
			if crew.clock.Reach(crew.ctx, b.ProfileAt) {
				c.Profile(crew.ctx, b.Profile, profileLength(crew.clock, b.ProfileAt))
			}
		})
	}
	err := crew.awaitLoad()
	watching.Wait()
	if lagged != nil {
		run.Invalid = append(run.Invalid, lagged.Error())
	}
	return run, err
}
