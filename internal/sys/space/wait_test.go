package space

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

// Collections run meanwhile, since they read the stack of a goroutine that is in a system call.
func TestSyncAndRemoveBehaveAsInPackageOS(t *testing.T) {
	go func() {
		for t.Context().Err() == nil {
			runtime.GC()
		}
	}()
	dir := t.TempDir()
	path := filepath.Join(dir, "file")
	for range 5 {
		if err := errors.Join(os.WriteFile(path, []byte("data"), 0o600), Sync(path, dir), Remove(path)); err != nil {
			t.Fatal(err)
		}
		if synced, removed := Sync(path), Remove(path); !errors.Is(synced, fs.ErrNotExist) || !errors.Is(removed, fs.ErrNotExist) {
			t.Fatalf("a file that is gone gave %v and %v", synced, removed)
		}
	}
	if err := Sync(os.DevNull); runtime.GOOS == "linux" && err == nil {
		t.Error("a sync that the system refuses gave no error")
	}
}
