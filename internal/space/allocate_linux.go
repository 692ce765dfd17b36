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
