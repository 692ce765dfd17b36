package ledger

import (
	"context"
	"slices"
	"sync"
	"time"
)

// BatchInterval is the least time between two batches of one node's small writes: of a [Gatherer], of control's changes, or of the
// heads of new rooms. A batch costs about as much for one write as for twenty, since each member or store syncs once for it.
const BatchInterval = 25 * time.Millisecond

// A Gatherer is a [KV] that sends the small writes of many callers as one transaction, in which each succeeds or fails alone.
// An idle one adds no wait.
type Gatherer struct {
	kv KV

	mu      sync.Mutex
	filling *gathering // or nil
	sent    time.Time  // when the last was
}

type gathering struct {
	txns   []Op
	keys   map[string]bool
	done   chan struct{}
	result Result
	err    error
}

// NewGatherer returns a gatherer that writes to kv.
func NewGatherer(kv KV) *Gatherer { return &Gatherer{kv: kv} }

// Do implements [KV], for a transaction that writes only plain keys in its Then. If ctx ends first, t may still be applied.
func (g *Gatherer) Do(ctx context.Context, t Txn) (Result, error) {
	for {
		batch, own := g.add(ctx, t)
		select {
		case <-ctx.Done():
			return Result{}, ctx.Err()
		case <-batch.done:
		}
		if batch.err != nil {
			return Result{}, batch.err
		}
		if own >= 0 {
			result := batch.result.Ops[own]
			result.Rev = batch.result.Rev
			return result, nil
		}
	}
}

// add returns the next batch and t's place in it. That is -1 if the batch writes one of t's keys already, which etcd would refuse.
func (g *Gatherer) add(ctx context.Context, t Txn) (*gathering, int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	batch := g.filling
	if batch == nil || len(batch.txns) == RoomsPerTxn {
		batch = &gathering{keys: map[string]bool{}, done: make(chan struct{})}
		g.filling = batch
		time.AfterFunc(BatchInterval-time.Since(g.sent), func() { g.send(context.WithoutCancel(ctx), batch) })
	}
	if slices.ContainsFunc(t.Then, func(op Op) bool { return batch.keys[op.Key] }) {
		return batch, -1
	}
	for _, op := range t.Then {
		batch.keys[op.Key] = true
	}
	batch.txns = append(batch.txns, Nest(t))
	return batch, len(batch.txns) - 1
}

func (g *Gatherer) send(ctx context.Context, batch *gathering) {
	g.mu.Lock()
	if g.sent = time.Now(); g.filling == batch {
		g.filling = nil
	}
	g.mu.Unlock()
	batch.result, batch.err = g.kv.Do(ctx, Txn{Then: batch.txns})
	close(batch.done)
}
