package ledger

import (
	"context"
	"log/slog"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// A member serves shares beside etcd's own API, in etcd's messages. The node names itself in the stream's
// metadata, and sends its [Holdings] as a RangeResponse without values. Each [Update] is a WatchResponse.
const (
	shareService = "kiteline.Ledger"
	shareMethod  = "WatchShare"
	shareNode    = "node-bin"
)

var shareStream = grpc.StreamDesc{StreamName: shareMethod, ServerStreams: true, ClientStreams: true}

// Serve offers the dispatcher's shares to the clients of a member's server.
func (d *Dispatcher) Serve(server *grpc.Server) {
	desc := shareStream
	desc.Handler = func(_ any, stream grpc.ServerStream) error { return d.serve(stream) }
	server.RegisterService(&grpc.ServiceDesc{ServiceName: shareService, Streams: []grpc.StreamDesc{desc}}, nil)
}

func (d *Dispatcher) serve(stream grpc.ServerStream) error {
	names := metadata.ValueFromIncomingContext(stream.Context(), shareNode)
	if len(names) != 1 {
		return status.Error(codes.InvalidArgument, "a share must name one node")
	}
	var request pb.RangeResponse
	if err := stream.RecvMsg(&request); err != nil {
		return err
	}
	held := Holdings{Rev: request.GetHeader().GetRevision(), Keys: make(map[string]int64, len(request.Kvs))}
	for _, kv := range request.Kvs {
		held.Keys[string(kv.Key)] = kv.ModRevision
	}
	share := d.Open(names[0], held)
	defer share.Close()
	for {
		select {
		case <-stream.Context().Done():
			return stream.Context().Err()
		case <-share.C:
		}
		if u, ok := share.Take(); ok {
			err := stream.SendMsg(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: u.Rev}, Events: each(u.Events, encodeEvent)})
			if err != nil {
				return err
			}
		}
	}
}

func encodeEvent(e Event) *mvccpb.Event {
	out := &mvccpb.Event{Kv: &mvccpb.KeyValue{Key: []byte(e.Key), Value: e.Value, ModRevision: e.Rev}}
	if e.Deleted {
		out.Type = mvccpb.Event_DELETE
	}
	return out
}

// WatchShare is Watch for one node's share of the state; see [Dispatcher]. A room that leaves the share
// appears as deleted. An etcd that is not ours has no dispatcher, and then the node is sent the whole state.
func (c *Client) WatchShare(ctx context.Context, node string, apply func(Update)) {
	if c.keys == "" {
		err := c.followShare(ctx, node, apply)
		if err == nil {
			return
		}
		slog.Info("following every room, because the ledger cannot send this node's rooms alone", "err", err)
	}
	c.Watch(ctx, StatePrefix, apply)
}

// followShare returns nil when ctx or the client is done, and an error if a member will not serve the share.
// When the route changes, the old stream is kept until the new member has been verified.
func (c *Client) followShare(ctx context.Context, node string, apply func(Update)) error {
	var held Holdings // It belongs to the stream that is running, and to this loop between two streams.
	stopOld := func() {}
	defer func() { stopOld() }()
	for ; ctx.Err() == nil && c.router.ctx.Err() == nil; clock.Sleep(ctx, fastProbeInterval) {
		via, err := c.router.await(ctx)
		if err != nil {
			continue
		}
		streaming, cancel := context.WithCancel(metadata.AppendToOutgoingContext(ctx, shareNode, node))
		stream, err := c.openShare(streaming, cancel, via)
		if err != nil {
			cancel()
			continue
		}
		stopOld()
		ended := make(chan struct{})
		stopOld = func() { cancel(); <-ended }
		go func() {
			defer close(ended)
			err = receiveShare(stream, &held, apply)
		}()
		select {
		case <-via.ctx.Done():
		case <-ended:
			if code := status.Code(err); code == codes.Unimplemented || code == codes.ResourceExhausted {
				return err
			}
		}
	}
	return nil
}

// openShare opens a stream, and verifies it with a fenced read as [watch.follow] does.
// It calls cancel, which must end ctx, if the route is given up meanwhile.
func (c *Client) openShare(ctx context.Context, cancel func(), via *route) (grpc.ClientStream, error) {
	defer context.AfterFunc(via.ctx, cancel)()
	stream, err := via.endpoint.conn.Load().NewStream(ctx, &shareStream, "/"+shareService+"/"+shareMethod)
	if err == nil {
		_, err = c.attempt(ctx, via, Txn{Then: []Op{Get(IdentityKey)}})
	}
	return stream, err
}

// receiveShare says what the node holds, and applies updates until the stream ends.
func receiveShare(stream grpc.ClientStream, held *Holdings, apply func(Update)) error {
	request := &pb.RangeResponse{Header: &pb.ResponseHeader{Revision: held.Rev}}
	for key, rev := range held.Keys {
		request.Kvs = append(request.Kvs, &mvccpb.KeyValue{Key: []byte(key), ModRevision: rev})
	}
	_ = stream.SendMsg(request) // A send that fails ends the stream, and RecvMsg says why.
	for {
		var resp pb.WatchResponse
		if err := stream.RecvMsg(&resp); err != nil {
			return err
		}
		u := Update{Rev: resp.GetHeader().GetRevision(), Events: each(resp.Events, keyspace("").decodeEvent)}
		held.apply(u)
		apply(u)
	}
}
