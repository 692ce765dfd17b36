package ledger

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// A keyspace is the prefix under which a cell's keys are in etcd. Its methods
// translate between the ledger's terms and etcd's.
type keyspace string

func (k keyspace) key(key string) []byte {
	if key == "" {
		return nil // etcd tells a range from one key by nil, not by length.
	}
	return []byte(string(k) + key)
}

var relations = [...]pb.Compare_CompareResult{Equal: pb.Compare_EQUAL, Less: pb.Compare_LESS, Greater: pb.Compare_GREATER}

// Request returns t in etcd's terms, for a member that runs it on its own server.
func (t Txn) Request() *pb.TxnRequest { return keyspace("").encodeTxn(t) }

func (k keyspace) encodeTxn(t Txn) *pb.TxnRequest {
	return &pb.TxnRequest{Compare: each(t.If, k.encodeCompare), Success: each(t.Then, k.encodeOp), Failure: each(t.Else, k.encodeOp)}
}

func (k keyspace) encodeCompare(c Compare) *pb.Compare {
	out := &pb.Compare{Key: k.key(c.Key), Result: relations[c.Is]}
	if c.Value != nil {
		out.Target, out.TargetUnion = pb.Compare_VALUE, &pb.Compare_Value{Value: c.Value}
	} else {
		out.Target, out.TargetUnion = pb.Compare_MOD, &pb.Compare_ModRevision{ModRevision: c.Rev}
	}
	return out
}

func (k keyspace) encodeOp(op Op) *pb.RequestOp {
	var out pb.RequestOp
	key, end := k.key(op.Key), k.key(op.End)
	switch op.Kind {
	case OpGet:
		out.Request = &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key, RangeEnd: end, Limit: int64(op.Limit)}}
	case OpPut:
		out.Request = &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: op.Value}}
	case OpDelete:
		out.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key, RangeEnd: end}}
	case OpTxn:
		out.Request = &pb.RequestOp_RequestTxn{RequestTxn: k.encodeTxn(*op.Txn)}
	}
	return &out
}

func (k keyspace) decodeTxn(resp *pb.TxnResponse, rev int64) Result {
	return Result{Rev: rev, OK: resp.Succeeded, Ops: each(resp.Responses, func(op *pb.ResponseOp) Result {
		if nested := op.GetResponseTxn(); nested != nil {
			return k.decodeTxn(nested, rev)
		}
		got := op.GetResponseRange()
		return Result{Rev: rev, Entries: each(got.GetKvs(), k.decodeEntry), Omitted: int(got.GetCount()) - len(got.GetKvs())}
	})}
}

func (k keyspace) decodeEntry(kv *mvccpb.KeyValue) Entry {
	return Entry{Key: string(kv.Key[len(k):]), Value: kv.Value, Rev: kv.ModRevision}
}

func (k keyspace) decodeEvent(e *mvccpb.Event) Event {
	return Event{Entry: k.decodeEntry(e.Kv), Deleted: e.Type == mvccpb.Event_DELETE}
}

// each returns what f makes of each item, or nil if there are none.
func each[T, U any](items []T, f func(T) U) []U {
	if len(items) == 0 {
		return nil
	}
	out := make([]U, len(items))
	for i, item := range items {
		out[i] = f(item)
	}
	return out
}
