package store

import (
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/catalog"
)

func TestACatalogOfAnOlderFormatIsListedWholeAndGetsATimeline(t *testing.T) {
	const recordings, pageSize = 5000, 832
	h := newHistory(t, recordings)
	current, err := ledger.ReadCatalog(t.Context(), h.kv)
	h.check(err)
	older := current.Root
	older.Size = pageSize
	h.check(ledger.MoveToCatalog(t.Context(), h.kv, nil, current, older, older.Pack))
	for _, mostReads := range []int{recordings, 25} {
		h.work = work{}
		first, err := catalog.New(h.Read).List(t.Context(), h.kv, catalog.Cursor{}, 10, nil)
		if h.check(err); h.work.pages > mostReads {
			t.Errorf("a page of 10 takes %d reads", h.work.pages)
		}
		var after catalog.Cursor
		after.Advance(first[9].Position.String())
		rest, err := catalog.New(h.Read).List(t.Context(), h.kv, after, recordings, nil)
		if h.check(err); len(rest) != recordings-10 || rest[0].Room != roomNumber(10) {
			t.Errorf("%d recordings follow, from %s on", len(rest), rest[0].Room)
		}
		h.archive()
	}
	writers, err := ledger.Writers(t.Context(), h.kv)
	h.check(err)
	for _, w := range writers {
		if w.ID != older.Pack.Writer && len(w.Marked) != len(h.packs[w.ID]) {
			t.Errorf("%d of the timeline's %d packs are committed", len(w.Marked), len(h.packs[w.ID]))
		}
	}
}
