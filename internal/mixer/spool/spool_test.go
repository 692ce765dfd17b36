package spool

import (
	"errors"
	"os"
	"testing"

	"kiteline.dev/kiteline/internal/sys/space"
)

func TestMain(m *testing.M) {
	leaveFree, leaveShare = space.Amount{}, 0
	os.Exit(m.Run())
}

// withBatches returns a spool in which the batches 1 and 2 each hold "abcde".
func withBatches(t *testing.T) *Spool {
	s := Open(t.TempDir())
	for _, batch := range []uint64{1, 2} {
		if err := s.Write(batch, [][]byte{[]byte("ab"), []byte("cde")}); err != nil {
			t.Fatal(err)
		}
	}
	return s
}

func TestABatchIsReadUntilItIsErased(t *testing.T) {
	s := withBatches(t)
	s.Erase(2)
	if data, err := s.Read(2, 2, 3); string(data) != "cde" || err != nil {
		t.Errorf("the second batch gives %q, %v", data, err)
	}
	if _, err := s.Read(1, 0, 2); !errors.Is(err, os.ErrNotExist) || s.taken.Bytes != 5 {
		t.Errorf("the first gives %v, and %d bytes are taken", err, s.taken.Bytes)
	}
}

func TestANewProcessRemovesTheBatches(t *testing.T) {
	s := withBatches(t)
	Open(s.dir)
	if files, _ := os.ReadDir(s.dir); len(files) > 0 {
		t.Errorf("%d files are left", len(files))
	}
}

func TestTheSpoolLeavesSpaceForOthers(t *testing.T) {
	leaveShare = 1
	defer func() { leaveShare = 0 }()
	if err := Open(t.TempDir()).Write(1, [][]byte{{0}}); !errors.Is(err, errFull) {
		t.Errorf("the write gives %v", err)
	}
}
