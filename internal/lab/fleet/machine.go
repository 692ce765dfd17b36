package fleet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"kiteline.dev/kiteline/internal/lab"
	"kiteline.dev/kiteline/internal/lab/cluster"
	"kiteline.dev/kiteline/internal/lab/load"
	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/sys/heap"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

// Options say how one machine plays its part.
type Options struct {
	PlanDir string
	Name    string    // of the machine; by default, the one whose address it has
	Start   time.Time // of the ramp
	Binary  string    // kiteline
	Dir     string    // in which to keep the nodes' disks and whole logs while they run
	Record  string
	// Memory is how many bytes to touch before the nodes start; see heap.BreakIn.
	Memory int
	// ProfileAt, if set, is when to take a CPU profile of each node, from the end of the ramp.
	ProfileAt *time.Duration
	// PlayOut keeps this machine from stopping a run whose nodes are late for the ramp, or whose ramp lags.
	PlayOut bool
	// ExtraReadBack is how much longer than usual the read-back may take, so that a starved machine can finish its rooms.
	ExtraReadBack time.Duration
}

// ErrNoPart is Run's answer on a machine that the plan does not use.
var ErrNoPart = errors.New("the plan has no part for this machine")

// A part is one machine's part in a run.
type part struct {
	Options
	plan    *Plan
	machine *Machine
	clock   record.Clock
	cells   []cluster.Access
	nodes   []*process
	stages  *stages

	mu     sync.Mutex
	record Record
}

// Run plays this machine's part, and writes its record. What goes wrong once the nodes have started is put in the
// record, and the machine carries on, since the others need its nodes. The main function must begin with lab.Assist.
func Run(ctx context.Context, opts Options) (err error) {
	p := &part{Options: opts}
	if p.plan, err = Load(opts.PlanDir); err != nil {
		return err
	}
	if p.machine = p.plan.find(opts.Name); p.machine == nil {
		return ErrNoPart
	}
	if late := time.Since(opts.Start); late > 0 {
		return fmt.Errorf("the ramp should have begun %v ago", late.Round(time.Second))
	}
	secret, err := mesh.ReadSecret(filepath.Join(opts.PlanDir, secretFile))
	if err != nil {
		return err
	}
	s := p.plan.Scenario
	p.cells, p.clock = p.plan.access(secret), record.Clock{Zero: opts.Start.Add(s.Ramp), Duration: s.Duration}
	p.record = Record{Plan: p.plan.ID, Machine: p.machine.Name, Zero: p.clock.Zero}
	if p.stages, err = serveStages(p.plan, p.machine); err != nil {
		return err
	}
	defer p.stages.close()
	if err := errors.Join(os.MkdirAll(opts.Record, 0o755), os.MkdirAll(opts.Dir, 0o755)); err != nil {
		return err
	}
	if p.Dir, err = os.MkdirTemp(opts.Dir, "kitelab-machine-"); err != nil {
		return err
	}
	defer os.RemoveAll(p.Dir)
	for _, n := range p.plan.on(p.machine) {
		process, err := p.newProcess(n)
		if err != nil {
			return err
		}
		p.nodes = append(p.nodes, process)
	}

	raiseFileLimit()
	heap.BreakIn(opts.Memory)
	stopped := p.performUnlessStopped(ctx)
	return errors.Join(ctx.Err(), stopped, p.save())
}

// performUnlessStopped returns why the run was stopped in its ramp, if it was. It leaves no node running.
func (p *part) performUnlessStopped(ctx context.Context) error {
	running, stop := context.WithCancel(ctx)
	defer stop()
	stopped := make(chan error, 1)
	go func() {
		const lastNews = 10 * time.Second // after the ramp, by when every machine has heard of a stop
		ramp, cancel := context.WithDeadline(running, p.clock.Zero.Add(lastNews))
		defer cancel()
		reason := p.stages.awaitStop(ramp, p.machine)
		if stopped <- reason; reason != nil {
			stop()
		}
	}()
	p.perform(running)
	p.killAll()
	stop()
	reason := <-stopped
	if reason != nil {
		p.note(func(r *Record) { r.Stopped = reason.Error() })
		p.invalid("waiting for the others to stop", p.stages.pass(ctx, readBack, stageLimit))
	}
	return reason
}

// find returns the machine of this name, or without a name the one whose address is ours.
func (p *Plan) find(name string) *Machine {
	own, _ := net.InterfaceAddrs() // A machine that can't list its addresses needs a name.
	for _, m := range p.Machines {
		if m.Name == name || name == "" && hasAddr(own, m.Addr) {
			return m
		}
	}
	return nil
}

func hasAddr(addrs []net.Addr, addr netip.Addr) bool {
	return slices.ContainsFunc(addrs, func(a net.Addr) bool {
		prefix, err := netip.ParsePrefix(a.String())
		return err == nil && prefix.Addr() == addr
	})
}

// raiseFileLimit raises the limit that the nodes inherit, if this user may. A control node has a file for each speaker.
func raiseFileLimit() {
	const wanted = 1 << 20
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil || limit.Max >= wanted {
		return
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: wanted, Max: wanted}); err != nil {
		slog.Warn("the limit on open files stays as it is", "files", limit.Max, "err", err)
	}
}

