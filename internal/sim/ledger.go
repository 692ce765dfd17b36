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
	cell *cell
	rev  int64
	// decided is the revision of the last write of a batcher.
	decided int64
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

var (
	errNoAnswer = errors.New("no answer came")
	errRefused  = errors.New("the ledger lacks this node's high-water mark")
)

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
	if c.refusesLedger(t.process) {
		t.sleep(ledgerTimeout)
		return ledger.Result{}, errRefused
	}
	var res ledger.Result
	var wrote mark
	sent, held := c.now, false
	onlySlow := func() bool { return held && t.host.inTouch(e.host) && c.now.Sub(sent) < c.slowLedgerTimeout }
	answered := t.awaitWhile(ledgerTimeout, onlySlow, func(done func()) {
		c.send(t.host, e.process, func() {
			held = true
			e.process.cpu.submit(cost, func() {
				before := e.rev
				if res, held = e.apply(txn), false; t.decides && res.Rev > before {
					e.decided = res.Rev
				}
				wrote = e.mark()
				c.send(e.host, t.process, done)
			})
		})
	})
	t.compute(messageCost)
	if !answered {
		c.result.Unanswered++
		return ledger.Result{}, errNoAnswer
	}
	if txn.Writes() && !c.refusesLedger(t.process) && (wrote.timeline > t.wrote.timeline || wrote.rev > t.wrote.rev) {
		t.wrote = wrote
	}
	return res, nil
}

// mark returns the ledger's present revision.
func (e *etcd) mark() mark {
	if e.cell.trial == nil {
		return mark{}
	}
	return e.cell.trial.timelines.at(e.rev)
}

// direct is the ledger as a fault reaches it, with no delay.
func (e *etcd) direct() ledger.KV { return directLedger{e} }

type directLedger struct{ *etcd }

func (d directLedger) Do(_ context.Context, txn ledger.Txn) (ledger.Result, error) {
	return d.apply(txn), nil
}

func (e *etcd) apply(txn ledger.Txn) ledger.Result {
	res := must(e.Do(ctx, txn)) // Real etcd would reject the same transactions.
	if res.Rev > e.rev {
		e.witness(e.Since("", e.rev))
		e.rev = res.Rev
		e.pushAll()
	}
	return res
}

func (e *etcd) pushAll() {
	for _, w := range e.watches {
		w.push(e)
	}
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
	if w.to.dead || e.process.dead || w.to.host.stalledWatches > 0 || e.cell.refusesLedger(w.to) {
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
	w.to.told = e.mark()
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
