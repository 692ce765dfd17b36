package ledger

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// errHistoryLost says that a member can no longer tell what a watch has missed.
var errHistoryLost = errors.New("the ledger's history has been compacted")

// Watch implements [Watcher]. It also returns when the client is closed.
//
// When the route changes, the old stream is kept until the new one has caught up. On a slow
// ledger that takes a second, and a relay must hear of a kick sooner.
func (c *Client) Watch(ctx context.Context, prefix string, apply func(Update)) {
	w := watch{keys: c.keys, prefix: prefix, apply: apply}
	stopOld := func() {}
	defer func() { stopOld() }()
	for ctx.Err() == nil && c.router.ctx.Err() == nil {
		if w.rev.Load() == 0 {
			w.snapshot(ctx, c)
			continue
		}
		via, err := c.router.await(ctx)
		if err != nil {
			continue
		}
		s := w.start(ctx, c, via)
		select {
		case <-s.current:
			stopOld()
			stopOld = s.stop
			select {
			case <-via.ctx.Done():
			case <-s.ended:
			}
		case <-via.ctx.Done():
			stopOld()
			stopOld = s.stop
		case <-s.ended:
		}
		if s.lostHistory.Load() {
			stopOld()
			w.rev.Store(0)
		}
		clock.Sleep(ctx, fastProbeInterval)
	}
}

// watch is the place that one call of Watch has reached.
type watch struct {
	keys   keyspace
	prefix string
	apply  func(Update)
	mu     sync.Mutex   // It is held while a stream's events are applied.
	rev    atomic.Int64 // It is 0 while a snapshot is needed.
}

// A stream is a watch's subscription at one member.
type stream struct {
	current     chan struct{} // It is closed once the stream has delivered all that the watch has seen.
	ended       chan struct{}
	stop        func() // It returns when the stream has ended.
	lostHistory atomic.Bool
}

func (w *watch) start(ctx context.Context, c *Client, via *route) *stream {
	ctx, cancel := context.WithCancel(ctx)
	s := &stream{current: make(chan struct{}), ended: make(chan struct{})}
	s.stop = func() { cancel(); <-s.ended }
	go func() {
		defer close(s.ended)
		defer cancel()
		s.lostHistory.Store(errors.Is(w.follow(ctx, c, via, sync.OnceFunc(func() { close(s.current) })), errHistoryLost))
	}()
	return s
}

// advance applies those of a stream's events that are new, and reports whether the stream has seen all that the watch has.
func (w *watch) advance(events []Event) (current bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	seen, last := w.rev.Load(), events[len(events)-1].Rev
	if last > seen {
		w.rev.Store(last)
		w.apply(Update{Rev: last, Events: slices.DeleteFunc(events, func(e Event) bool { return e.Rev <= seen })})
	}
	return last >= seen
}

func (w *watch) snapshot(ctx context.Context, kv KV) {
	res, err := kv.Do(ctx, Txn{Then: []Op{GetPrefix(w.prefix)}})
	if err != nil {
		return
	}
	w.rev.Store(res.Rev)
	w.apply(Update{Rev: res.Rev, Snapshot: true, Events: each(res.Ops[0].Entries, func(e Entry) Event { return Event{Entry: e} })})
}

// follow applies changes for as long as ctx and its stream last, and calls current whenever it has caught up.
// It goes by the events alone: a response's header, and in older versions of etcd its notice
// of progress, may be ahead of events that are still to come.
func (w *watch) follow(ctx context.Context, c *Client, via *route, current func()) error {
	stream, err := pb.NewWatchClient(via.endpoint.conn.Load()).Watch(ctx)
	if err != nil {
		return err
	}
	create := &pb.WatchCreateRequest{Key: w.keys.key(w.prefix), RangeEnd: w.keys.key(PrefixEnd(w.prefix)), StartRevision: w.rev.Load() + 1}
	if err := stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}); err != nil {
		return err
	}
	// A stream cannot be fenced, but it ends with the server that it was opened to.
	// So one fenced read, made after the stream was opened, vouches for all its events.
	if _, err := c.attempt(ctx, via, Txn{Then: []Op{Get(IdentityKey)}}); err != nil {
		return err
	}
	for {
		resp, err := stream.Recv()
		if err != nil {
			return err
		}
		if resp.Canceled {
			return errHistoryLost
		}
		if events := each(resp.Events, w.keys.decodeEvent); events != nil && w.advance(events) {
			current()
		}
	}
}
