package federation

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"
)

// A node's polls do not grow with the service. Each round is of a few cells, in turn, and of one node in each.
// The exception is a node for which a request is waiting. It is polled in every round, so that no request waits long for a dead one.

// cellsPerRound lets a service of up to five cells have news of each in every round. With 25 it is up to 2.5 s old.
const cellsPerRound = 5

// keepPolling runs a round at every pollInterval, and polls a new cell at once, until ctx ends.
func (f *Federation) keepPolling(ctx context.Context) {
	rounds := time.NewTicker(pollInterval)
	defer rounds.Stop()
	turn, count := rand.IntN(1<<16), 0
	for {
		v := f.view.Load()
		for i, p := range v.peers {
			isNew, inTurn, awaited := !p.polled.Swap(true), (i+turn)%len(v.peers) < count, count > 0 && len(p.slots) > 0
			if isNew || inTurn || awaited {
				go f.pollCell(ctx, p)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-v.replaced:
			count = 0
		case <-rounds.C:
			turn, count = turn+cellsPerRound, cellsPerRound
		}
	}
}

// pollCell polls the node of a cell that requests go to, any that has failed, and any that a request waits for.
// The others are polled only if the first is not ready, or is slow to say so. All must answer by one deadline.
func (f *Federation) pollCell(ctx context.Context, p *peer) {
	deadline := time.Now().Add(pollTimeout)
	var first *link
	var spares []*link
	for _, l := range p.links {
		switch usable := l.usable(); {
		case usable && first == nil:
			first = l
		case usable && l.waiting.Load() == 0:
			spares = append(spares, l)
		default:
			go f.poll(ctx, deadline, p, l)
		}
	}
	if first == nil {
		return
	}
	hedge := time.AfterFunc(pollInterval/2, func() {
		for _, l := range spares {
			go f.poll(ctx, deadline, p, l)
		}
	})
	if f.poll(ctx, deadline, p, first); hedge.Stop() && !first.usable() {
		hedge.Reset(0)
	}
}

// poll asks a node for its status, unless an earlier poll of it is under way.
func (f *Federation) poll(ctx context.Context, deadline time.Time, p *peer, l *link) {
	if !l.polling.TryLock() {
		return
	}
	defer l.polling.Unlock()
	var s Status
	if err := f.callWithin(ctx, time.Until(deadline), l.addr, l.cell, statusPath, nil, &s); err != nil {
		if ctx.Err() == nil && l.fail(err) {
			slog.Warn("cannot reach a control node of the service", "cell", p.Name, "err", err)
		}
		return
	}
	if s.Unready == "" {
		p.latest.Store(&s)
	}
	if l.answered(s) {
		slog.Info("reached a control node of the service again", "cell", p.Name, "addr", l.addr)
	}
	// The other may have our new addresses by an exchange that has not left them accepted here.
	if v := f.view.Load(); l.cell != v.Self && (s.Digest != v.digest || checkAccepted(v.Directory) != nil) {
		go f.reconcile(ctx, p, l.addr)
	}
}

// reconcile exchanges directories with a cell, unless that is under way.
func (f *Federation) reconcile(ctx context.Context, p *peer, addr string) {
	const warnEvery = 10 // A few exchanges fail whenever a ledger changes its leader.
	if !p.exchanging.TryLock() {
		return
	}
	defer p.exchanging.Unlock()
	if _, err := f.exchange(ctx, addr, false); err == nil {
		p.failedExchanges = 0
	} else if p.failedExchanges++; p.failedExchanges%warnEvery == 0 {
		slog.Warn("cannot exchange directories", "cell", p.Name, "err", err)
	}
}
