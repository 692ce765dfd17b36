package recovery

import (
	"context"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/pack"
)

func TestAStoreThatARecoveryHasReadKeepsItsNameOnANewMachine(t *testing.T) {
	c := newCell(t)
	must(ledger.Register(t.Context(), c.kv, ledger.Node{Name: "s", Role: ledger.Store, Zone: "a", Addr: "lost:7000", Disk: "lost"}))
	r := c.recovery()
	r.sources, r.superblocks, r.halt = []source{storeSource{addr: "new:7000"}}, []ledger.Superblock{{Name: "s"}}, ledger.NewHalt(c.kv)
	check(r.halt.Begin(t.Context(), r.remains))
	check(r.listStores(t.Context()))
	if s := must(ledger.Nodes(t.Context(), c.kv, ledger.Store))[0]; s.Addr != "new:7000" || s.Disk != "" || s.Zone != "a" {
		t.Errorf("the store has the record %+v", s)
	}
}

// A writeCounter is a source that answers each write with err.
type writeCounter struct {
	source
	writes int
	err    error
}

func (w *writeCounter) Write(context.Context, pack.Pack) error {
	w.writes++
	return w.err
}

func TestARecoveryWaitsForAHungStoreAgainOnlyIfItNeedsIt(t *testing.T) {
	hung, second := &writeCounter{err: context.DeadlineExceeded}, new(writeCounter)
	r := recovery{sources: []source{hung, second, new(writeCounter)}}
	for range 3 {
		check(r.save(t.Context(), pack.Pack{}))
	}
	if hung.writes != 1 || second.writes != 3 {
		t.Errorf("of three packs, the hung store was sent %d and another %d", hung.writes, second.writes)
	}
	if second.err = hung.err; r.save(t.Context(), pack.Pack{}) == nil {
		t.Error("one copy passed for saved")
	}
	hung.err = nil
	check(r.save(t.Context(), pack.Pack{}))
}
