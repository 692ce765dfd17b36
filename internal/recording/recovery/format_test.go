package recovery

import (
	"errors"
	"testing"

	"kiteline.dev/kiteline/internal/format"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
)

func TestARecoveryDoesNotEndARollingUpgrade(t *testing.T) {
	for had, want := range map[int]int{format.Rolling - 1: format.Version, format.Rolling: format.Rolling, format.Version: format.Version} {
		c := newCell(t)
		c.superblock.Format = had
		c.publish("show", "ab.")
		c.replaceLedger(memory.New())
		c.do(ledger.PutIdentity(ledger.NewIdentity())) // Upgraded control nodes have started on empty folders.
		check(c.recovery().run(t.Context()))
		if got := must(ledger.ReadIdentity(t.Context(), c.kv)).Format; got != want {
			t.Errorf("a cell of format %d comes back with %d, want %d", had, got, want)
		}
	}
}

func TestAfterARecoveryAnUpgradeWaitsForNodesThatTheLostLedgerListed(t *testing.T) {
	c := newCell(t)
	c.superblock.Format = format.Rolling
	c.publish("show", "ab.")
	c.replaceLedger(memory.New())
	check(c.recovery().run(t.Context()))
	c.do(ledger.DeleteRange(ledger.NodesPrefix, ledger.PrefixEnd(ledger.NodesPrefix))) // No listed node holds it up.
	if _, err := ledger.FinishUpgrade(t.Context(), c.kv); !errors.Is(err, ledger.ErrMayReturn) {
		t.Errorf("finishing the upgrade gives %v", err)
	}
}
