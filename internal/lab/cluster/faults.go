package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/lab/link"
	"kiteline.dev/kiteline/internal/lab/network"
	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

// A fault is one of the scenario's, with its nodes resolved.
//
// Faults may overlap in any way, so none is undone by reversing it. The cluster keeps those that are in force, and
// reconcile makes every node and every path what all of them together call for.
type fault struct {
	scenario.Fault
	draw   *rand.Rand
	nodes  []*node
	zones  []string                   // that it names as a whole
	peers  []*node                    // that a cut parts its nodes from
	wires  map[*node][2]*network.Wire // of a degrade: out of each node, and into it
	record record.Fault
	undo   context.CancelFunc
	dying  []*node // those of its nodes that it has yet to kill; see DyingTime
}

// DyingTime is how long a store runs on after the start of a fault that takes data from it. Meanwhile what it has in
// flight gets nowhere: in a power loss its syncs never finish, and in a wipe or a rewind it can't reach the other stores.
// A real failure catches writes in flight in the same way. But here they take about a millisecond, so an instant kill
// would almost never show that a store, or a mixer, had taken one for done.
const DyingTime = 500 * time.Millisecond

// takesData reports whether the action kills a store and takes something from its disk.
func takesData(do scenario.Action) bool { return do.Kills() && do != scenario.Kill }

// kills reports whether the fault holds one of its nodes dead by now.
func (f *fault) kills(n *node) bool { return f.Do.Kills() && !slices.Contains(f.dying, n) }

// A step is something that is done about a fault at some time.
type step struct {
	at    time.Duration
	fault *fault
	do    func(context.Context, record.Clock, *fault) error
}

// Play does faults of the cluster's scenario, each at its time, and returns them as they were applied. It returns when
// there is nothing left to do, when ctx ends, or when a fault could not be applied. Faults still in force stay so.
func (c *Cluster) Play(ctx context.Context, clock record.Clock, planned []scenario.Fault) (applied []record.Fault, err error) {
	var steps []step
	faults := make([]*fault, len(planned))
	for i, f := range planned {
		faults[i] = &fault{Fault: f, draw: rand.New(rand.NewPCG(c.cfg.Scenario.Seed, uint64(i)))}
		steps = append(steps, step{f.At, faults[i], c.begin})
		undone := record.Never
		if f.For != nil && f.Do != scenario.Corrupt {
			undone = f.At + *f.For
		}
		if takesData(f.Do) {
			steps = append(steps, step{min(f.At+DyingTime, undone, clock.Duration), faults[i], c.killDying})
		}
		steps = append(steps, step{undone, faults[i], c.end})
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })

	for _, s := range steps {
		if err != nil || s.at > clock.Duration || !clock.Reach(ctx, s.at) {
			break
		}
		if err = s.do(ctx, clock, s.fault); err != nil {
			err = fmt.Errorf("%v: %w", s.fault, err)
		} else if c.OnFault != nil {
			c.OnFault(begun(faults))
		}
	}
	for _, f := range faults {
		if f.nodes == nil {
			continue
		}
		if f.Do == scenario.Degrade && f.Link.Kbps > 0 && f.record.Undone == record.Never && err == nil {
			clock.Reach(ctx, clock.Duration) // The cap may fill at any time.
		}
		f.record.Filled = f.filled(clock)
		applied = append(applied, f.record)
	}
	return applied, err
}

// filled returns when the first of a degrade's caps filled, or zero if none has.
func (f *fault) filled(clock record.Clock) (first record.Time) {
	for _, wires := range f.wires {
		for _, wire := range wires {
			if at := wire.Filled(); !at.IsZero() && (first == 0 || clock.Of(at) < first) {
				first = clock.Of(at)
			}
		}
	}
	return first
}

// begun returns the records of the faults that have been applied so far.
func begun(faults []*fault) (records []record.Fault) {
	for _, f := range faults {
		if f.nodes != nil {
			records = append(records, f.record)
		}
	}
	return records
}

