package ledger_test

import (
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
)

func TestARelaysRecordNamesItsFirstRunOnItsFolder(t *testing.T) {
	t.Parallel()
	kv := memory.New()
	var want uint64
	for i, newFolder := range []bool{false, true, false, true} {
		n, err := ledger.Register(t.Context(), kv, ledger.Node{Name: "relay", Role: ledger.Relay, NewFolder: newFolder})
		if newFolder {
			want = n.Run
		}
		if err != nil || n.FirstRun != want {
			t.Errorf("start %d has the first run %d, want %d: %v", i, n.FirstRun, want, err)
		}
	}
}
