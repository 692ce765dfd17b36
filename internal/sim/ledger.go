package sim

import (
	"context"
	"errors"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

// etcd is the ledger as one more host. Pausing it is an election: what was sent
// meanwhile is applied afterwards, when its sender may have given up.
type etcd struct {
	*host
	*memory.Ledger
	rev     int64
	watches []*watch
	// witness sees each write at the instant that it takes effect.
	witness func(ledger.Update)
}

const (
	// ledgerTimeout is about when the real client turns from a silent member.
	ledgerTimeout = 300 * time.Millisecond
	// etcdTimeout is when etcd fails a request that it still holds. The client waits that long for a leader that is only slow.
	etcdTimeout = 5 * time.Second
)

var errNoAnswer = errors.New("no answer came")

// A ledgerClient is the ledger as one task reaches it.
type ledgerClient struct {
	task *task
	cell *cell
}

// Do sends a transaction once. If no answer comes in time, it may have been applied, or may yet be.
func (l ledgerClient) Do(_ context.Context, txn ledger.Txn) (ledger.Result, error) {
	c, t, e := l.cell, l.task, l.cell.etcd
	cost := ledgerReadCost
	if txn.Writes() {
		cost = ledgerWriteCost
	}
	var res ledger.Result
	sent, held := c.now, false
	onlySlow := func() bool { return held && t.host.inTouch(e.host) && c.now.Sub(sent) < c.slowLedgerTimeout }
	answered := t.awaitWhile(ledgerTimeout, onlySlow, func(done func()) {
		c.send(t.host, e.process, func() {
			held = true
			e.process.cpu.submit(cost, func() {
				res, held = e.apply(txn), false
				c.send(e.host, t.process, done)
			})
		})
	})
	t.compute(messageCost)
	if !answered {
		c.result.Unanswered++
		return ledger.Result{}, errNoAnswer
	}
	return res, nil
}

func (e *etcd) apply(txn ledger.Txn) ledger.Result {
	res := must(e.Do(ctx, txn)) // Real etcd would reject the same transactions.
	if res.Rev > e.rev {
		e.witness(e.Since("", e.rev))
		e.rev = res.Rev
		for _, w := range e.watches {
			w.push(e)
		}
	}
	return res
}

// A watch brings one process the changes under a prefix.
type watch struct {
	conn
	prefix string
	apply  func(ledger.Update)
	rev    int64
}

func (e *etcd) watch(p *process, prefix string, apply func(ledger.Update)) {
	w := &watch{conn: conn{from: e.process, to: p}, prefix: prefix, apply: apply}
	e.watches = append(e.watches, w)
	w.push(e)
}

func (w *watch) push(e *etcd) {
	if w.to.dead {
		return
	}
	u := e.Since(w.prefix, w.rev)
	w.rev = u.Rev
	if len(u.Events) == 0 && !u.Snapshot {
		return
	}
	if w.to.world.chance(0.01) {
		u = e.Since(w.prefix, 0) // As when the history has been compacted.
	}
	w.send(func() { w.to.cpu.submit(messageCost, func() { w.apply(u) }) })
}

// register enters a node in the ledger and starts its heartbeats. It calls started with the
// node's record, from a task of its own.
func (c *cell) register(p *process, report func() heartbeat.Report, started func(ledger.Node)) {
	p.spawn(func(t *task) {
		self, err := ledger.Node{}, errNoAnswer
		for err != nil {
			self, err = ledger.Register(ctx, c.kv(t), ledger.Node{Name: p.host.name, Role: p.host.role, Zone: p.host.name})
		}
		started(self)
		c.sendHeartbeats(p, self, report)
	})
}

// share returns a mirror of the share of p, a relay or a mixer. The dispatcher
// is the real one, but runs at the receiving end of the watch.
func (c *cell) share(p *process) *ledger.Mirror {
	m, d := ledger.NewMirror(), ledger.NewDispatcher()
	share := d.Open(p.host.name, ledger.Holdings{})
	c.etcd.watch(p, ledger.StatePrefix, func(u ledger.Update) {
		d.Apply(p.monotonic(), u)
		if u, ok := share.Take(); ok {
			m.Apply(u)
		}
	})
	return m
}

// mirror returns a mirror that p keeps.
func (c *cell) mirror(p *process) *ledger.Mirror {
	m := ledger.NewMirror()
	c.etcd.watch(p, ledger.StatePrefix, m.Apply)
	return m
}