// invalid records that the run did not go as planned, through no fault of the system.
func (p *part) invalid(doing string, err error) {
	if err == nil {
		return
	}
	slog.Error(doing, "err", err)
	p.note(func(r *Record) { r.Invalid = append(r.Invalid, fmt.Sprintf("%s: %v", doing, err)) })
}

// failed records that the system failed, though in none of its promises.
func (p *part) failed(failure string) {
	slog.Error(failure)
	p.note(func(r *Record) { r.Crashes = append(r.Crashes, failure) })
}

func (p *part) note(change func(*Record)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change(&p.record)
}

// perform takes the machine through the stages of a run.
func (p *part) perform(ctx context.Context) {
	unready := p.boot(ctx, p.Start)
	p.invalid("starting the nodes for the ramp", unready)
	p.stop(unready)
	slog.Info("ready", "machine", p.machine.Name, "nodes", len(p.nodes), "ramp_in", time.Until(p.Start).Round(time.Second))

	var watching sync.WaitGroup
	watching.Go(func() { p.meter(ctx) })
	watching.Go(func() { p.profile(ctx) })
	watching.Go(func() {
		p.clock.Reach(ctx, -p.plan.Scenario.Ramp)
		clockError := p.stages.clockError(ctx)
		p.note(func(r *Record) { r.ClockError = clockError })
	})
	for _, f := range p.plan.Faults {
		watching.Go(func() { p.apply(ctx, f) })
	}
	restart := sync.OnceFunc(func() {
		watching.Wait()
		p.restart(ctx)
	})
	if p.machine.Shard != nil {
		p.invalid("driving the shard", p.shard(restart).Drive(ctx))
		slog.Info("the shard is done", "at", p.clock.Now().Round(time.Second))
	}
	restart()
	if s := p.plan.Scenario; ctx.Err() == nil {
		p.invalid("waiting for the read-back", p.stages.pass(ctx, readBack, stageLimit+s.Ramp+s.Duration+p.ExtraReadBack))
	}
}

func (p *part) shard(beforeReadBack func()) lab.Shard {
	job := p.plan.job(p.machine)
	job.Cells = p.cells
	first := slices.IndexFunc(p.plan.Machines, func(m *Machine) bool { return m.Shard != nil && *m.Shard == 0 })
	hub := netip.AddrPortFrom(p.plan.Machines[first].Addr, uint16(p.plan.Port+1))
	return lab.Shard{
		Job: job, Start: p.Start, Hub: hub.String(), Dir: p.Record,
		ExtraReadBack: p.ExtraReadBack, BeforeReadBack: beforeReadBack, OnRampLag: p.stop,
	}
}

// job returns the load of a machine that has a shard.
func (p *Plan) job(m *Machine) load.Job {
	job := load.Job{
		Scenario: p.Scenario, Shard: load.Share{Index: *m.Shard, Of: p.Shards}, Weights: p.weights(),
		Joined: p.Cells > 1, Zone: load.Zone{Every: p.Zones},
	}
	for _, n := range p.Nodes {
		switch {
		case n.Role == scenario.Mixer && n.Zone == faultZone && n.Cell == *m.Shard%p.Cells:
			job.Zone.Mixers = append(job.Zone.Mixers, n.Name)
		case n.Machine != m.Name:
		case n.Role == scenario.Edge:
			job.Edge = n.at(publicPort)
		case n.Role == scenario.Relay && n.Zone == faultZone:
			job.Zone.Site = n.site()
		case n.Role == scenario.Relay:
			job.Site = n.site()
		}
	}
	return job
}

// restart kills every node of the run, once every room has ended, and starts them again once all are dead. What they
// serve after that, they had saved.
func (p *part) restart(ctx context.Context) {
	if ctx.Err() != nil {
		return
	}
	p.invalid("waiting for the load to end", p.stages.pass(ctx, loadEnded, stageLimit))
	p.saveMetrics(ctx)
	p.killAll()
	p.invalid("waiting for every node to be killed", p.stages.pass(ctx, killed, stageLimit))
	if err := p.boot(ctx, time.Now().Add(stageLimit)); err != nil && ctx.Err() == nil {
		p.failed(fmt.Sprint("the cluster did not survive its restart: ", err))
	}
	p.invalid("waiting for every node to restart", p.stages.pass(ctx, restarted, 2*stageLimit))
	slog.Info("every node was killed and restarted", "at", p.clock.Now().Round(time.Second))
}

// boot starts the machine's nodes, and waits until they are ready.
func (p *part) boot(ctx context.Context, deadline time.Time) (err error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for _, n := range p.nodes {
		err = errors.Join(err, n.start())
	}
	for _, n := range p.nodes {
		err = errors.Join(err, n.awaitReady(ctx))
	}
	return err
}

func (p *part) killAll() {
	for _, n := range p.nodes {
		n.kill()
		p.invalid("letting "+n.String()+" be heard again", n.unmute())
	}
}
