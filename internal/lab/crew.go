package lab

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"kiteline.dev/kiteline/internal/lab/check"
	"kiteline.dev/kiteline/internal/lab/load"
	"kiteline.dev/kiteline/internal/lab/proc"
	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/sys/machine"
)

// A crew is the workers of one machine, as their parent sees them.
type crew struct {
	ctx     context.Context // ends early if a worker fails
	fail    context.CancelCauseFunc
	clock   record.Clock
	workers []*hand
	shards  []*line // to those that share its audiences
	tallies check.Tallies
}

// A hand is one worker.
type hand struct {
	*child
	progress          atomic.Pointer[load.Progress]
	stopped, finished chan struct{}
}

const (
	// maxFiles keeps a worker small even where it could open more, since one heap's collection stalls all its clients.
	maxFiles = 20_000
	// headStart is how long workers have to get ready before the ramp begins.
	headStart = 500 * time.Millisecond
	// plentyOfMemory, in bytes, is about four times what a full worker takes when it collects seldom.
	plentyOfMemory = 16 << 30
)

// collections returns the workers' GOGC. Each collection makes a worker's speakers late for up to 100 ms. At GOGC=200 a
// full worker has one about every 13 s, which is nearly the 1% of lateness that makes a run invalid.
func collections(workers int, memory int64) string {
	if workers > 1 && memory >= int64(workers)*plentyOfMemory {
		return "GOGC=400"
	}
	return "GOGC=200"
}

// crewSize returns how many workers a job needs.
func crewSize(job load.Job) int {
	files := syscall.Rlimit{Cur: maxFiles}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // which Go has raised as far as it may
	return job.Workers(int(min(files.Cur, maxFiles)))
}

// hire starts as many workers as a job needs. If the assignment has no Zero, the ramp begins at once.
func hire(ctx context.Context, a assignment, shards []*line) (*crew, error) {
	count := crewSize(a.Job)
	c := &crew{shards: shards, tallies: check.NewTallies(a.Scenario, len(a.Cells))}
	c.ctx, c.fail = context.WithCancelCause(ctx)

	// Each worker may use twice its share of the cores. With all of them, idle threads would mostly look for work.
	threads := fmt.Sprint("GOMAXPROCS=", min(runtime.NumCPU(), max(2, 2*runtime.NumCPU()/count)))
	// The clients stand for machines of their own, which no burst of the servers would delay. So on a shared
	// core the workers take the same priority as a relay takes.
	for range count {
		worker, err := startChild(workerPart, nil, proc.FavourThread, threads, collections(count, machine.Memory()))
		if err != nil {
			c.dismiss()
			return nil, err
		}
		c.workers = append(c.workers, &hand{child: worker, stopped: make(chan struct{}), finished: make(chan struct{})})
	}
	if a.Zero.IsZero() {
		a.Zero = time.Now().Add(headStart + a.Scenario.Ramp)
	}
	c.clock = record.Clock{Zero: a.Zero, Duration: a.Scenario.Duration}
	for i, h := range c.workers {
		a.Worker = load.Share{Index: i, Of: count}
		_ = h.send(a) // listen notices a worker that is gone
	}
	for _, h := range c.workers {
		go func() {
			if err := c.listen(h); err != nil {
				c.fail(fmt.Errorf("a worker of the lab failed: %w", err))
			}
		}()
	}
	for _, shard := range shards {
		go c.overhear(shard)
	}
	return c, nil
}

// overhear passes on another shard's news. Without it, a part of the audience would be missing.
func (c *crew) overhear(shard *line) {
	for {
		var o order
		if err := shard.receive(&o); err != nil {
			if c.clock.Now() < c.clock.Duration {
				c.fail(fmt.Errorf("lost touch with another shard: %w", err))
			}
			return
		}
		c.spread(o.News, shard)
	}
}

// spread tells news to every worker and shard but the one that it came from.
func (c *crew) spread(news *load.News, from *line) {
	c.order(order{News: news}, from)
	for _, shard := range c.shards {
		if shard != from {
			_ = shard.send(order{News: news}) // overhear notices a shard that is gone
		}
	}
}

// listen deals with all that a worker says, up to its tally.
func (c *crew) listen(h *hand) error {
	for {
		var w word
		switch err := h.receive(&w); {
		case err != nil:
			return errors.Join(err, h.Wait())
		case w.Progress != nil:
			h.progress.Store(w.Progress)
		case w.News != nil:
			c.spread(w.News, h.line)
		case w.Stopped:
			close(h.stopped)
		default:
			if err := c.tallies.Merge(bytes.NewReader(w.Tally)); err != nil {
				return err
			}
			close(h.finished)
			return nil
		}
	}
}

// order tells every worker but one.
func (c *crew) order(o order, but *line) {
	for _, h := range c.workers {
		if h.line != but {
			_ = h.send(o) // listen notices a worker that is gone
		}
	}
}

// announceOutages tells every viewer when each cell is in an outage. Only then may a viewer of its rooms jump.
func (c *crew) announceOutages(outages []record.Spans) { c.order(order{Outages: outages}, nil) }

func (c *crew) await(event func(*hand) <-chan struct{}) error {
	for _, h := range c.workers {
		select {
		case <-event(h):
		case <-c.ctx.Done():
			return context.Cause(c.ctx)
		}
	}
	return nil
}

// awaitLoad returns once every room has ended and every client has stopped.
func (c *crew) awaitLoad() error { return c.await(func(h *hand) <-chan struct{} { return h.stopped }) }

// readBack has every feed read back, and returns the tallies of the whole crew.
func (c *crew) readBack(limit time.Duration) (check.Tallies, error) {
	c.order(order{ReadBack: limit}, nil)
	return c.tallies, c.await(func(h *hand) <-chan struct{} { return h.finished })
}

func (c *crew) progress() (sum load.Progress) {
	for _, h := range c.workers {
		if p := h.progress.Load(); p != nil {
			sum = sum.Add(*p)
		}
	}
	return sum
}

// usage returns what the lab has cost: the workers, and this process.
func (c *crew) usage() proc.Usage {
	usage := proc.OwnUsage()
	for _, h := range c.workers {
		usage = usage.Add(h.Usage())
	}
	return usage
}

func (c *crew) dismiss() {
	c.fail(nil)
	var leaving sync.WaitGroup
	for _, h := range c.workers {
		leaving.Go(h.dismiss)
	}
	leaving.Wait()
}
