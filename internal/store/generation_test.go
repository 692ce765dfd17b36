package store

import (
	"strings"
	"testing"
)

func TestNoStoreTakesAPackFromBeforeTheLastRecovery(t *testing.T) {
	c := newCell(t, 3)
	for _, m := range c.stores {
		m.generation = c.client.RecoveryGeneration() + 1
	}
	p := c.nextPack()
	err := c.client.Write(t.Context(), p)
	if err == nil || !strings.Contains(err.Error(), "before the last recovery") || c.holders(p.ID) > 0 {
		t.Errorf("the write gives %v, and leaves %d copies", err, c.holders(p.ID))
	}
}

func TestAStoreThatMissedARecoveryPassesNoPackToThoseThatDidNot(t *testing.T) {
	c := newCell(t, 3)
	for _, m := range c.stores[1:] {
		m.generation = c.client.RecoveryGeneration() + 1
	}
	for range 6 { // so that each store is the first to get some
		if p := c.nextPack(); c.client.Write(t.Context(), p) == nil || c.holders(p.ID) > 1 {
			t.Errorf("pack %s has %d copies", p.ID, c.holders(p.ID))
		}
	}
}
