package disk

import (
	"errors"
	"syscall"
	"testing"

	"kiteline.dev/kiteline/internal/sys/space"
)

func TestADiskThatHasGoneReadOnlyOpens(t *testing.T) {
	dir := t.TempDir()
	if _, err := Open(dir, 0); err != nil {
		t.Fatal(err)
	}
	defer func() { syncFolders = space.Sync }()
	for failure, want := range map[error]error{syscall.EROFS: nil, syscall.EIO: syscall.EIO} {
		syncFolders = func(...string) error { return failure }
		if _, err := Open(dir, 0); !errors.Is(err, want) {
			t.Errorf("if a sync fails with %q, opening gives %v", failure, err)
		}
	}
}
