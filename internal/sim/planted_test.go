package sim

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/control/health"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

// The bugs are planted between the real code and the ledger or the stores, so
// the real code has no switch for them.

type kvFunc func(context.Context, ledger.Txn) (ledger.Result, error)

func (f kvFunc) Do(ctx context.Context, t ledger.Txn) (ledger.Result, error) { return f(ctx, t) }

// isCommit tells a commit of heads from every other transaction.
func isCommit(t ledger.Txn) bool {
	return len(t.If) == 1 && strings.HasPrefix(t.If[0].Key, "packs/settled/") && t.If[0].Value != nil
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

// retryStorm has clients retry without a budget, and control serve every try.
func retryStorm(c *cell) { c.client, c.sheds = relentlessClient, false }

// impatientLedgerClient gives a slow transaction up and sends it again, although the ledger will run both.
func impatientLedgerClient(c *cell) { c.slowLedgerTimeout = 0 }

// aroundLedger has the nodes of one role call during for each transaction, and what that returns at its end.
func aroundLedger(c *cell, role ledger.Role, during func(*task) (end func())) {
	sound := c.kv
	c.kv = func(t *task) ledger.KV {
		return kvFunc(func(ctx context.Context, txn ledger.Txn) (ledger.Result, error) {
			if t.host.role != role {
				return sound(t).Do(ctx, txn)
			}
			end := during(t)
			res, err := sound(t).Do(ctx, txn)
			end()
			return res, err
		})
	}
}

// slowCommitsSilenceAMixer loses a mixer's heartbeats while it waits for the ledger.
func slowCommitsSilenceAMixer(c *cell) {
	waiting, sound := map[string]int{}, c.hear
	aroundLedger(c, ledger.Mixer, func(t *task) func() {
		waiting[t.host.name]++
		return func() { waiting[t.host.name]-- }
	})
	c.hear = func(m *health.Monitor, now clock.Time, waited time.Duration, h heartbeat.Heartbeat) bool {
		return waiting[h.Node] == 0 && sound(m, now, waited, h)
	}
}

// cuttingWaitsForCommits nearly stops a mixer while it waits for the ledger.
func cuttingWaitsForCommits(c *cell) {
	aroundLedger(c, ledger.Mixer, func(t *task) func() {
		t.host.slowdowns = append(t.host.slowdowns, slowest)
		return func() { t.host.speedUp(slowest) }
	})
}

// aBackoffThatNeverEnds has control wait before each transaction for as long as its slowest took.
func aBackoffThatNeverEnds(c *cell) {
	var backoff time.Duration
	aroundLedger(c, ledger.Control, func(t *task) func() {
		t.sleep(backoff)
		began := c.now
		return func() { backoff = max(backoff, c.now.Sub(began)) }
	})
}

// aBrakeThatSticks has control remember the worst lateness that each node has reported.
func aBrakeThatSticks(c *cell) {
	worst, sound := map[string]time.Duration{}, c.hear
	c.hear = func(m *health.Monitor, now clock.Time, waited time.Duration, h heartbeat.Heartbeat) bool {
		h.Lateness = max(h.Lateness, worst[h.Node])
		worst[h.Node] = h.Lateness
		return sound(m, now, waited, h)
	}
}

// noNewStandby loses every write to the placement of a room that has lost its standby.
func noNewStandby(c *cell) {
	refills := func(op ledger.Op) bool {
		id, ok := strings.CutPrefix(op.Key, ledger.PlacePrefix)
		return ok && op.Kind == ledger.OpPut && c.shows[room.ID(id)].placement.Version > 0 && c.shows[room.ID(id)].placement.Standby.Vacant()
	}
	refuse(c, refills)
}

// refuse makes a nested transaction fail if it holds a chosen step.
func refuse(c *cell, chosen func(ledger.Op) bool) {
	sound := c.kv
	c.kv = func(t *task) ledger.KV {
		return kvFunc(func(ctx context.Context, txn ledger.Txn) (ledger.Result, error) {
			for _, op := range txn.Then {
				if op.Kind == ledger.OpTxn && slices.ContainsFunc(op.Txn.Then, chosen) {
					op.Txn.If = append(op.Txn.If, ledger.Unchanged("no such key", 1))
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
		under  Trouble
	}{
		{"no epoch compare", withoutCompare(isCommit, ledger.HeadsPrefix), Ownership, Faults},
		{"no seat compare", withoutCompare(isCommit, ledger.RevocationsPrefix), Absent, Faults},
		{"announce before durable", func(c *cell) { c.bucket = func(t *task) bucket.Bucket { return hasty{stores{t, c}} } }, Saved, Faults},
		{"a timed-out commit taken as failed", timeoutsAreRefusals, Saved, Faults},
		{"no compare of the admissions", withoutCompare(ledger.Txn.Writes, ledger.StatePrefix+"admissions"), Capacity, Faults},
		{"an opening that is acknowledged and lost", anOpeningIsLost, Capacity, Faults},
		{"a watermark that runs ahead", func(c *cell) { c.watermarkLead = 2 * time.Second }, Kept, Faults},
		{"mixers drop what they cannot verify", func(c *cell) { c.noQuarantine = true }, Kept, Moderation},
		{"no new standby", noNewStandby, LiveNodes, Faults},
		{"a retry storm", retryStorm, Progress, Overloads},
		{"slow transactions are sent again", impatientLedgerClient, Progress, Overloads},
		{"slow commits silence a mixer", slowCommitsSilenceAMixer, Containment, Overloads},
		{"cutting waits for commits", cuttingWaitsForCommits, MixComplete, Overloads},
		{"a backoff that never ends", aBackoffThatNeverEnds, Prompt, Overloads},
		{"a brake that sticks", aBrakeThatSticks, Admission, Overloads},
	} {
		t.Run(tc.name, func(t *testing.T) {
			var tried, found atomic.Int64
			each(*seeds, func(seed uint64) bool {
				c := newCell(tc.under, seed, nil)
				tc.plant(c)
				tried.Add(1)
				if b := c.run().Breach; b != nil && b.Promise == tc.breaks && Run(tc.under, seed, nil).Breach == nil && found.Add(1) == 1 {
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
