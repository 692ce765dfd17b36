package recovery

import (
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
)

func TestARecoveryRefusesTheStoresOfAnotherCellThatIsServing(t *testing.T) {
	t.Parallel()
	other, emptied := newCell(t), memory.New()
	other.publish("theirs", "ab")
	other.replaceLedger(other.kv) // Its stores note their ledger, which lives on.
	other.serving.Store(true)
	for _, force := range []bool{false, true} {
		r := other.recovery()
		r.kv, r.remains, r.force = emptied, must(ledger.ReadRemains(t.Context(), emptied)), force
		err := r.run(t.Context())
		if cell := must(ledger.ReadIdentity(t.Context(), emptied)).Cell; cell != "" || !strings.Contains(err.Error(), "a running ledger") {
			t.Errorf("the recovery returned %v, and left a ledger of cell %q", err, cell)
		}
	}
	other.publish("theirs", "cd.")
	other.archive()
	if got := other.feeds("theirs"); got != "theirs=abcd" {
		t.Errorf("the other cell has %s", got)
	}
}
