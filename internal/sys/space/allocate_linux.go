package space

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// allocate adds bytes to the end of f, which is size bytes long, without writing them if it can.
func allocate(f *os.File, size, bytes int64) error {
	err := unix.Fallocate(int(f.Fd()), 0, size, bytes)
	if errors.Is(err, unix.EOPNOTSUPP) {
		return appendNoise(f, bytes)
	}
	return err
}

// Preallocate gives a sparse file the blocks for its holes, and for extra bytes past its end, so
// that writes to those cannot fail for lack of space. It changes neither the file's size nor
// its contents, and does nothing where that is impossible.
func Preallocate(path string, extra int64) {
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil || 512*stat.Blocks >= stat.Size+extra {
		return
	}
	if f, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
		_ = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, stat.Size+extra)
		_ = f.Close() // Nothing was written.
	}
}
