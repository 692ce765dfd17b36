package ledger

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"kiteline.dev/kiteline/internal/clock"
)

// errHistoryLost says that a member can no longer tell what a watch has missed.
var errHistoryLost = errors.New("the ledger's history has been compacted")

// Watch implements [Watcher]. It also returns when the client is closed.
func (c *Client) Watch(ctx context.Context, prefix string, apply func(Update)) {
	w := watch{keys: c.keys, prefix: prefix, apply: apply}
	for ctx.Err() == nil && c.router.ctx.Err() == nil {
		if w.rev == 0 {
			w.snapshot(ctx, c)
		} else if via, err := c.router.await(ctx); err == nil {
			if errors.Is(w.follow(ctx, c, via), errHistoryLost) {
				w.rev = 0
			}
			clock.Sleep(ctx, breather)
		}
	}
}

// watch is the place that one call of Watch has reached.
type watch struct {
	keys   keyspace
	prefix string
	apply  func(Update)
	rev    int64 // It is 0 while a snapshot is needed.
}

func (w *watch) snapshot(ctx context.Context, kv KV) {
	res, err := kv.Do(ctx, Txn{Then: []Op{GetPrefix(w.prefix)}})
	if err != nil {
		return
	}
	w.rev = res.Rev
	w.apply(Update{Rev: w.rev, Snapshot: true, Events: each(res.Ops[0].Entries, func(e Entry) Event { return Event{Entry: e} })})
}

// follow applies changes for as long as the route and its stream last. It goes by
// the events alone: a response's header, and in older versions of etcd its notice
// of progress, may be ahead of events that are still to come.
func (w *watch) follow(ctx context.Context, c *Client, via *route) error {
	ctx, release := via.bind(ctx)
	defer release()
	stream, err := pb.NewWatchClient(via.endpoint.conn.Load()).Watch(ctx)
	if err != nil {
		return err
	}
	create := &pb.WatchCreateRequest{Key: w.keys.key(w.prefix), RangeEnd: w.keys.key(PrefixEnd(w.prefix)), StartRevision: w.rev + 1}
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
		if events := each(resp.Events, w.keys.decodeEvent); events != nil {
			w.rev = events[len(events)-1].Rev
			w.apply(Update{Rev: w.rev, Events: events})
		}
	}
}
