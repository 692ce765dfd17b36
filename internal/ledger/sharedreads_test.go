package ledger_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
)

// slowAnswers runs each transaction at once, and answers it later.
type slowAnswers struct {
	ledger.KV
	delay     time.Duration
	txns, ops atomic.Int64
}

func (s *slowAnswers) Do(ctx context.Context, t ledger.Txn) (ledger.Result, error) {
	s.txns.Add(1)
	s.ops.Add(int64(len(t.Then)))
	defer time.Sleep(s.delay)
	return s.KV.Do(ctx, t)
}

func TestSharedReadsSeeEveryEarlierWriteInFewTransactions(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			const callers = 300
			kv := &slowAnswers{KV: memory.New(), delay: delay}
			shared := ledger.NewSharedReads(kv)
			var reading sync.WaitGroup
			for i := range callers {
				key := fmt.Sprint("own/", i)
				if _, err := kv.KV.Do(t.Context(), ledger.Txn{Then: []ledger.Op{ledger.Put(key, []byte(key))}}); err != nil {
					t.Fatal(err)
				}
				reading.Go(func() {
					began := time.Now()
					res, err := shared.Do(t.Context(), ledger.Txn{Then: []ledger.Op{ledger.GetPrefix("common/"), ledger.Get(key)}})
					if err != nil || len(res.Ops[0].Entries) > 0 || string(res.Ops[1].Entry().Value) != key {
						t.Errorf("the read of %s gives %+v, %v", key, res, err)
					}
					if took := time.Since(began); i == 0 && took > delay || took > delay+ledger.BatchInterval {
						t.Errorf("read %d took %v of a ledger that takes %v", i, took, delay)
					}
				})
				synctest.Wait()
			}
			reading.Wait()
			if txns, ops := kv.txns.Load(), kv.ops.Load(); txns > 5 || ops != callers+txns {
				t.Errorf("%d callers made %d transactions of %d reads", callers, txns, ops)
			}
		})
	}
}
