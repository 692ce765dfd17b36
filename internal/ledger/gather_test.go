package ledger_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/room"
)

func TestGatheredWritesShareTransactionsAndEachGetsItsOwnResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keys = 150
		kv := memory.New()
		gathered, plans := ledger.NewGatherer(kv), make([]string, 2*keys)
		var tries sync.WaitGroup
		for try := range plans {
			tries.Go(func() {
				proposal := ledger.Plan{At: 1, Cells: []string{fmt.Sprint(try)}, Epoch: ledger.Alone}
				plan, _, err := ledger.RecordPlan(t.Context(), gathered, ledger.Directory{}, room.ID(fmt.Sprint(try%keys)), proposal)
				plans[try] = fmt.Sprint(plan.Cells, err)
			})
		}
		tries.Wait()
		for key, plan := range plans[:keys] {
			isOwn := plan == fmt.Sprintf("[%d] <nil>", key) || plan == fmt.Sprintf("[%d] <nil>", key+keys)
			if !isOwn || plan != plans[key+keys] {
				t.Errorf("the two tries of key %d get %s and %s", key, plan, plans[key+keys])
			}
		}
		if now, _ := kv.Do(t.Context(), ledger.Txn{}); now.Rev > keys/10 {
			t.Errorf("%d keys took %d revisions", keys, now.Rev)
		}
	})
}
