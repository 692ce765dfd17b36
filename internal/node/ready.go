package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

// ledgerLostAfter is how long a node may fail to renew its superblock and still be ready. It
// outlasts an election, so a load balancer does not see one.
const ledgerLostAfter = 3 * superblockInterval

var errJoining = errors.New("this node is still joining its cell")

func alive(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") }

// ready answers /readyz. A role with a public port is ready only once it serves that.
func (n *Node) ready(w http.ResponseWriter, r *http.Request) {
	err := n.NotReady()
	if err == nil && (n.Role == ledger.Control || n.Role == ledger.Edge) && n.gate.handler.Load() == nil {
		err = errJoining
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	alive(w, r)
}

// withReadiness adds to a report whether the node is ready. A heartbeat must wait for no lock, so another goroutine finds that out.
func (n *Node) withReadiness(ctx context.Context, report func() heartbeat.Report) func() heartbeat.Report {
	var unready atomic.Bool
	go func() {
		for clock.Sleep(ctx, heartbeat.Interval(n.Role)) {
			unready.Store(n.NotReady() != nil)
		}
	}()
	return func() heartbeat.Report {
		r := report()
		r.Unready = unready.Load()
		return r
	}
}

// NotReady returns why the node cannot do its job now, or nil.
func (n *Node) NotReady() error {
	if err := n.keptOut(); err != nil {
		return err
	}
	if _, listed := n.members(); listed && n.memberUp.Load() {
		if err := n.member.NotVoting(); err != nil {
			return fmt.Errorf("this node's member of the ledger does not vote: %w", err)
		}
	}
	if n.registered.Load() == nil {
		return errJoining
	}
	if n.isRemoved() {
		return errors.New("this node was removed from its cell; stop it, or restart it to join again")
	}
	if namesake, displaced := n.displacedBy(); displaced {
		advice := "stop one of them"
		if n.keepsData() {
			advice = "stop this one, or stop that one and restart this one"
		}
		return fmt.Errorf("the node at %s has taken this node's name; %s", namesake.Addr, advice)
	}
	if n.runDrains() {
		return errors.New("this node is draining")
	}
	// A relay forwards its rooms without the ledger. Every other role needs it.
	if lost := time.Since(*n.ledgerSeen.Load()); lost > ledgerLostAfter && n.Role != ledger.Relay {
		if waited := n.folder.busyFor(); waited > superblockInterval { // The next renewal waits for that.
			return fmt.Errorf("this node's disk has not finished a write to %s for %v", n.folder.path, waited.Round(time.Second))
		}
		return fmt.Errorf("this node has been unable to write to the ledger for %v", lost.Round(time.Second))
	}
	if n.Unready != nil {
		return n.Unready()
	}
	return nil
}
