package node

import (
	"os"
	"path/filepath"
	"testing"

	"kiteline.dev/kiteline/internal/format"
	"kiteline.dev/kiteline/internal/ledger"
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
