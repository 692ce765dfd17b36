package edge

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/semaphore"

	"kiteline.dev/kiteline/internal/feed"
)

const (
	// keepUnread covers a new viewer, who starts up to a segment before the hold-back.
	keepUnread = 5 * time.Second
	// fetchTimeout is for a cold read from a busy disk. Once a fetch has waited so
	// long with no other succeeding, the stores are lost, and a viewer should hear
	// that within lostTimeout and try another edge.
	fetchTimeout = 1500 * time.Millisecond
	lostTimeout  = 150 * time.Millisecond
	// slowFactor is how many times longer a fetch may wait while others succeed. The stores are then only
	// behind, and would do the work of an abandoned fetch all the same, and again for the next viewer.
	slowFactor = 3
	// maxColdReads bounds the store reads in flight for replays. A live part is fetched once for
	// all its viewers, but every request for an old one can be a miss.
	maxColdReads = 64
)

var errColdReads = errors.New("this edge is busy with other replays; try another")

// A cache holds saved bytes. However many ask for the same, it fetches once.
type cache struct {
	saved   *otter.Cache[feed.Ref, []byte]
	fetch   func(context.Context, feed.Ref) ([]byte, error)
	cold    *semaphore.Weighted
	fetched atomic.Int64
	lost    atomic.Bool
	probing atomic.Bool
}

func newCache(bytes uint64, fetch func(context.Context, feed.Ref) ([]byte, error)) *cache {
	return &cache{fetch: fetch, cold: semaphore.NewWeighted(maxColdReads), saved: otter.Must(&otter.Options[feed.Ref, []byte]{
		MaximumWeight:    bytes,
		Weigher:          func(ref feed.Ref, _ []byte) uint32 { return ref.Size },
		ExpiryCalculator: otter.ExpiryAccessing[feed.Ref, []byte](keepUnread),
	})}
}

// read returns what ref points at. The result is shared, and must not be changed.
func (c *cache) read(ctx context.Context, ref feed.Ref) ([]byte, error) {
	return c.saved.Get(ctx, ref, c)
}

// readCold is read for what is not live. A miss waits its turn, so that it cannot delay live parts.
func (c *cache) readCold(ctx context.Context, ref feed.Ref) ([]byte, error) {
	if data, ok := c.saved.GetIfPresent(ref); ok {
		return data, nil
	}
	wait, cancel := context.WithTimeout(ctx, blockLimit)
	defer cancel()
	if c.cold.Acquire(wait, 1) != nil {
		return nil, errColdReads
	}
	defer c.cold.Release(1)
	return c.read(ctx, ref)
}

// Load is otter's way to fill a miss. It goes on if the viewer who caused it
// leaves, since others may be waiting.
func (c *cache) Load(ctx context.Context, ref feed.Ref) ([]byte, error) {
	ctx = context.WithoutCancel(ctx)
	if !c.lost.Load() {
		return c.load(ctx, ref, fetchTimeout)
	}
	// Stores that are back, but slower than lostTimeout, must get a chance to show it.
	if c.probing.CompareAndSwap(false, true) {
		go func() {
			defer c.probing.Store(false)
			_, _ = c.load(ctx, ref, fetchTimeout)
		}()
	}
	return c.load(ctx, ref, lostTimeout)
}

func (c *cache) load(ctx context.Context, ref feed.Ref, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, slowFactor*timeout)
	defer cancel()

	before := c.fetched.Load()
	defer time.AfterFunc(timeout, func() {
		if c.fetched.Load() == before {
			cancel()
		}
	}).Stop()
	data, err := c.fetch(ctx, ref)
	if err != nil {
		c.lost.Store(ctx.Err() != nil && c.fetched.Load() == before)
		return nil, fmt.Errorf("this edge cannot read from the stores; try another: %w", err)
	}
	c.fetched.Add(1)
	c.lost.Store(false)
	return data, nil
}

// Reload completes otter's Loader. Saved bytes never change.
func (c *cache) Reload(_ context.Context, _ feed.Ref, old []byte) ([]byte, error) { return old, nil }
