package bucket

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
)

// The rooms of a pack are announced together, so an edge then reads tens of heads from that pack, and then as many parts.
// Each exchange with a store costs both ends a wake-up and several system calls, whatever its size. So the reads of one pack
// that come while an exchange is under way share the next. Reads of different packs never wait for each other.
const (
	// A batch has at most batchReads, which is as many rooms as a pack has, and takes no more once it has batchBytes.
	batchReads = ledger.HeadsPerTxn
	batchBytes = 1 << 20
	// waitsPerHedge says for what share of a hedge's least patience a batch may wait for the one before it.
	waitsPerHedge = 10
)

// A PendingRead is a read that has begun. It has its outcome once done is closed.
type PendingRead struct {
	ctx   context.Context
	ref   feed.Ref
	ended atomic.Bool
	done  chan struct{}
	data  []byte
	err   error
}

func newPendingRead(ctx context.Context, ref feed.Ref) *PendingRead {
	return &PendingRead{ctx: ctx, ref: ref, done: make(chan struct{})}
}

// Await returns what [Bucket.Read] would. Any number of goroutines may call it, and must then not change the bytes.
func (r *PendingRead) Await() ([]byte, error) {
	select {
	case <-r.done:
		return r.data, r.err
	case <-r.ctx.Done():
		return nil, r.ctx.Err()
	}
}

// end gives the read an outcome, unless it has one.
func (r *PendingRead) end(data []byte, err error) {
	if !r.ended.Swap(true) {
		r.data, r.err = data, err
		close(r.done)
	}
}

func (r *PendingRead) over() bool { return r.ended.Load() || r.ctx.Err() != nil }

// readQueues has the reads that wait for each pack. A pack has an entry for as long as a goroutine serves its queue.
type readQueues struct {
	mu    sync.Mutex
	packs map[feed.PackID][]*PendingRead
}

// add queues a read, and reports whether the caller must have its queue served.
func (q *readQueues) add(r *PendingRead) (first bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.packs == nil {
		q.packs = map[feed.PackID][]*PendingRead{}
	}
	waiting, served := q.packs[r.ref.Pack]
	q.packs[r.ref.Pack] = append(waiting, r)
	return !served
}

// take returns a pack's next batch. If that is empty, the caller no longer serves the queue.
func (q *readQueues) take(id feed.PackID) []*PendingRead {
	q.mu.Lock()
	defer q.mu.Unlock()
	waiting, count := q.packs[id], 0
	for size := 0; count < min(len(waiting), batchReads) && size < batchBytes; count++ {
		size += int(waiting[count].ref.Size)
	}
	if q.packs[id] = waiting[count:]; count == 0 {
		delete(q.packs, id)
	}
	return waiting[:count]
}

// Read implements [Bucket].
func (d *Disks) Read(ctx context.Context, ref feed.Ref) ([]byte, error) {
	data, err := d.Begin(ctx, ref).Await()
	if err != nil {
		return nil, fmt.Errorf("no store can give %d bytes of pack %s now: %w", ref.Size, ref.Pack, err)
	}
	return data, nil
}

// Begin implements [Client].
func (d *Disks) Begin(ctx context.Context, ref feed.Ref) *PendingRead {
	r := newPendingRead(ctx, ref)
	if d.queued.add(r) {
		go d.serveReads(ref.Pack)
	}
	return r
}

// serveReads reads a pack's batches until its queue is empty. If one is slow, another goroutine takes over the queue.
func (d *Disks) serveReads(id feed.PackID) {
	for batch := d.queued.take(id); len(batch) > 0; batch = d.queued.take(id) {
		relief := time.AfterFunc(d.reads.least/waitsPerHedge, func() { d.serveReads(id) })
		err := d.readBatch(id, batch)
		for _, r := range batch {
			r.end(nil, errors.Join(err, r.ctx.Err()))
		}
		if !relief.Stop() {
			return
		}
	}
}

// readBatch ends each read as soon as a store gives its bytes. It asks each further store only for those that are left.
func (d *Disks) readBatch(id feed.PackID, batch []*PendingRead) error {
	stores, _ := d.lineUp(id)
	line := d.peersOf(stores)
	if len(line) == 0 {
		return errNoStores
	}
	left := func() []*PendingRead { return slices.DeleteFunc(slices.Clone(batch), (*PendingRead).over) }
	return d.reads.hedge(context.Background(), len(line), new(sync.WaitGroup), func(i int) { line[i].doubt() }, func(i int) (bool, error) {
		var refusal error
		err := line[i].read(left, func(r *PendingRead, data []byte, err error) {
			switch {
			case err != nil:
				refusal = err
			case !r.ref.Proves(data):
				refusal = fmt.Errorf("%s sent the wrong bytes", line[i].name)
			default:
				r.end(data, nil)
			}
		})
		return err == nil && len(left()) == 0, errors.Join(err, refusal)
	})
}
