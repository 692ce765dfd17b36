package ledger

import (
	"context"
	"sync"
	"time"
)

// SharedReads is a [KV] that sends the plain reads of many callers as one transaction, which has each distinct read once.
// A read shows all that was acknowledged before its call, since it joins only a batch that has not been sent.
//
// An idle one adds no wait. Otherwise a batch leaves when the last has been answered, or after [BatchInterval].
// Any other transaction goes straight to the ledger.
type SharedReads struct {
	kv KV

	mu      sync.Mutex
	filling *sharedRead   // or nil
	last    chan struct{} // the done of the latest batch, or nil
}

type sharedRead struct {
	gets   []Op
	places map[readRange]int // in gets
	done   chan struct{}
	result Result
	err    error
}

type readRange struct {
	key, end string
	limit    int
}

// NewSharedReads returns one that reads from kv.
func NewSharedReads(kv KV) *SharedReads { return &SharedReads{kv: kv} }

// Do implements [KV]. The entries that it returns are shared with other callers, and must not be changed.
func (s *SharedReads) Do(ctx context.Context, t Txn) (Result, error) {
	if !t.isPlainRead() {
		return s.kv.Do(ctx, t)
	}
	batch, places := s.add(ctx, t.Then)
	select {
	case <-ctx.Done():
		return Result{}, ctx.Err()
	case <-batch.done:
	}
	if batch.err != nil {
		return Result{}, batch.err
	}
	return Result{OK: true, Rev: batch.result.Rev, Ops: each(places, func(i int) Result { return batch.result.Ops[i] })}, nil
}

func (t Txn) isPlainRead() bool {
	for _, op := range t.Then {
		if op.Kind != OpGet {
			return false
		}
	}
	return len(t.If) == 0
}

// add returns the next batch, and the place of each read in it.
func (s *SharedReads) add(ctx context.Context, gets []Op) (batch *sharedRead, places []int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.filling == nil || len(s.filling.gets)+len(gets) > MaxOps-fenceOps {
		s.filling = &sharedRead{places: map[readRange]int{}, done: make(chan struct{})}
		go s.send(context.WithoutCancel(ctx), s.filling, s.last)
		s.last = s.filling.done
	}
	batch = s.filling
	for _, get := range gets {
		r := readRange{get.Key, get.End, get.Limit}
		if _, listed := batch.places[r]; !listed {
			batch.places[r], batch.gets = len(batch.gets), append(batch.gets, get)
		}
		places = append(places, batch.places[r])
	}
	return batch, places
}

func (s *SharedReads) send(ctx context.Context, batch *sharedRead, earlier <-chan struct{}) {
	if earlier != nil {
		select {
		case <-earlier:
		case <-time.After(BatchInterval):
		}
	}
	s.mu.Lock()
	if s.filling == batch {
		s.filling = nil
	}
	s.mu.Unlock()
	batch.result, batch.err = s.kv.Do(ctx, Txn{Then: batch.gets})
	close(batch.done)
}
