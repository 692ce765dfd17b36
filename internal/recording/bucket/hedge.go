package bucket

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/retry"
	"kiteline.dev/kiteline/internal/sys/stack"
)

// hedgeReserve covers the calls that a busy node has in flight at a store that dies.
const hedgeReserve = 128

// patience says how long to wait for one try before starting the next. It follows the usual
// time of a call, and its budget keeps hedges from multiplying the load when every store is slow.
type patience struct {
	least, most time.Duration
	usual       atomic.Int64
	budget      *retry.Budget
}

// newPatience returns waits that fit with ease in the 1.4 s that a viewer's buffer
// hides. A write has two syncs in it, and is costly to repeat.
func newPatience(metrics prometheus.Registerer) (writes, reads *patience) {
	return &patience{least: 150 * time.Millisecond, most: time.Second, budget: newBudget(metrics, "write")},
		&patience{least: 50 * time.Millisecond, most: 400 * time.Millisecond, budget: newBudget(metrics, "read")}
}

func newBudget(metrics prometheus.Registerer, call string) *retry.Budget {
	budget := retry.NewBudget(hedgeReserve)
	count := func(name, help string, total func() uint64) {
		opts := prometheus.CounterOpts{Name: "kiteline_bucket_" + name, Help: help, ConstLabels: prometheus.Labels{"call": call}}
		promauto.With(metrics).NewCounterFunc(opts, func() float64 { return float64(total()) })
	}
	count("hedges_total", "Calls that were sent again because the first try was late, or was told to slow down.", budget.Spent)
	count("hedges_denied_total", "Hedges that were put off, because too few calls have lately succeeded.", budget.Denied)
	return budget
}

func (p *patience) limit() time.Duration {
	return min(p.most, max(p.least, 3*time.Duration(p.usual.Load())))
}

func (p *patience) note(took time.Duration) { p.usual.Add((int64(took) - p.usual.Load()) / 8) }

// hedge makes up to n tries, each as soon as the one before has failed, or is late and the budget
// allows it. After a 429 or a 503 the next needs the budget too, and waits first.
// It returns nil when one reports that the work is done. Others may then still be running.
func (p *patience) hedge(
	ctx context.Context, n int, running *sync.WaitGroup, late func(i int), try func(i int) (done bool, err error),
) error {
	type result struct {
		done bool
		err  error
	}
	results := make(chan result, n)
	overdue := time.NewTimer(p.limit())
	defer overdue.Stop()
	var failures error
	for started, ended, due := 0, 0, true; ended < n; {
		if i := started; due && i < n {
			started++
			overdue.Reset(p.limit())
			running.Go(func() {
				stack.Grow()
				began := time.Now()
				done, err := try(i)
				if done {
					p.note(time.Since(began))
				}
				results <- result{done, err}
			})
		}
		select {
		case r := <-results:
			if r.done {
				p.budget.Earn()
				return nil
			}
			ended, failures, due = ended+1, errors.Join(failures, r.err), true
			if toldToSlowDown(r.err) {
				due = started < n && p.budget.Spend() && clock.Sleep(ctx, jittered(p.limit()))
			}
			if !due && ended == started {
				return failures
			}
		case <-overdue.C:
			late(started - 1)
			if due = started < n && p.budget.Spend(); !due && started < n {
				overdue.Reset(p.limit())
			}
		case <-ctx.Done():
			return errors.Join(failures, ctx.Err())
		}
	}
	return failures
}
