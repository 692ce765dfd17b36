package store

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
)

// kill stops store i, and has the ledger list it as down.
func (c *cell) kill(i int) {
	c.stores[i].stop()
	c.listenAs(c.stores[i].name).Close()
	record, _ := c.mirror.Node(c.stores[i].name)
	_, err := c.kv.Do(c.t.Context(), ledger.SetState(record, ledger.Down))
	c.must(err)
	c.mirror.Apply(c.kv.Since(ledger.StatePrefix, c.mirror.Rev()))
}

// replaceDisk follows the runbook: it restarts store i on an empty disk, and waits until that is ready and wants nothing.
func (c *cell) replaceDisk(i int) {
	c.t.Helper()
	c.must(c.stores[i].unsynced.Acquire(c.t.Context(), maxUnsynced)) // Third copies may still be landing.
	c.start(i, c.t.TempDir(), Config{})
	m := c.stores[i]
	for round := 0; m.unready() != nil || testutil.ToFloat64(m.metrics.wanting) != 0; round++ {
		if err := m.auditor.audit(c.t.Context()); round == 20 {
			c.t.Fatalf("%s does not get whole: %v", m.name, err)
		}
	}
}

// settleAll has the ledger settle every pack that has been saved.
func (c *cell) settleAll() {
	writers, err := ledger.Writers(c.t.Context(), c.kv)
	c.must(err)
	c.must(ledger.Settle(c.t.Context(), c.kv, writers[0], uint64(len(c.refs)), 0))
}

func TestARefilledStoreTakesTheShareOfThoseThatAreDown(t *testing.T) {
	c := newCell(t, 5)
	c.kill(3)
	c.kill(4)
	c.save(30)
	c.settleAll()
	c.save(30)
	for i := range 3 {
		c.replaceDisk(i)
		if slices.ContainsFunc(c.refs, func(r feed.Ref) bool { return !c.stores[i].disk.HasFile(r.Pack) }) {
			t.Fatalf("%s says that it is whole, and lacks packs", c.stores[i].name)
		}
	}
}

func TestDisksAreReplacedWithNoLossBesideHomesThatAreFull(t *testing.T) {
	c := newCell(t, 5)
	c.start(3, t.TempDir(), Config{KeepFree: 100})
	c.start(4, t.TempDir(), Config{KeepFree: 100})
	c.save(30)
	c.settleAll()
	c.save(30)
	for i := range 3 {
		c.replaceDisk(i)
		if slices.ContainsFunc(c.refs, func(r feed.Ref) bool { return c.holders(r.Pack) < 2 }) {
			t.Fatalf("%s says that it is whole, and a pack is on only one disk", c.stores[i].name)
		}
	}
}

func TestAStoreThatStartsCopiesNothingForHomesThatHaveTheirPacks(t *testing.T) {
	c := newCell(t, 5)
	c.save(30)
	c.converge(three)
	c.start(0, c.stores[0].dir, Config{})
	c.must(c.stores[0].auditor.audit(t.Context()))
	if copied := testutil.ToFloat64(c.stores[0].metrics.restored); copied > 0 || c.stores[0].unready() != nil {
		t.Errorf("it has copied %v packs, and is unready: %v", copied, c.stores[0].unready())
	}
}

func TestTheOthersTakeTheShareOfAStoreWhoseDiskHasFailed(t *testing.T) {
	c := newCell(t, 4)
	c.save(20)
	c.converge(three)
	failed, fails := c.stores[3], true
	failed.diskFails = func() bool { return fails }
	declare := func() {
		self, _ := c.mirror.Node(failed.name)
		c.must(failed.declareDisk(func() uint64 { return self.Run })(t.Context()))
		c.mirror.Apply(c.kv.Since(ledger.StatePrefix, c.mirror.Rev()))
	}
	declare()
	for _, m := range c.stores[:3] {
		m.auditor.downSince[failed.name] = time.Now().Add(-absentAfter)
		c.must(m.auditor.audit(t.Context()))
		if slices.ContainsFunc(c.refs, func(r feed.Ref) bool { return !m.disk.HasFile(r.Pack) }) {
			t.Errorf("%s lacks a pack whose third copy is on the failed disk", m.name)
		}
	}
	fails = false
	declare()
	c.converge(three)
}
