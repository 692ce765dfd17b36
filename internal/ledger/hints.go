package ledger

import (
	"context"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// A Hinter says when a key is worth reading again, which spares a reader who waits for a change its polls.
//
// A hint proves nothing. It may come for no change, and none comes while the ledger is out of reach.
type Hinter interface {
	// Hint has changed called once the key is being watched, and then after each write of the key, until stop is called.
	// One call may still be under way by then. changed must not block, and is never called from within Hint or stop.
	Hint(key string, changed func()) (stop func())
}

// hints are a client's watches of single keys. They share one stream, which is opened for the first of them.
type hints struct {
	start sync.Once
	wake  chan struct{}

	mu      sync.Mutex
	lastID  int64
	watches map[int64]keyWatch
	unsent  []*pb.WatchRequest // nil while there is no stream
}

type keyWatch struct {
	create  *pb.WatchRequest
	changed func()
}

// Hint implements [Hinter].
func (c *Client) Hint(key string, changed func()) (stop func()) {
	h := &c.hints
	h.start.Do(func() {
		h.wake, h.watches = make(chan struct{}, 1), map[int64]keyWatch{}
		go h.follow(c.router)
	})
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lastID++
	id := h.lastID
	create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: c.keys.key(key), WatchId: id}}
	h.watches[id] = keyWatch{&pb.WatchRequest{RequestUnion: create}, changed}
	h.send(h.watches[id].create)
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.watches, id)
		h.send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: id}}})
	}
}

// send queues a request, if there is a stream. The caller holds h.mu.
func (h *hints) send(request *pb.WatchRequest) {
	if h.unsent != nil {
		h.unsent = append(h.unsent, request)
		signal(h.wake)
	}
}

// follow keeps a stream open to the member that the client talks to, until the client is closed.
func (h *hints) follow(r *router) {
	for ; r.ctx.Err() == nil; clock.Sleep(r.ctx, ProbeInterval) {
		if via, err := r.await(r.ctx); err == nil {
			h.serve(r.ctx, via)
		}
	}
}

// serve creates every watch on a new stream, and sends further requests until that stream or its route ends.
func (h *hints) serve(ctx context.Context, via *route) {
	ctx, cancel := via.bind(ctx)
	defer cancel()
	stream, err := pb.NewWatchClient(via.endpoint.conn.Load()).Watch(ctx)
	if err != nil {
		return
	}
	go func() {
		defer cancel()
		h.receive(stream)
	}()
	h.mu.Lock()
	h.unsent = []*pb.WatchRequest{}
	for _, w := range h.watches {
		h.send(w.create)
	}
	h.mu.Unlock()
	for {
		select {
		case <-ctx.Done():
			h.takeUnsent(nil)
			return
		case <-h.wake:
			for _, request := range h.takeUnsent([]*pb.WatchRequest{}) {
				_ = stream.Send(request) // A send that fails ends the stream, which receive notices.
			}
		}
	}
}

func (h *hints) takeUnsent(replacement []*pb.WatchRequest) (requests []*pb.WatchRequest) {
	h.mu.Lock()
	defer h.mu.Unlock()
	requests, h.unsent = h.unsent, replacement
	return requests
}

func (h *hints) receive(stream pb.Watch_WatchClient) {
	for resp, err := stream.Recv(); err == nil; resp, err = stream.Recv() {
		h.mu.Lock()
		w, open := h.watches[resp.WatchId]
		h.mu.Unlock()
		if open && (resp.Created || len(resp.Events) > 0) {
			w.changed()
		}
	}
}
