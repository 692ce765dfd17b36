package control

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/room"
)

const (
	// decodeLimit is for how long one image may hold the node's decoder. The largest take about 1 s.
	decodeLimit = 8 * time.Second
	// decodeShare is for how much of the time a node decodes one room's images, once it has done so for decodeLimit.
	decodeShare = 0.125
)

// A decoder lets one uploaded image be decoded at a time. That may take 300 MB, on a node that holds the ledger.
//
// An image waits first in its room's queue, and then in the node's, which has the time of two rooms.
// So whatever one room uploads, another's image waits for one of them at most.
type decoder struct {
	node  *decodeQueue
	mu    sync.Mutex
	rooms map[room.ID]*decodeQueue
}

func newDecoder() *decoder {
	return &decoder{node: newDecodeQueue(2), rooms: map[room.ID]*decodeQueue{}}
}

// acquire waits for the turn of an image of a room. The caller must release it with the time that it took.
func (d *decoder) acquire(ctx context.Context, id room.ID) (release func(took time.Duration), _ error) {
	own := d.join(id)
	if err := own.acquire(ctx); err != nil {
		own.images.Add(-1)
		return nil, err
	}
	leave := func(took time.Duration) { own.release(took); own.images.Add(-1) }
	if err := d.node.acquire(ctx); err != nil {
		leave(0)
		return nil, err
	}
	return func(took time.Duration) { d.node.release(took); leave(took) }, nil
}

// join counts one more image in a room's queue, and forgets the queues that are as good as new.
func (d *decoder) join(id room.ID) *decodeQueue {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.rooms, func(_ room.ID, q *decodeQueue) bool {
		return q.images.Load() == 0 && q.work.Tokens() >= float64(q.work.Burst())
	})
	if d.rooms[id] == nil {
		d.rooms[id] = newDecodeQueue(1)
	}
	d.rooms[id].images.Add(1)
	return d.rooms[id]
}

// A decodeQueue lets images pass one at a time, for a share of the time.
type decodeQueue struct {
	turn   *semaphore.Weighted
	work   *rate.Limiter // in milliseconds
	images atomic.Int32  // that are in a room's queue, or have its turn
}

func newDecodeQueue(shares int) *decodeQueue {
	work := rate.NewLimiter(rate.Limit(shares)*1000*decodeShare, shares*int(decodeLimit.Milliseconds()))
	return &decodeQueue{turn: semaphore.NewWeighted(1), work: work}
}

func (q *decodeQueue) acquire(ctx context.Context) error {
	if err := q.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	if err := q.work.Wait(ctx); err != nil {
		q.turn.Release(1)
		return fmt.Errorf("this node is busy with other images: %w", err)
	}
	return nil
}

func (q *decodeQueue) release(took time.Duration) {
	q.work.ReserveN(time.Now(), int(min(took, decodeLimit).Milliseconds()))
	q.turn.Release(1)
}
