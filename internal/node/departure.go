package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/fetch"
)

// Departure holds the flags that say how a relay, a mixer or an edge leaves its cell.
type Departure struct {
	// DrainTimeout lets a supervisor stop one node without a failover. It is off because the last relay or mixer of a cell waits
	// that long for a successor. Turn it on under Kubernetes or an autoscaler. See journal/kubernetes.md.
	DrainTimeout time.Duration `group:"Leaving the cell" placeholder:"DURATION" help:"On SIGTERM, drain for up to this long before stopping. By default, and on SIGINT, the node does not drain."`
	// Disposable keeps departed nodes out of the list of nodes. It is off because it also ends the alert for a dead machine.
	// Turn it on where something else replaces the nodes. See journal/kubernetes.md.
	Disposable bool `group:"Leaving the cell" help:"Have the cell forget this node once it has drained, or has been down for three minutes."`
}

// Validate refuses settings that cannot work.
func (d *Departure) Validate() error {
	if d.DrainTimeout < 0 {
		return errors.New("--drain-timeout cannot be negative")
	}
	return nil
}

var (
	errUnfinishedDrain = errors.New("stopped before the drain had finished; start a relay on the same folder to save what it holds")
	errCellStopped     = errors.New("the whole cell has stopped")
	errNotJoined       = fmt.Errorf("the node has not joined its cell: %w", context.Canceled)
)

// Run is [Run] for a node that drains when terminated ends. The end of ctx stops it at once.
func (d *Departure) Run(
	ctx, terminated context.Context, role ledger.Role, flags Flags, options Options, play func(context.Context, *Node) error,
) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var playing atomic.Pointer[Node]
	defer context.AfterFunc(terminated, func() { stop(d.drain(ctx, playing.Load())) })()

	err := Run(ctx, role, flags, options, func(ctx context.Context, n *Node) error {
		n.disposable = d.Disposable
		if playing.Store(n); d.Disposable {
			go n.rejoinIfForgotten(ctx, terminated)
		}
		err := play(ctx, n)
		if drained := err == nil && ctx.Err() == nil && n.IsDraining(); drained && d.Disposable {
			n.deregister(ctx)
		}
		return err
	})
	return d.outcome(terminated, role, playing.Load(), context.Cause(ctx), err)
}

// outcome returns the error with which the process exits, given why its drain ended, if it did, and what its role returned.
func (d *Departure) outcome(terminated context.Context, role ledger.Role, n *Node, drainEnd, err error) error {
	switch {
	case errors.Is(drainEnd, errUnfinishedDrain):
		return fmt.Errorf("after %v: %w", d.DrainTimeout, errUnfinishedDrain)
	case errors.Is(drainEnd, errCellStopped) && n.holdsUnsaved():
		return errUnfinishedDrain
	case errors.Is(drainEnd, errNotJoined) && role == ledger.Relay: // Its folder may hold an earlier run's unsaved speech.
		return errUnfinishedDrain
	case errors.Is(err, ErrRestart) && terminated.Err() != nil: // A new process would not know of the signal.
		return errUnfinishedDrain
	}
	return err
}

// drain asks for the node's own drain, which the role then carries out as it does an operator's. It returns when ctx ends,
// or when waiting is of no more use. A node that is nil or has not registered cannot hand anything over.
func (d *Departure) drain(ctx context.Context, n *Node) error {
	if n == nil || n.registered.Load() == nil {
		return errNotJoined
	}
	n.Log.Info("asked to stop, and draining first", "timeout", d.DrainTimeout)
	ctx, cancel := context.WithTimeoutCause(ctx, d.DrainTimeout, errUnfinishedDrain)
	defer cancel()
	go n.markOwnDrain(ctx)
	for clock.Sleep(ctx, fetch.PeerTimeout) {
		if n.cellHasStopped(ctx) {
			n.Log.Info("there is nobody to hand over to", "why", errCellStopped)
			return errCellStopped
		}
	}
	return context.Cause(ctx)
}

func (n *Node) holdsUnsaved() bool { return n.HoldsUnsaved != nil && n.HoldsUnsaved() }

// markOwnDrain writes the drain in the node's record, for as long as it takes the ledger to accept that.
func (n *Node) markOwnDrain(ctx context.Context) {
	run := n.CurrentRun() // A later one stands in, and must stay up.
	for again := true; again && n.CurrentRun() == run && !n.runDrains(); again = clock.Sleep(ctx, ledger.ProbeInterval) {
		if self, _ := n.Mirror.Node(n.Name); self.Run == run && !self.Drain {
			_, _ = n.Ledger.Do(ctx, ledger.SetState(self, ledger.Draining)) // The mirror shows whether it took effect.
		}
	}
}

// cellHasStopped reports whether every control node and every store is known to be gone. Silence does not count: a relay
// that is only cut off must go on waiting, since it may hold the only copy of some speech.
func (n *Node) cellHasStopped(ctx context.Context) bool {
	mayRun := func(peer ledger.Node) bool {
		ctx, cancel := context.WithTimeout(ctx, fetch.PeerTimeout)
		defer cancel()
		_, err := fetch.Get(ctx, n.Mesh.HTTP, "https://"+peer.Addr+runRoute)
		return !showsAbsence(err)
	}
	return !slices.ContainsFunc(slices.Concat(n.Mirror.Nodes(ledger.Control), n.Mirror.Nodes(ledger.Store)), mayRun)
}

// showsAbsence reports whether a request failed because nothing listens at its address, or because its host's name is gone.
func showsAbsence(err error) bool {
	lookup, ofDNS := errors.AsType[*net.DNSError](err)
	return errors.Is(err, syscall.ECONNREFUSED) || ofDNS && lookup.IsNotFound
}

// deregister removes the record of a node that has drained. If that fails, control removes it later.
func (n *Node) deregister(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, ledger.MaxElection)
	defer cancel()
	for again := true; again; again = clock.Sleep(ctx, ledger.ProbeInterval) {
		self, _ := n.Mirror.Node(n.Name)
		if self.Run != n.CurrentRun() {
			return
		}
		if res, err := n.Ledger.Do(ctx, ledger.Deregister(self)); err == nil && res.OK {
			return
		}
	}
}

// rejoinIfForgotten restarts a node whose record was removed while it was cut off or paused, so that it registers again.
// One that is leaving anyway only finishes its drain.
func (n *Node) rejoinIfForgotten(ctx, terminated context.Context) {
	for !n.isRemoved() {
		if !clock.Sleep(ctx, superblockInterval) {
			return
		}
	}
	if terminated.Err() != nil || n.IsDraining() {
		n.startDraining()
		return
	}
	n.Log.Warn("the cell has forgotten this node, which will join again")
	n.restart(ErrRestart)
}

// isRemoved reports whether the node has registered, and its record is gone.
func (n *Node) isRemoved() bool {
	registered := n.registered.Load()
	if registered == nil || n.Mirror.Rev() < registered.Rev {
		return false
	}
	_, listed := n.Mirror.Node(n.Name)
	return !listed
}
