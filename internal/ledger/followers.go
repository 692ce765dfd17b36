package ledger

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// While the leader answers a client, all that a follower can add is that another has been elected. So instead of
// being probed ten times a second, a follower holds a request until then. The request is the StatusResponse that it last gave.
const (
	leaderService = "kiteline.Leader"
	leaderMethod  = "AwaitChange"
)

// ServeLeaderChanges answers those requests on a member's server. current returns
// the member's term and leader, and a channel that is closed at the next election.
func ServeLeaderChanges(server *grpc.Server, current func() (term, leader uint64, changed <-chan struct{})) {
	//nolint:revive // The order of the parameters is gRPC's.
	handle := func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		var known pb.StatusResponse
		if err := decode(&known); err != nil {
			return nil, err
		}
		if term, leader, changed := current(); term == known.RaftTerm && leader == known.Leader {
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
		return &pb.StatusRequest{}, nil
	}
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: leaderService, Methods: []grpc.MethodDesc{{MethodName: leaderMethod, Handler: handle}},
	}, nil)
}

// pause waits until the member's next probe is due, which is after least, or when it is woken.
// A member that follows the client's leader is left alone for longer, unless it has news.
func (e *endpoint) pause(least time.Duration, v view, follows bool) {
	due := time.After(least)
	if follows && !e.foreign {
		ctx, cancel := context.WithTimeout(e.ctx, RedialAfter) // A probe follows, which finds a connection that has been lost.
		defer cancel()
		answer := make(chan error, 1)
		go func() {
			known := &pb.StatusResponse{RaftTerm: v.term, Leader: v.leader}
			answer <- e.conn.Load().Invoke(ctx, "/"+leaderService+"/"+leaderMethod, known, &pb.StatusRequest{})
		}()
		select {
		case err := <-answer:
			e.foreign = status.Code(err) == codes.Unimplemented
		case <-e.wake:
			return
		}
	}
	select {
	case <-due:
	case <-e.wake:
	case <-e.ctx.Done():
	}
}
