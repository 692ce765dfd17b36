package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

// newHearing returns the place for the verdicts of watchHearing.
func newHearing() *atomic.Pointer[error] {
	verdict := new(atomic.Pointer[error])
	verdict.Store(new(errors.New("this node is still joining its cell")))
	return verdict
}

// watchHearing checks, until ctx ends, that this node gets its cell's heartbeats. Without them it can open no room, and
// take nobody off the air.
func (s *server) watchHearing(ctx context.Context, verdict *atomic.Pointer[error]) {
	for again := true; again; again = clock.Sleep(ctx, heartbeat.Interval(ledger.Store)) {
		verdict.Store(new(s.checkHearing(ctx)))
	}
}

// checkHearing returns an error if most of the nodes that are running are not heard. A node that is dead is no fault of ours, so
// a silent one counts only if it answers a request.
func (s *server) checkHearing(ctx context.Context) error {
	heard, silent := s.health.Audible(s.monotonic.Now())
	if len(silent) <= heard {
		return nil
	}
	running := make([]string, len(silent))
	var asking sync.WaitGroup
	for i, n := range silent {
		asking.Go(func() {
			if node.Answers(ctx, s.peers, n) {
				running[i] = n.Name
			}
		})
	}
	asking.Wait()
	if running = slices.DeleteFunc(running, func(name string) bool { return name == "" }); len(running) <= heard {
		return nil
	}
	slices.Sort(running)
	return fmt.Errorf("no heartbeat comes from %v, which are running; check that this node's --advertise leads to it, "+
		"and let UDP through to its --port", running)
}

// probeUnheardPeers tells the monitor which control nodes are running, of the nodes that it had not heard at its start.
// It returns once each of those has been heard, or is down.
func (s *server) probeUnheardPeers(ctx context.Context, unheard []string) {
	var probing sync.WaitGroup
	for _, peer := range s.mirror.Nodes(ledger.Control) {
		probing.Go(func() {
			for awaited := unheard; slices.Contains(awaited, peer.Name) && ctx.Err() == nil; awaited = s.health.Unheard() {
				latest, _ := s.mirror.Node(peer.Name)
				s.health.SetAnswers(latest, node.Answers(ctx, s.peers, latest))
				clock.Sleep(ctx, heartbeat.Interval(ledger.Control))
			}
		})
	}
	probing.Wait()
}
