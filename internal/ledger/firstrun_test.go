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

func TestAnOldCopyOfARelaysFolderCountsAsANewFolder(t *testing.T) {
	t.Parallel()
	kv, ctx := memory.New(), t.Context()
	start := func(folderRev int64) ledger.Node {
		n, err := ledger.Register(ctx, kv, ledger.Node{Name: "relay", Role: ledger.Relay, FolderRev: folderRev})
		if err != nil {
			t.Fatal(err)
		}
		return n
	}
	write(t, kv, ledger.NoteFolder(ledger.Superblock{Name: "relay", HighWaterMark: ledger.HighWaterMark{Rev: 100}}))
	for folderRev, old := range map[int64]bool{0: true, 99: true, 100: false, 101: false} {
		if n := start(folderRev); (n.FirstRun == n.Run) != old {
			t.Errorf("on a folder of revision %d, run %d has the first run %d", folderRev, n.Run, n.FirstRun)
		}
	}
	write(t, kv, ledger.RemoveNode(start(100)).Then...)
	if n := start(1); n.FirstRun != 0 {
		t.Error("the ledger remembers the folder of a relay that was removed")
	}
}
