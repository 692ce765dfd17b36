package node

import (
	"os"
	"path/filepath"
	"testing"

	"kiteline.dev/kiteline/internal/format"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/machine"
)

func TestAStampSurvivesAnyOneFlippedBit(t *testing.T) {
	dir := t.TempDir()
	stamp := ledger.Stamp{Identity: ledger.Identity{Format: format.Version, Cell: "ours", Lineage: 1}, Role: ledger.Store}
	f, err := openFolder(dir, ledger.Stamp{Role: ledger.Store})
	if err != nil {
		t.Fatal(err)
	}
	for rev := range int64(4) {
		stamp.Mark = ledger.Mark{Key: "marks/a", Rev: rev}
		if err := f.save(stamp); err != nil {
			t.Fatal(err)
		}
	}
	f.close()
	previous := stamp
	previous.Mark.Rev--

	path := filepath.Join(dir, StampFile)
	data, _ := os.ReadFile(path)
	const lineLength = 200
	for _, start := range []int{0, slotSize} {
		for bit := range 8 * lineLength {
			data[start+bit/8] ^= 1 << (bit % 8)
			_ = os.WriteFile(path, data, 0o600)
			if got, err := readSlots(path); err != nil || got.Stamp != stamp && got.Stamp != previous {
				t.Fatalf("with bit %d of the slot at %d flipped, the stamp reads %+v, %v", bit, start, got, err)
			}
			data[start+bit/8] ^= 1 << (bit % 8)
		}
	}

	_ = os.WriteFile(path, make([]byte, len(data)), 0o600)
	if _, err := openFolder(dir, ledger.Stamp{Role: ledger.Store}); err == nil {
		t.Error("a folder whose stamp is unreadable passes for a new one")
	}
}

func TestOnlyAProcessInTheSameFolderIsASuccessor(t *testing.T) {
	start := func(dir string) (successor bool) {
		f, err := openFolder(dir, ledger.Stamp{Role: ledger.Store})
		if err == nil {
			defer f.close()
			err = f.save(f.stamp())
		}
		if err != nil {
			t.Fatal(err)
		}
		return f.successor
	}
	dir, copied := t.TempDir(), t.TempDir()
	if first, second := start(dir), start(dir); first || second != (machine.BootID() != "") {
		t.Errorf("the first process is a successor: %v; the second: %v", first, second)
	}
	if err := os.CopyFS(copied, os.DirFS(dir)); err != nil || start(copied) {
		t.Errorf("a process on a copy is a successor, though the original may still run (%v)", err)
	}
}
