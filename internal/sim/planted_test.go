package sim

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/store/bucket"
	"kiteline.dev/kiteline/internal/store/pack"
)

// The bugs are planted between the real code and the ledger or the stores, so
// the real code has no switch for them.

type kvFunc func(context.Context, ledger.Txn) (ledger.Result, error)

func (f kvFunc) Do(ctx context.Context, t ledger.Txn) (ledger.Result, error) { return f(ctx, t) }

// isCommit tells a commit of heads from every other transaction.
func isCommit(t ledger.Txn) bool {
	return len(t.If) == 1 && strings.HasPrefix(t.If[0].Key, "packs/void/")
}

// withoutCompare strips the compares of keys under prefix from what is nested in
// the chosen transactions.
func withoutCompare(chosen func(ledger.Txn) bool, prefix string) func(*cell) {
	return func(c *cell) {
		sound := c.kv
		c.kv = func(t *task) ledger.KV {
			return kvFunc(func(ctx context.Context, txn ledger.Txn) (ledger.Result, error) {
				for _, op := range txn.Then {
					if op.Kind == ledger.OpTxn && chosen(txn) {
						op.Txn.If = slices.DeleteFunc(op.Txn.If, func(c ledger.Compare) bool { return strings.HasPrefix(c.Key, prefix) })
					}
				}
				return sound(t).Do(ctx, txn)
			})
		}
	}
}

// hasty says that a pack is durable as soon as it is on its way.
type hasty struct{ stores }

func (h hasty) Write(ctx context.Context, p pack.Pack) error {
	h.task.spawn(func(t *task) { _ = stores{t, h.cell}.Write(ctx, p) })
	return nil
}

// timeoutsAreRefusals answers a commit that timed out as if each room had been
// refused, with the head and the seats as they were when it was sent.
func timeoutsAreRefusals(c *cell) {
	sound := c.kv
	c.kv = func(t *task) ledger.KV {
		return kvFunc(func(ctx context.Context, txn ledger.Txn) (ledger.Result, error) {
			if !isCommit(txn) {
				return sound(t).Do(ctx, txn)
			}
			refusal := ledger.Result{OK: true}
			for _, op := range txn.Then {
				if op.Kind == ledger.OpTxn {
					refusal.Ops = append(refusal.Ops, ledger.Result{Ops: must(c.etcd.Do(ctx, ledger.Txn{Then: op.Txn.Else})).Ops})
				}
			}
			if res, err := sound(t).Do(ctx, txn); err == nil {
				return res, nil
			}
			return refusal, nil
		})
	}
}

// anOpeningIsLost says that the first room's opening was written, and does not write it.
func anOpeningIsLost(c *cell) {
	writesSeats := func(op ledger.Op) bool { return op.Kind == ledger.OpPut && op.Key == ledger.SeatsKey("room-0") }
	sound := c.kv
	c.kv = func(t *task) ledger.KV {
		return kvFunc(func(ctx context.Context, txn ledger.Txn) (ledger.Result, error) {
			for _, op := range txn.Then {
				if op.Kind == ledger.OpTxn && slices.ContainsFunc(op.Txn.Then, writesSeats) {
					op.Txn.Then = nil
				}
			}
			return sound(t).Do(ctx, txn)
		})
	}
}

func TestPlantedBugsAreFound(t *testing.T) {
	for _, tc := range []struct {
		name   string
		plant  func(*cell)
		breaks Promise
	}{
		{"no epoch compare", withoutCompare(isCommit, ledger.HeadsPrefix), Ownership},
		{"no seat compare", withoutCompare(isCommit, ledger.ExitsPrefix), Absent},
		{"announce before durable", func(c *cell) { c.bucket = func(t *task) bucket.Bucket { return hasty{stores{t, c}} } }, Saved},
		{"a timed-out commit taken as failed", timeoutsAreRefusals, Saved},
		{"no compare of the admissions", withoutCompare(ledger.Txn.Writes, ledger.StatePrefix+"admissions"), Capacity},
		{"an opening that is acknowledged and lost", anOpeningIsLost, Capacity},
	} {
		t.Run(tc.name, func(t *testing.T) {
			var tried, found atomic.Int64
			each(*seeds, func(seed uint64) bool {
				c := newCell(seed, nil)
				tc.plant(c)
				tried.Add(1)
				if b := c.run().Breach; b != nil && b.Promise == tc.breaks && found.Add(1) == 1 {
					t.Logf("seed %d breaks %v", seed, b)
				}
				return *census || found.Load() == 0
			})
			t.Logf("found by %d of %d seeds", found.Load(), tried.Load())
			if found.Load() == 0 {
				t.Errorf("no seed broke %s", tc.breaks)
			}
		})
	}
}
