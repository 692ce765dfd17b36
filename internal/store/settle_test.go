package store

import (
	"context"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/recording/feed"
)

// countedWrites counts the transactions that go through the ledger's log.
type countedWrites struct {
	ledger.KV
	n int
}

func (c *countedWrites) Do(ctx context.Context, t ledger.Txn) (ledger.Result, error) {
	if t.Writes() {
		c.n++
	}
	return c.KV.Do(ctx, t)
}

func TestOneStoreSettlesAWriterAndAnotherTakesOver(t *testing.T) {
	kv := memory.New()
	counted, next := &countedWrites{KV: kv}, feed.PackID{Writer: 1}
	var settlers []*settler
	for range 3 {
		settlers = append(settlers, newSettler(counted, func(uint64) uint64 { return 0 }))
	}
	// run returns the writes of some rounds, and how many packs are left unsettled. A pack is committed before each store's turn.
	run := func(rounds int, settlers ...*settler) (writes int, unsettled uint64) {
		counted.n = 0
		for range rounds {
			for _, s := range settlers {
				if _, err := ledger.Commit(t.Context(), kv, next, nil); err != nil {
					t.Fatal(err)
				}
				next.Seq++
				if err := s.settle(t.Context()); err != nil {
					t.Fatal(err)
				}
			}
		}
		writers, err := ledger.Writers(t.Context(), kv)
		if err != nil {
			t.Fatal(err)
		}
		return counted.n, next.Seq - writers[0].Settled
	}
	run(3, settlers...)
	if writes, unsettled := run(10, settlers...); writes > 10 || unsettled > 6 {
		t.Errorf("ten rounds of three stores took %d writes, and left %d packs", writes, unsettled)
	}
	for i, alone := range settlers {
		if _, unsettled := run(3, alone); unsettled > 1 {
			t.Errorf("after three rounds alone, store %d has left %d packs", i, unsettled)
		}
	}
}