// Snapshot saves the disks that a fault may rewind, as they are now.
func (c *Cluster) Snapshot() error {
	var saving sync.WaitGroup
	errs := make([]error, len(c.nodes))
	for i, n := range c.nodes {
		freeze := func() (thaw func()) {
			c.mu.Lock()
			n.setPaused(true)
			time.Sleep(time.Millisecond) // for the signal to reach every thread
			return func() {
				n.setPaused(false)
				c.mu.Unlock()
			}
		}
		if c.mayMeet(n, scenario.Rewind) {
			saving.Go(func() { errs[i] = n.disk.Snapshot(freeze) })
		}
	}
	saving.Wait()
	return errors.Join(errs...)
}

func (c *Cluster) begin(ctx context.Context, clock record.Clock, f *fault) error {
	c.resolve(ctx, f)
	ctx, f.undo = context.WithCancel(ctx)
	if f.Do == scenario.Degrade {
		f.wires = map[*node][2]*network.Wire{}
		for _, n := range f.nodes {
			l := link.New(*f.Link, f.draw.Uint64(), time.Now())
			f.wires[n] = [2]*network.Wire{network.NewWire(l.Up), network.NewWire(l.Down)}
		}
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	f.record.At, f.record.Undone, f.record.Do = clock.Now(), record.Never, f.Do
	f.record.Delay, f.record.Share = f.Delay(), f.Share
	if f.Do != scenario.Corrupt {
		c.active = append(c.active, f)
	}
	f.dying = slices.DeleteFunc(slices.Clone(f.nodes), func(n *node) bool { return n.role != scenario.Store || !takesData(f.Do) })
	err := c.reconcile()
	slog.Info(string(f.Do), "nodes", c.cfg.Scenario.Abridge(f.record.Nodes), "at", f.record.At.Round(time.Millisecond))
	for _, n := range f.nodes {
		if !slices.Contains(f.dying, n) {
			err = errors.Join(err, c.strike(ctx, f, n))
		}
	}
	return err
}

// killDying kills the stores that the fault had let run on, and takes their data.
func (c *Cluster) killDying(ctx context.Context, _ record.Clock, f *fault) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	stores := f.dying
	f.dying = nil
	err := c.reconcile()
	for _, n := range stores {
		err = errors.Join(err, c.strike(ctx, f, n))
	}
	return err
}

// strike does the part of a fault that happens once, and that no undoing takes back.
func (c *Cluster) strike(ctx context.Context, f *fault, n *node) error {
	switch {
	case f.Do == scenario.PowerLoss && n.role == scenario.Store:
		return n.disk.LosePower()
	case f.Do == scenario.Wipe:
		return n.disk.Wipe()
	case f.Do == scenario.Rewind:
		return n.disk.Rewind()
	case f.Do == scenario.Corrupt:
		return n.disk.Corrupt(f.draw)
	case f.Do == scenario.Drain && n.process != nil:
		n.draining = true
		go func() {
			if _, err := c.operators[n.cell].DrainUntilConfirmed(ctx, n.name); err != nil && ctx.Err() == nil {
				slog.Warn("the drain was not accepted", "node", n.name, "err", err)
			}
		}()
	}
	return nil
}

func (c *Cluster) end(_ context.Context, clock record.Clock, f *fault) error {
	f.undo()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.active = slices.DeleteFunc(c.active, func(other *fault) bool { return other == f })
	err := c.reconcile()
	f.record.Undone = clock.Now()
	slog.Info("undo "+string(f.Do), "nodes", c.cfg.Scenario.Abridge(f.record.Nodes), "at", f.record.Undone.Round(time.Millisecond))
	return err
}

// A plight is what the faults in force do to one node.
type plight struct {
	dead, drained, paused bool
	slow, skew            time.Duration
	starved, stolen       float64
}

