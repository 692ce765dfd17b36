package member

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"google.golang.org/grpc"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/shed"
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
	if ledger.ReadsFiles(t.Success[0].GetRequestRange().Key) {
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

// readsInLists returns the reads of a transaction that has nothing but lists of them, or nil.
func readsInLists(t *pb.TxnRequest) (reads []*pb.RequestOp) {
	for _, op := range t.GetSuccess() {
		list := op.GetRequestTxn()
		if list == nil || len(list.Compare)+len(list.Failure)+len(t.Failure) > 0 || !txn.IsTxnReadonly(list) {
			return nil
		}
		reads = append(reads, list.Success...)
	}
	return reads
}

// readLists answers such a transaction as one plain read. A client nests reads because a list may have
// only [ledger.MaxOps], and etcd would send them through its log, for every member to sync and apply.
func (e *etcd) readLists(ctx context.Context, t *pb.TxnRequest, reads []*pb.RequestOp) (*pb.TxnResponse, error) {
	answer, err := e.Txn(ctx, &pb.TxnRequest{Compare: t.Compare, Success: reads})
	if err != nil || !answer.Succeeded {
		return answer, err
	}
	rest := answer.Responses
	answer.Responses = nil
	for _, op := range t.Success {
		n := len(op.GetRequestTxn().Success)
		list := &pb.TxnResponse{Succeeded: true, Responses: rest[:n]}
		answer.Responses, rest = append(answer.Responses, &pb.ResponseOp{Response: &pb.ResponseOp_ResponseTxn{ResponseTxn: list}}), rest[n:]
	}
	return answer, nil
}

// answer is handle, in a member's own order of work.
func (e *etcd) answer(ctx context.Context, turns *shed.Queue, request any, handle grpc.UnaryHandler) (any, error) {
	t, _ := request.(*pb.TxnRequest)
	if reads := readsInLists(t); reads != nil {
		return e.readLists(ctx, t, reads)
	}
	if err := e.paceRead(ctx, turns, request); err != nil {
		return nil, err
	}
	return handle(ctx, request)
}
