package sim

import (
	"context"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/control"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/commitlog"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// askInterval is how long control waits for a mixer's confirmation before it looks at the ledger again.
const askInterval = 100 * time.Millisecond

var revocationOps = []room.Op{room.Kick, room.Mute, room.Leave, room.End, room.BanUser, room.Backstage, room.MuteVideo}

// An acknowledgement says from when control has answered for the revocations up to a version.
type acknowledgement struct {
	at      clock.Time
	version int
}

// acknowledged returns the last version of the seats whose revocation had been acknowledged by a time.
func (s *show) acknowledged(by clock.Time) (version int) {
	for _, a := range s.acknowledgements {
		if a.at <= by {
			version = max(version, a.version)
		}
	}
	return version
}

// acknowledge answers a request that has been decided. In a trial, a change must first be witnessed, and a revocation be in force.
// The relays are not waited for, so they go on forwarding the speaker for as long as they have not heard.
func (c *cell) acknowledge(p *process, w ticket) {
	r := w.request
	if c.trial == nil || r.Refusal != nil {
		w.reply()
		return
	}
	revokes, pending := r.Open == nil && slices.Contains(revocationOps, r.Event.Op), 1
	done := func() {
		if pending--; pending > 0 {
			return
		}
		if s := c.shows[r.Room]; revokes && s.acknowledged(c.now) < int(r.Event.Version) {
			c.note("%s: version %d is acknowledged", s.id, r.Event.Version)
			s.acknowledgements = append(s.acknowledgements, acknowledgement{c.now, int(r.Event.Version)})
		}
		w.reply()
	}
	try := func(step func(*task) error) {
		p.spawn(func(t *task) {
			for step(t) != nil {
				if w.abandoned() || w.answered() {
					return
				}
			}
			done()
		})
	}
	if revokes && c.usesLogs() {
		pending++
		try(func(t *task) error { return c.awaitMixer(t, r) })
	}
	// The batcher's own write is the node's latest. An answer that it has only read is never later than the ledger's last decision.
	if p.wrote.rev >= r.State.SeatsRev && r.State.SeatsRev != 0 {
		try(c.awaitWitnesses)
	} else {
		try(c.witnessLedger)
	}
}

// awaitMixer runs the real wait for a revocation. A question that goes unanswered is repeated by way of any control node or relay.
func (c *cell) awaitMixer(t *task, r *control.Request) error {
	confirmed, asked, wake := map[commitlog.Question]bool{}, 0, func() {}
	ask := func(_ context.Context, to ledger.Holder, q commitlog.Question) bool {
		h, via := c.hosts[slices.IndexFunc(c.hosts, func(h *host) bool { return h.name == to.Node })], t.process
		if asked++; asked > 1 {
			via = pick(c.world, append(c.hostsOf(ledger.Control), c.hostsOf(ledger.Relay)...)).process
		}
		m := c.trial.mixers[h.process]
		answer := func() {
			if h.deafness == 0 && m.publisher.Confirm(q) {
				c.forward(m.process, via, t.process, func() { confirmed[q] = true; wake() })
			}
		}
		if !confirmed[q] {
			t.await(askInterval, func(done func()) {
				wake = done
				c.forward(t.process, via, m.process, func() { m.cpu.submit(messageCost, answer) })
			})
		}
		return confirmed[q]
	}
	began := c.now
	err := commitlog.Revoker{KV: c.kv(t), Ask: ask, Now: t.monotonic}.Await(ctx, r.Room, r.State.SeatsRev)
	switch {
	case len(confirmed) > 0 && asked > 1:
		c.count(LateConfirmations)
	case len(confirmed) > 0:
		c.count(Confirmations)
	case err == nil && asked > 0 && c.now.Sub(began) >= commitlog.Patience:
		c.count(ClosesByPatience)
	}
	return err
}

// forward sends a message by way of a process, which may be at either end.
func (c *cell) forward(from, via, to *process, deliver func()) {
	if via == from || via == to {
		c.send(from.host, to, deliver)
	} else {
		c.send(from.host, via, func() { c.send(via.host, to, deliver) })
	}
}

// cutFromOneControl parts a host from one control node alone.
func cutFromOneControl(c *cell, h *host) func() {
	return c.cut(h, []*host{pick(c.world, c.hostsOf(ledger.Control))}, 1, 1)
}

// ignoreQuestions has a mixer confirm nothing, while its heartbeats and its commits go on.
func ignoreQuestions(c *cell, h *host) func() {
	c.note("%s answers no question", h.name)
	h.deafness++
	return func() { h.deafness-- }
}

// isolateFromNews has a mixer hear nothing of a revocation, by its watch or by a question, while it goes on committing.
func isolateFromNews(c *cell, h *host) func() {
	listen, watch := ignoreQuestions(c, h), stallWatch(c, h)
	return func() {
		listen()
		watch()
	}
}