func (c *Cluster) plight(n *node) (p plight) {
	for _, f := range c.active {
		switch {
		case !slices.Contains(f.nodes, n):
		case f.kills(n):
			p.dead = true
		case f.Do == scenario.PowerLoss:
			p.slow += 2 * DyingTime // No sync finishes before the kill.
		case f.Do == scenario.Drain:
			p.drained = true
		case f.Do == scenario.Pause:
			p.paused = true
		case f.Do == scenario.SlowDisk:
			p.slow += f.By
		case f.Do == scenario.Skew:
			p.skew += f.By
		case f.Do == scenario.Starve:
			p.starved = max(p.starved, f.Share) // All starves begin their 20 ms at the same moment.
		case f.Do == scenario.Steal:
			p.stolen = max(p.stolen, f.Share)
		}
	}
	return p
}

// reconcile brings paths and nodes in line with the faults in force. The cluster's lock is held.
func (c *Cluster) reconcile() (err error) {
	// The paths go first, so that the resets of a dying process reach nobody.
	if c.cfg.Network.Breakable() {
		err = c.cfg.Network.Set(c.paths())
	}
	kill(slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !c.plight(n).dead }))
	for _, n := range c.nodes {
		p := c.plight(n)
		n.disk.Slow(p.slow)
		err = errors.Join(err, n.setSkew(p.skew), c.setHogs(n, p))
		if n.process == nil && !p.dead && !p.drained && !n.crashed {
			err = errors.Join(err, c.start(n))
		}
		n.setPaused(p.paused)
	}
	return err
}

// paths returns the condition of each path that leads to another region or zone, or that a fault in force touches.
func (c *Cluster) paths() map[network.Path]network.Condition {
	paths := map[network.Path]network.Condition{}
	worsen := func(from, to *network.Host, lost bool, wires ...*network.Wire) {
		if path := (network.Path{From: from, To: to}); from != to {
			paths[path] = network.Condition{Lost: paths[path].Lost || lost, Wires: append(paths[path].Wires, wires...)}
		}
	}
	for _, from := range c.nodes {
		for _, to := range c.nodes {
			if wire := c.borders[record.Route{From: from.region, To: to.region}]; wire != nil {
				worsen(from.host, to.host, false, wire)
			}
			if wire := c.zoneWires[zonePair{from.zone, to.zone}]; wire != nil {
				worsen(from.host, to.host, false, wire)
			}
		}
	}
	for _, f := range c.active {
		for _, n := range f.nodes {
			for _, peer := range c.parted(f, n) {
				worsen(n.host, peer, true)
				if !f.OneWay {
					worsen(peer, n.host, true)
				}
			}
			if wires, degraded := f.wires[n]; degraded {
				for _, peer := range c.nodes {
					worsen(n.host, peer.host, false, wires[0])
					worsen(peer.host, n.host, false, wires[1])
				}
			}
		}
	}
	return paths
}

// parted returns the hosts that a fault keeps one of its nodes from talking to.
func (c *Cluster) parted(f *fault, n *node) (hosts []*network.Host) {
	if f.Do.Damages() && slices.Contains(f.dying, n) {
		for _, store := range c.role(scenario.Store) {
			if !f.keepsTogether(n, store) {
				hosts = append(hosts, store.host)
			}
		}
		return hosts
	}
	if f.Do != scenario.Cut && !f.kills(n) {
		return nil
	}
	// Speakers and viewers share a host, but never a node: only edges hear from viewers.
	clients := scenario.Selector{Role: scenario.AllSpeakers}
	if n.role == scenario.Edge {
		clients.Role = scenario.AllViewers
	}
	peers := f.peers
	if len(f.From) == 0 {
		peers = c.nodes
	}
	for _, peer := range peers {
		if !f.keepsTogether(n, peer) {
			hosts = append(hosts, peer.host)
		}
	}
	if len(f.From) == 0 || slices.Contains(f.From, clients) {
		hosts = append(hosts, c.cfg.Network.Clients)
	}
	return hosts
}
