package recovery

import (
	"testing"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
)

func TestARecoveryRefusesTheStoresOfAnotherCellThatIsServing(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "A recovery accepts the stores of another cell")
	other, emptied := newCell(t), memory.New()
	other.publish("theirs", "ab")
	other.replaceLedger(other.kv) // Its stores note their ledger, which lives on.
	r := other.recovery()
	r.kv, r.remains = emptied, must(ledger.ReadRemains(t.Context(), emptied))
	err := r.run(t.Context())
	if cell := must(ledger.ReadIdentity(t.Context(), emptied)).Cell; err == nil && cell == other.superblock.Cell {
		bug.Errorf("cell %s now has a second ledger", cell)
	} else if err == nil || cell != "" {
		t.Errorf("the recovery returned %v, and left a ledger of cell %q", err, cell)
	}
	other.publish("theirs", "cd.")
	other.archive()
	if got := other.feeds("theirs"); got != "theirs=abcd" {
		t.Errorf("the other cell has %s", got)
	}
}
