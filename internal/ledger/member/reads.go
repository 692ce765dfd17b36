package member

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"

	"kiteline.dev/kiteline/internal/shed"
)

const (
	// bulkRead is the number of keys from which a read takes its turn behind the commits.
	bulkRead = 16
	// readsPerRound bulk reads take about 5 ms of CPU. With fewer, edges learn of commits too late.
	readsPerRound = 4
)

// paceRead returns when request may run. Anything but a bulk read may at once.
//
// etcd confirms its leadership once for all the reads that are waiting, and then runs them together. On a member that is short of
// CPU, the edges' polls would hold up the commits and Raft's heartbeats for long enough to cause an election. So
// we wait for that confirmation here, and then start only a few reads in each round of the scheduler. The database
// already holds every write that was acknowledged before the request, so etcd is told not to confirm again.
func (e *etcd) paceRead(ctx context.Context, turns *shed.Queue, request any) error {
	t, ok := request.(*pb.TxnRequest)
	if !ok || len(t.Success) < bulkRead || !txn.IsTxnReadonly(t) || len(t.Failure) > 0 {
		return nil
	}
	if err := e.linearize(ctx); err != nil {
		return err
	}
	for _, op := range t.Success {
		op.GetRequestRange().Serializable = true
	}
	return turns.Wait(ctx, shed.Background)
}
