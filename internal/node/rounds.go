package node

import (
	"context"
	"sync"
	"time"
)

// rounds runs one job for many callers, as a group commit does: each waits for a run that began after its call.
type rounds struct {
	wanted chan struct{}
	// overlapAfter is how long a run holds up the next. With 0, runs never overlap.
	overlapAfter time.Duration

	mu   sync.Mutex
	next *round
}

type round struct {
	done chan struct{}
	err  error
}

func newRounds() *rounds {
	return &rounds{wanted: make(chan struct{}, 1), next: &round{done: make(chan struct{})}}
}

// await returns the outcome of the next run.
func (r *rounds) await(ctx context.Context) error {
	r.mu.Lock()
	next := r.next
	select {
	case r.wanted <- struct{}{}:
	default:
	}
	r.mu.Unlock()
	select {
	case <-next.done:
		return next.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// serve runs job whenever it is awaited and at each tick, until ctx ends. ticks may be nil.
func (r *rounds) serve(ctx context.Context, ticks <-chan time.Time, job func(context.Context) error) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.wanted:
		case <-ticks:
		}
		r.mu.Lock()
		current := r.next
		r.next = &round{done: make(chan struct{})}
		select {
		case <-r.wanted: // Those callers wait for this run.
		default:
		}
		r.mu.Unlock()
		go func() {
			current.err = job(ctx)
			close(current.done)
		}()
		var overdue <-chan time.Time
		if r.overlapAfter > 0 {
			overdue = time.After(r.overlapAfter)
		}
		select {
		case <-current.done:
		case <-overdue:
		}
	}
}
