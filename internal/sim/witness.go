package sim

import (
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
)

// A mark is a revision in one of the ledger's timelines. See [ledger.HighWaterMark].
type mark struct {
	timeline int
	rev      int64
}

// timelines has the revision from which each cold start went on. The present timeline is the one after those.
type timelines []int64

func (t timelines) at(rev int64) mark { return mark{len(t), rev} }

// holds reports whether the ledger has what a mark stands for.
func (t timelines) holds(m mark) bool {
	return !slices.ContainsFunc(t[m.timeline:], func(from int64) bool { return from < m.rev })
}

// refusesLedger reports whether the ledger has lost a write of the process, or a change of which it was told.
// Such a process goes on with all else that it does, until it is restarted.
func (c *cell) refusesLedger(p *process) bool {
	return c.trial != nil && (!c.trial.timelines.holds(p.wrote) || !c.trial.timelines.holds(p.told))
}

// awaitWitnesses returns nil once two stores have saved the process's last write. Real stores also save their own
// once a second. These do not, so the ledger can go back as far as any witness allows.
func (c *cell) awaitWitnesses(t *task) error {
	m, saved := t.wrote, 0
	witnessed := t.await(writeTimeout, func(done func()) {
		for _, d := range c.disks {
			store := d.process
			c.send(t.host, store, func() {
				store.after(c.syncTime(), func() {
					if !c.trial.timelines.holds(m) || c.etcd.process.dead { // A store that has approved a starting ledger takes no mark.
						return
					}
					d.witnessed = max(d.witnessed, m.rev)
					c.send(d.host, t.process, func() {
						if saved++; saved == ledger.WitnessQuorum {
							done()
						}
					})
				})
			})
		}
	})
	if !witnessed {
		return errNoAnswer
	}
	return nil
}

// witnessLedger returns nil once the stores have witnessed all that the ledger had done before the call.
func (c *cell) witnessLedger(t *task) error {
	if _, err := c.kv(t).Do(ctx, ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HighWaterMarksPrefix+t.host.name, nil)}}); err != nil {
		return err
	}
	return c.awaitWitnesses(t)
}
