package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"kiteline.dev/kiteline/internal/sys/retry"
)

const (
	// HedgeAfter is how long a node may be silent before the next is asked too. It
	// lets a change that met a dead node still succeed within a second.
	HedgeAfter = 400 * time.Millisecond
	// hedgeReserve lets a client with no recent success go round three nodes twice.
	hedgeReserve = 4
)

// A race is one request, which may be tried at several nodes.
type race[T any] struct {
	try        func(ctx context.Context, node int32) (T, error)
	hedgeAfter time.Duration
	// once says that the caller does its own retries. Each node is then asked at
	// most once, only while another is silent, and never beyond the budget.
	once bool
	// oneRound says to give up after as many failures as there are nodes.
	oneRound bool
	// sending, if set, follows the tries' bodies, and holds a hedge back while one of them gets on well.
	sending *progress
}

type reply[T any] struct {
	try    int
	node   int32
	answer T
	err    error
}

// run asks one node after another until one gives a definite answer. A silent node is not hung up
// on before then, as it may only be far away. The try that answered lasts until ctx ends.
//
// Each node is asked promptly once, if the client's budget allows. Any other try
// waits for a backoff, and for as long as the last refusal asked.
func (k race[T]) run(ctx context.Context, c *Client) (last reply[T]) {
	replies := make(chan reply[T])
	var cancels []context.CancelFunc
	defer func() {
		for try, cancel := range cancels {
			if try != last.try {
				cancel()
			}
		}
	}()
	next := time.NewTimer(0)
	defer next.Stop()
	node, failed, backoffs, backedOff := c.node.Load(), 0, 0, true
	for last.try, last.node = -1, node; ; {
		select {
		case <-next.C:
			if left := k.sending.patienceLeft(k.hedgeAfter); left > 0 && failed < len(cancels) {
				next.Reset(left)
				continue
			}
			if !backedOff && (len(cancels) >= len(c.urls) || !c.budget.Spend()) {
				next.Reset(RetryAfter(last.err) + retry.Backoff(backoffs+1))
				backedOff, backoffs = !k.once, backoffs+1
				continue
			}
			attempt, cancel := context.WithCancel(ctx)
			go k.send(attempt, reply[T]{try: len(cancels), node: node}, replies)
			cancels, node, backedOff = append(cancels, cancel), c.after(node), false
			if !k.once || len(cancels) < len(c.urls) {
				next.Reset(k.hedgeAfter)
			}
		case last = <-replies:
			pinned := c.cell != "" && instead(last.err) != "" // A client of one cell has no use for another.
			if !passing(last.err) && !pinned {
				c.budget.Earn()
				c.node.Store(last.node)
				return last
			}
			if failed++; k.once && failed == len(cancels) || k.oneRound && failed == len(c.urls) {
				c.node.CompareAndSwap(last.node, c.after(last.node))
				return last
			} else if !k.once && !backedOff {
				next.Reset(0)
			}
		case <-ctx.Done():
			last.err = fmt.Errorf("no control node answered: %w", cmp.Or(last.err, ctx.Err()))
			return last
		}
	}
}

func (k race[T]) send(ctx context.Context, r reply[T], replies chan<- reply[T]) {
	r.answer, r.err = k.try(ctx, r.node)
	select {
	case replies <- r:
	case <-ctx.Done():
	}
}

// RetryAfter returns how long the refusal in err asks its client to wait, or 0.
func RetryAfter(err error) time.Duration {
	if refusal, ok := errors.AsType[*Error](err); ok {
		return refusal.RetryAfter
	}
	return 0
}
