package store

import (
	"errors"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"kiteline.dev/kiteline/internal/ledger"
)

func TestTheLedgerForgetsAVoidPackOnceEveryStoreHasEmptiedIt(t *testing.T) {
	c := newCell(t, 3)
	orphan := c.nextPack()
	c.must(c.client.Write(t.Context(), orphan))
	c.save(1)
	c.converge(func(seq uint64) int { return 3 * int(seq) })
	for i, m := range c.stores {
		c.must(m.auditor.forgetVoids(t.Context()))
		m.diskState.auditAllBut(nil)
		c.must(m.auditor.audit(t.Context()))
		if voids, err := ledger.ReadVoids(t.Context(), c.kv); err != nil || (len(voids.Packs) == 0) != (i == 2) {
			t.Fatalf("after %d stores, the void packs are %v (%v)", i+1, voids.Packs, err)
		}
	}

	t.Log("A disk is lost, and the pack's writer wakes from a pause.")
	c.start(0, t.TempDir(), Config{})
	c.converge(three)
	c.must(c.client.Write(t.Context(), orphan))
	if _, err := ledger.Commit(t.Context(), c.kv, orphan.ID, nil); !errors.Is(err, ledger.ErrVoid) {
		t.Errorf("its commit gives %v", err)
	}
	for _, m := range c.stores {
		c.must(m.auditor.audit(t.Context()))
		if wanting := testutil.ToFloat64(m.metrics.wanting); wanting != 0 || m.disk.HasFile(orphan.ID) {
			t.Errorf("%s wants %v packs, or holds the void one", m.name, wanting)
		}
	}
}

func TestAStoreEmptiesAVoidPackAgainAfterItHasLostItsDisk(t *testing.T) {
	c := newCell(t, 3)
	c.must(c.client.Write(t.Context(), c.nextPack()))
	c.save(1)
	c.converge(func(seq uint64) int { return 3 * int(seq) })
	for i := range c.stores {
		c.must(c.stores[i].auditor.forgetVoids(t.Context()))
		c.start(i, t.TempDir(), Config{})
		c.must(c.stores[i].auditor.audit(t.Context()))
	}
	for _, m := range c.stores {
		c.must(m.auditor.forgetVoids(t.Context()))
	}
	if voids, err := ledger.ReadVoids(t.Context(), c.kv); err != nil || len(voids.Packs) > 0 {
		t.Fatalf("the void packs are %v (%v)", voids.Packs, err)
	}
	c.converge(three)
}
