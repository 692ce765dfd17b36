package edge

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/semaphore"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/stack"
)

const (
	// keepUnread is how long an edge keeps a part or a head that nobody asks for. It covers a new viewer,
	// who starts up to a segment before the hold-back.
	keepUnread = 5 * time.Second
	// fetchTimeout is for a cold read from a busy disk. Once a fetch has waited so
	// long with no other succeeding, the stores are lost, and a viewer should hear
	// that within lostTimeout and try another edge.
	fetchTimeout = 1500 * time.Millisecond
	lostTimeout  = 150 * time.Millisecond
	// A fetch goes on for longer than its viewers wait. Otherwise overloaded stores would
	// do all the work of one fetch after another, and each would be thrown away.
	flightTimeout = 3 * fetchTimeout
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
	owners  *owners

	mu      sync.Mutex
	flights map[feed.Ref]*flight
}

// A flight is a fetch that is under way. It has its outcome once done is closed.
type flight struct {
	began  time.Time
	before int64 // what cache.fetched was then
	done   chan struct{}
	data   []byte
	err    error
}

func newCache(bytes uint64, fetch func(context.Context, feed.Ref) ([]byte, error)) *cache {
	c := &cache{fetch: fetch, flights: map[feed.Ref]*flight{}, cold: semaphore.NewWeighted(maxColdReads)}
	c.saved = otter.Must(&otter.Options[feed.Ref, []byte]{
		MaximumWeight:    bytes,
		Weigher:          func(ref feed.Ref, _ []byte) uint32 { return ref.Size },
		ExpiryCalculator: otter.ExpiryAccessing[feed.Ref, []byte](keepUnread),
	})
	return c
}

// read returns what ref points at. The result is shared, and must not be changed.
func (c *cache) read(ctx context.Context, ref feed.Ref) ([]byte, error) {
	return c.readLive(ctx, "", ref)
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
	// The place is kept until the stores are done, or a client could hang up and take the next.
	return c.read(context.WithoutCancel(ctx), ref)
}

// readLive is read for a room that is being watched. It asks the room's owner before the stores.
func (c *cache) readLive(ctx context.Context, id room.ID, ref feed.Ref) ([]byte, error) {
	if data, ok := c.saved.GetIfPresent(ref); ok {
		return data, nil
	}
	f, patience := c.join(id, ref), lostTimeout
	if !c.lost.Load() {
		patience = max(patience, fetchTimeout-time.Since(f.began))
	}
	late := time.NewTimer(patience)
	defer late.Stop()
	for {
		select {
		case <-f.done:
			return f.data, f.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-late.C:
		}
		if c.fetched.Load() == f.before { // Otherwise the stores serve others, and are only behind.
			if time.Since(f.began) >= fetchTimeout {
				c.lost.Store(true)
			}
			return nil, storesFailed(context.DeadlineExceeded)
		}
	}
}

func storesFailed(err error) error {
	return fmt.Errorf("this edge cannot read from the stores; try another: %w", err)
}

// join returns the flight of a ref, which it begins if there is none.
func (c *cache) join(id room.ID, ref feed.Ref) *flight {
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.flights[ref]
	if f == nil {
		f = &flight{began: time.Now(), before: c.fetched.Load(), done: make(chan struct{})}
		c.flights[ref] = f
		go func() {
			stack.Grow()
			f.data, f.err = c.load(id, ref)
			c.mu.Lock()
			delete(c.flights, ref)
			c.mu.Unlock()
			close(f.done)
		}()
	}
	return f
}

func (c *cache) load(id room.ID, ref feed.Ref) ([]byte, error) {
	data, ok := c.saved.GetIfPresent(ref) // A flight may have ended since the caller looked.
	if ok {
		return data, nil
	}
	if data, ok = c.owners.read(id, ref); !ok {
		ctx, cancel := context.WithTimeout(context.Background(), flightTimeout)
		defer cancel()
		var err error
		if data, err = c.fetch(ctx, ref); err != nil {
			return nil, storesFailed(err)
		}
		c.fetched.Add(1)
	}
	c.lost.Store(false)
	c.saved.Set(ref, data)
	return data, nil
}
