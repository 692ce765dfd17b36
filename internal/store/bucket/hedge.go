package bucket

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// patience says how long to wait for one try before starting the next. It follows
// the usual time of a call, so that when every store is slow, hedging does not
// double their load.
type patience struct {
	least, most time.Duration
	usual       atomic.Int64
	hedges      prometheus.Counter
}

// newPatience returns waits that fit with ease in the 1.4 s that a viewer's buffer
// hides. A write has two syncs in it, and is dear to repeat.
func newPatience(metrics prometheus.Registerer) (writes, reads *patience) {
	hedges := promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "kiteline_bucket_hedges_total", Help: "Calls that were sent again because the first try was late.",
	}, []string{"call"})
	return &patience{least: 150 * time.Millisecond, most: time.Second, hedges: hedges.WithLabelValues("write")},
		&patience{least: 50 * time.Millisecond, most: 400 * time.Millisecond, hedges: hedges.WithLabelValues("read")}
}

func (p *patience) limit() time.Duration {
	return min(p.most, max(p.least, 3*time.Duration(p.usual.Load())))
}

func (p *patience) note(took time.Duration) { p.usual.Add((int64(took) - p.usual.Load()) / 8) }

// hedge makes up to n tries, each as soon as the one before has failed or is late,
// and returns nil when one reports that the work is done. Others may then still
// be running.
func (p *patience) hedge(ctx context.Context, n int, running *sync.WaitGroup, late func(i int), try func(i int) (done bool, err error)) error {
	type result struct {
		done bool
		err  error
	}
	results := make(chan result, n)
	overdue := time.NewTimer(p.limit())
	defer overdue.Stop()
	var failures error
	for started, ended := 0, 0; ended < n; {
		if i := started; i < n {
			started++
			overdue.Reset(p.limit())
			running.Go(func() {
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
				return nil
			}
			ended, failures = ended+1, errors.Join(failures, r.err)
		case <-overdue.C:
			late(started - 1)
			p.hedges.Inc()
		case <-ctx.Done():
			return errors.Join(failures, ctx.Err())
		}
	}
	return failures
}
