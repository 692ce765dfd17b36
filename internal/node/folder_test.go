package node

import (
	"os"
	"path/filepath"
	"testing"

	"kiteline.dev/kiteline/internal/format"
	"kiteline.dev/kiteline/internal/ledger"
)

func TestASuperblockSurvivesAnyOneFlippedBit(t *testing.T) {
	dir := t.TempDir()
	superblock := ledger.Superblock{Identity: ledger.Identity{Format: format.Version, Cell: "ours", RecoveryGeneration: 1}, Role: ledger.Store}
	f, err := openFolder(dir, ledger.Superblock{Role: ledger.Store})
	if err != nil {
		t.Fatal(err)
	}
	for rev := range int64(4) {
		superblock.HighWaterMark = ledger.HighWaterMark{Key: "marks/a", Rev: rev}
		if err := f.save(superblock); err != nil {
			t.Fatal(err)
		}
	}
	f.close()
	previous := superblock
	previous.HighWaterMark.Rev--

	path := filepath.Join(dir, SuperblockFile)
	data, _ := os.ReadFile(path)
	const lineLength = 200
	for _, start := range []int{0, slotSize} {
		for bit := range 8 * lineLength {
			data[start+bit/8] ^= 1 << (bit % 8)
			_ = os.WriteFile(path, data, 0o600)
			if got, err := readSlots(path); err != nil || got.Superblock != superblock && got.Superblock != previous {
				t.Fatalf("with bit %d of the slot at %d flipped, the superblock reads %+v, %v", bit, start, got, err)
			}
			data[start+bit/8] ^= 1 << (bit % 8)
		}
	}

	_ = os.WriteFile(path, make([]byte, len(data)), 0o600)
	if _, err := openFolder(dir, ledger.Superblock{Role: ledger.Store}); err == nil {
		t.Error("a folder whose superblock is unreadable passes for a new one")
	}
}
