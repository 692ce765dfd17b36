package node

import (
	"context"
	"fmt"
	"net/http"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/fetch"
)

// runRoute is where a node tells its peers its run. It is empty until the node has registered.
const runRoute = "/run"

func (n *Node) serveRun(w http.ResponseWriter, _ *http.Request) {
	if registered := n.registered.Load(); registered != nil {
		fmt.Fprint(w, registered.Run)
	}
}

// Answers reports whether the very run of a record answers at its address.
func Answers(ctx context.Context, mesh *http.Client, record ledger.Node) bool {
	ctx, cancel := context.WithTimeout(ctx, fetch.PeerTimeout)
	defer cancel()
	run, err := fetch.Get(ctx, mesh, "https://"+record.Addr+runRoute)
	return err == nil && string(run) == fmt.Sprint(record.Run)
}

// Draining is closed when the operator has asked this run to hand over and stop, and the run has confirmed that.
func (n *Node) Draining() <-chan struct{} { return n.draining }

// IsDraining reports whether Draining is closed.
func (n *Node) IsDraining() bool {
	select {
	case <-n.draining:
		return true
	default:
		return false
	}
}

// StandIn has a draining edge listed as up again, unless it is so or has lost its record. [Node.ResumeDrain] ends that.
func (n *Node) StandIn(ctx context.Context) {
	if self, _ := n.Mirror.Node(n.Name); self.Run == n.CurrentRun() && self.DrainConfirmed {
		n.Log.Warn("no other edge is up, so this one serves until its encoders have gone")
		_ = n.register(ctx) // The caller tries again.
	}
}

// ResumeDrain has an edge that stands in listed as draining again.
func (n *Node) ResumeDrain(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, ledger.MaxElection)
	defer cancel()
	n.markOwnDrain(ctx)
}

// runDrains reports whether the current run has confirmed a drain.
func (n *Node) runDrains() bool { return n.IsDraining() && !n.standsIn.Load() }

func (n *Node) startDraining() {
	n.standsIn.Store(false)
	n.drainOnce.Do(func() {
		n.Log.Info("draining")
		close(n.draining)
	})
}

func (n *Node) watchForDrain(ctx context.Context) {
	changes := n.Mirror.Subscribe()
	defer changes.Close()
	for ctx.Err() == nil {
		switch self, _ := n.Mirror.Node(n.Name); {
		case self.Run != n.CurrentRun() || !self.Drain:
			select {
			case <-ctx.Done():
			case <-changes.C:
				changes.Take()
			}
		case n.confirmDrain(ctx, self):
			n.startDraining()
			return
		default:
			clock.Sleep(ctx, ledger.ProbeInterval)
		}
	}
}

// confirmDrain reports whether the node's record now says that this run has heard of its drain.
func (n *Node) confirmDrain(ctx context.Context, self ledger.Node) bool {
	if self.DrainConfirmed {
		return true
	}
	self.DrainConfirmed = true
	res, err := n.Ledger.Do(ctx, ledger.SetState(self, self.State))
	return err == nil && res.OK
}
