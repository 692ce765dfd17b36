package member

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// carry commits two heads a second for each of so many rooms, as mixers do, until
// the benchmark ends. It returns the count of heads that were committed.
func (c *cell) carry(rooms int) *atomic.Int64 {
	const batch, headSize = 100, 600
	var committed atomic.Int64
	var mixers sync.WaitGroup
	c.Cleanup(mixers.Wait)
	for first := 0; first < rooms; first += batch {
		var txn ledger.Txn
		for i := range batch {
			key := fmt.Sprint(ledger.HeadsPrefix, first+i)
			txn.Then = append(txn.Then, ledger.Nest(ledger.Txn{
				If:   []ledger.Compare{{Key: key, Is: ledger.Greater, Rev: -1}, ledger.Absent("seats")},
				Then: []ledger.Op{ledger.Put(key, make([]byte, headSize))},
			}))
		}
		mixers.Go(func() {
			clock.Sleep(c.Context(), 500*time.Millisecond*time.Duration(first)/time.Duration(rooms))
			for tick := time.Tick(500 * time.Millisecond); c.Context().Err() == nil; <-tick {
				if _, err := c.client.Do(c.Context(), txn); err == nil {
					committed.Add(batch)
				}
			}
		})
	}
	return &committed
}

// timeWrites returns how long each write took, retries included, while do ran.
func (c *cell) timeWrites(do func()) (took []time.Duration) {
	ctx, stop := context.WithCancel(c.Context())
	go func() {
		defer stop()
		do()
	}()
	for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		start := time.Now()
		for acked := false; !acked; {
			acked = c.tryWrite()
		}
		took = append(took, time.Since(start))
	}
	return took
}

func report(b *testing.B, took []time.Duration, quantiles ...float64) {
	slices.Sort(took)
	b.ReportMetric(0, "ns/op")
	for _, q := range quantiles {
		b.ReportMetric(took[int(q/100*float64(len(took)-1))].Seconds()*1000, fmt.Sprintf("p%g-ms", q))
	}
}

// BenchmarkPause reports the longest wait for a commit around each fault, with
// 800 rooms. A frozen process stands for a silent death: its peers get no reset.
func BenchmarkPause(b *testing.B) {
	freeze := func(c *cell, i int) {
		c.signal(syscall.SIGSTOP, i)
		time.Sleep(1200 * time.Millisecond)
		c.signal(syscall.SIGCONT, i)
	}
	restart := func(c *cell, sig syscall.Signal, members ...int) {
		c.signal(sig, members...)
		c.reap(members...)
		c.start(members...)
		c.awaitVoting(members...)
	}
	for _, bc := range []struct {
		name  string
		fault func(c *cell, leader, follower int)
	}{
		{"leader-silent", func(c *cell, leader, _ int) { freeze(c, leader) }},
		{"follower-silent", func(c *cell, _, follower int) { freeze(c, follower) }},
		{"follower-restarted", func(c *cell, _, follower int) { restart(c, syscall.SIGKILL, follower) }},
		{"leader-drained", func(c *cell, leader, _ int) { restart(c, syscall.SIGTERM, leader) }},
		{"two-restarted", func(c *cell, leader, follower int) { restart(c, syscall.SIGKILL, leader, follower) }},
		{"all-restarted", func(c *cell, _, _ int) { restart(c, syscall.SIGKILL, 0, 1, 2) }},
	} {
		b.Run(bc.name, func(b *testing.B) {
			c := newCell(b)
			c.carry(800)
			var pauses []time.Duration
			for b.Loop() {
				c.awaitVoting(0, 1, 2)
				leader, follower, _ := c.roles()
				pauses = append(pauses, slices.Max(c.timeWrites(func() {
					time.Sleep(300 * time.Millisecond)
					bc.fault(c, leader, follower)
					time.Sleep(300 * time.Millisecond)
				})))
			}
			report(b, pauses, 0, 50, 90, 100)
		})
	}
}

// BenchmarkSteady reports the latency of a commit, the size of the database and
// the changes of leader under load. An iteration is one second.
func BenchmarkSteady(b *testing.B) {
	for _, rooms := range []int{800, 8000, 20000} {
		b.Run(fmt.Sprint(rooms, "-rooms"), func(b *testing.B) {
			c := newCell(b)
			committed := c.carry(rooms)
			var took []time.Duration
			var leaders []int
			for b.Loop() {
				took = append(took, c.timeWrites(func() { time.Sleep(time.Second) })...)
				leader, _, _ := c.roles()
				leaders = append(leaders, leader)
			}
			report(b, took, 50, 99, 100)
			b.ReportMetric(float64(committed.Load())/b.Elapsed().Seconds(), "heads/s")
			b.ReportMetric(float64(len(slices.Compact(leaders))-1), "elections")
			files, _ := filepath.Glob(filepath.Join(c.configs[0].Dir, "*", "member", "snap", "db"))
			db, err := os.Stat(files[0])
			c.must(err)
			b.ReportMetric(float64(db.Size())/1e6, "db-MB")
		})
	}
}
