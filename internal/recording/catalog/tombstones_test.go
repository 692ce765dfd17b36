package catalog

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
)

func newTestTombstones() *Tombstones {
	packs := map[feed.PackID][]byte{}
	read := func(_ context.Context, ref feed.Ref) ([]byte, error) {
		return packs[ref.Pack][ref.Offset:][:ref.Size], nil
	}
	write := func(_ context.Context, p pack.Pack) error { packs[p.ID] = slices.Concat(p.Chunks...); return nil }
	return NewTombstones(memory.New(), New(read), write)
}

func handOver(t *testing.T, from, to *Tombstones) {
	for after := (Key{}); ; {
		keys, next, err := from.List(t.Context(), after)
		if err == nil {
			err = to.Copy(t.Context(), keys)
		}
		if err != nil {
			t.Fatal(err)
		}
		if after = next; next == (Key{}) {
			return
		}
	}
}

func TestTombstonesAreHandedOnAndBackAndDeleteNoRecording(t *testing.T) {
	ctx, first, second, third := t.Context(), newTestTombstones(), newTestTombstones(), newTestTombstones()
	var ids []room.ID
	var records []Record
	for i := range keysPerList + 100 {
		id := room.ID(fmt.Sprint("room", i))
		ids, records = append(ids, id), append(records, Record{Key: KeyOf(id), Room: id, Head: feed.Head{Profile: feed.Standard}})
	}
	b := pack.NewBuilder(feed.PackID{Writer: 1})
	root, _ := first.catalog.Enter(ctx, feed.Ref{}, records, b)
	p := b.Finish()
	_ = first.write(ctx, p)
	_ = ledger.MoveToCatalog(ctx, first.kv, nil, ledger.Catalog{}, root, p.ID)
	_, _ = first.kv.Do(ctx, ledger.Txn{Then: []ledger.Op{ledger.NewFeed("live", &feed.Head{Profile: feed.Standard})}})
	ids = append(ids, "live")

	handOver(t, first, second)
	handOver(t, second, third)
	handOver(t, third, first)
	for _, id := range append(slices.Clip(ids), "other") {
		if found, err := third.Copied(ctx, []room.ID{id}); err != nil || found != (id != "other") {
			t.Fatalf("%s was copied: %v (%v)", id, found, err)
		}
	}
	if statuses, err := first.catalog.Statuses(ctx, first.kv, ids[len(ids)-100:]); err != nil ||
		!slices.Equal(slices.Compact(statuses), []Status{Recorded}) {
		t.Errorf("the first cell's rooms are %v (%v)", statuses, err)
	}
}
