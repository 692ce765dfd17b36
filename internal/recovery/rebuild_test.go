package recovery

import (
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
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
