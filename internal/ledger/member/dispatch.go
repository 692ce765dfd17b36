package member

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// dispatch feeds d from this etcd's own database until it stops. Followers do so too, so that
// a new leader can serve the nodes at once, and knows which of them have lately lost an assignment.
func (e *etcd) dispatch(d *ledger.Dispatcher) {
	started := time.Now()
	apply := func(u ledger.Update) { d.Apply(clock.Time(time.Since(started)), u) }
	for {
		e.followState(apply)
		select {
		case <-e.StoppingNotify():
			return
		case <-time.After(tick):
		}
	}
}

// followState applies a snapshot and then its changes, until etcd stops or the history has been compacted.
func (e *etcd) followState(apply func(ledger.Update)) {
	from, to := []byte(ledger.StatePrefix), []byte(ledger.PrefixEnd(ledger.StatePrefix))
	found, err := e.KV().Range(context.Background(), from, to, mvcc.RangeOptions{})
	if err != nil {
		return
	}
	snapshot := ledger.Update{Rev: found.Rev, Snapshot: true}
	for _, kv := range found.KVs {
		snapshot.Events = append(snapshot.Events, ledger.Event{Entry: entryOf(kv)})
	}
	apply(snapshot)

	stream := e.Watchable().NewWatchStream()
	defer stream.Close()
	if _, err := stream.Watch(context.Background(), 0, from, to, found.Rev+1); err != nil {
		return
	}
	for {
		select {
		case <-e.StoppingNotify():
			return
		case resp := <-stream.Chan():
			mvcc.ReportEventReceived(len(resp.Events))
			if resp.CompactRevision != 0 {
				return
			}
			var u ledger.Update
			for _, event := range resp.Events {
				u.Rev = event.Kv.ModRevision
				u.Events = append(u.Events, ledger.Event{Entry: entryOf(event.Kv), Deleted: event.Type == mvccpb.Event_DELETE})
			}
			apply(u)
		}
	}
}

func entryOf(kv *mvccpb.KeyValue) ledger.Entry {
	return ledger.Entry{Key: string(kv.Key), Value: kv.Value, Rev: kv.ModRevision}
}
