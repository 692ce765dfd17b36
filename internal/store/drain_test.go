package store

import (
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

func TestAStoreWithAShowThatNoRecoveryFoundDoesNotFinishItsDrain(t *testing.T) {
	c := newCell(t, 3)
	b := pack.NewBuilder(feed.PackID{Writer: writer + 1})
	b.Add(pack.Label{Kind: pack.Checkpoint, Room: "later", Part: 100}, []byte("a head"))
	p := b.Finish()
	c.must(c.stores[0].disk.Put(p.ID, slices.Concat(p.Chunks...)))
	for i, m := range c.stores {
		if m.generation = 2; m.dispensable(t.Context()) == nil {
			t.Errorf("%s stops before it knows what it holds", m.name)
		}
		c.must(m.checkRecovery(t.Context()))
		if err := m.dispensable(t.Context()); (err != nil) != (i == 0) {
			t.Errorf("the drain of %s gives %v", m.name, err)
		}
	}
}

func TestAStoreWithPartsOfTracksThatNoRecoveryFoundAsksForAnother(t *testing.T) {
	c := newCell(t, 3)
	for i, label := range []pack.Label{{Kind: pack.Bundle, Part: pack.Late}, {Kind: pack.AirLog}, {Kind: pack.Proposal}} {
		b, m := pack.NewBuilder(feed.PackID{Writer: writer + 1}), c.stores[i]
		label.Room = "show"
		b.Add(label, []byte("an entry"))
		p := b.Finish()
		c.must(m.disk.Put(p.ID, slices.Concat(p.Chunks...)))
		if c.must(m.checkRecovery(t.Context())); (m.needsRecovery() == nil) != (label.Kind == pack.Proposal) {
			t.Errorf("with an entry of kind %d: %v", label.Kind, m.needsRecovery())
		}
	}
}
