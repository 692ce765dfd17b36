package ledger_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/room"
)

func TestTheRevisionsOfSeatsAreReadForAnyNumberOfRooms(t *testing.T) {
	kv, held := memory.New(), map[room.ID]int64{}
	write := func(op ledger.Op) int64 {
		res, err := kv.Do(t.Context(), ledger.Txn{Then: []ledger.Op{op}})
		if err != nil {
			t.Fatal(err)
		}
		return res.Rev
	}
	for i := range 3 * ledger.RoomsPerTxn {
		id := room.ID(fmt.Sprint(i))
		held[id] = write(ledger.Put(ledger.SeatsKey(id), []byte("{}")))
	}
	held["7"] = write(ledger.Put(ledger.SeatsKey("7"), []byte("{}")))
	write(ledger.Delete(ledger.SeatsKey("250")))
	revs := ledger.SeatsRevs(t.Context(), kv, slices.Collect(maps.Keys(held)))
	if delete(held, "250"); !maps.Equal(revs, held) {
		t.Errorf("the revisions are %v, and not %v", revs, held)
	}
}
