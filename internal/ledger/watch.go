package ledger

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// progressInterval is how often a watch asks which revision it has reached.
// That lets a reader wait for any revision, and lets a quiet watch resume at
// another member from a point that has not been compacted away.
const progressInterval = 100 * time.Millisecond

// errHistoryLost says that a member can no longer tell what a watch has missed.
var errHistoryLost = errors.New("the ledger's history has been compacted")

// Watch implements [Watcher]. It also returns when the client is closed.
func (c *Client) Watch(ctx context.Context, prefix string, apply func(Update)) {
	w := watch{prefix: prefix, apply: apply}
	for ctx.Err() == nil && c.router.ctx.Err() == nil {
		if w.rev == 0 {
			w.snapshot(ctx, c)
		} else if via, err := c.router.await(ctx); err == nil {
			if errors.Is(w.follow(ctx, via), errHistoryLost) {
				w.rev = 0
			}
			sleep(ctx, breather)
		}
	}
}

// watch is the place that one call of Watch has reached.
type watch struct {
	prefix string
	apply  func(Update)
	rev    int64 // It is 0 while a snapshot is needed.
}

func (w *watch) snapshot(ctx context.Context, kv KV) {
	res, err := kv.Do(ctx, Txn{Then: []Op{GetPrefix(w.prefix)}})
	if err != nil {
		return
	}
	u := Update{Rev: res.Rev, Snapshot: true}
	for _, e := range res.Ops[0].Entries {
		u.Events = append(u.Events, Event{Entry: e})
	}
	w.advance(u)
}

func (w *watch) advance(u Update) {
	if u.Rev > w.rev {
		w.rev = u.Rev
		w.apply(u)
	}
}

// follow applies changes for as long as the route and its stream last.
func (w *watch) follow(ctx context.Context, via *route) error {
	ctx, release := via.bind(ctx)
	defer release()
	stream, err := pb.NewWatchClient(via.endpoint.conn.Load()).Watch(ctx)
	if err != nil {
		return err
	}
	create := &pb.WatchCreateRequest{Key: []byte(w.prefix), RangeEnd: []byte(PrefixEnd(w.prefix)), StartRevision: w.rev + 1}
	if err := stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}); err != nil {
		return err
	}
	go askProgress(ctx, stream)
	for {
		resp, err := stream.Recv()
		switch {
		case err != nil:
			return err
		case resp.Canceled:
			return errHistoryLost
		case !resp.Created:
			w.advance(decodeUpdate(resp))
		}
	}
}

func askProgress(ctx context.Context, stream pb.Watch_WatchClient) {
	ask := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}
	for ctx.Err() == nil && stream.Send(ask) == nil {
		sleep(ctx, progressInterval)
	}
}

func decodeUpdate(resp *pb.WatchResponse) Update {
	u := Update{Rev: resp.GetHeader().GetRevision()}
	for _, e := range resp.Events {
		u.Events = append(u.Events, Event{Entry: decodeEntry(e.Kv), Deleted: e.Type == mvccpb.Event_DELETE})
		// The header may be ahead of the events, when more are still to come.
		u.Rev = e.Kv.ModRevision
	}
	return u
}
