package node

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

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

func TestANodeWhoseDiskHangsOrFailsSaysSo(t *testing.T) {
	t.Parallel()
	f, err := openFolder(t.TempDir(), ledger.Superblock{})
	if err != nil {
		t.Fatal(err)
	}
	defer f.close()
	n := &Node{Role: ledger.Mixer, folder: f, Mirror: ledger.NewMirror()}
	n.registered.Store(&ledger.Node{Rev: 1})
	n.ledgerSeen.Store(new(time.Now()))
	if err := syscall.Mkfifo(f.superblockPath(), 0o600); err != nil || n.DiskFails() { // Opening it waits for a reader.
		t.Fatalf("the disk fails before any write: %v", err)
	}
	saved := make(chan error)
	go func() { saved <- f.update(func() ledger.Superblock { return ledger.Superblock{Name: "new"} }) }()
	for deadline := time.Now().Add(time.Minute); !n.DiskFails(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("a disk that hangs passes for sound")
		}
	}
	if err := n.NotReady(); err == nil || !strings.Contains(err.Error(), "node's disk") {
		t.Errorf("with a disk that hangs, the node says: %v", err)
	}
	if _, err := os.ReadFile(f.superblockPath()); err != nil {
		t.Fatal(err)
	}
	if err := <-saved; err == nil || !n.DiskFails() {
		t.Errorf("the disk passes for sound after this: %v", err)
	}
	if err := os.Remove(f.superblockPath()); err != nil {
		t.Fatal(err)
	}
	if err := f.update(f.superblock); err != nil || n.DiskFails() {
		t.Errorf("a disk that is back still fails: %v", err)
	}
}
