package disk

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// block is the alignment that direct I/O asks for on any common disk.
const block = 4096

// direct has move read or write as much of data as it can past the page cache,
// and returns how much that was. Filling the cache with bytes that are seldom
// read again would be most of a store's CPU, and would hide rot from the scrubber.
// Go aligns large slices by itself. Where it has not, or the file system has no
// direct I/O, nothing is moved.
func direct(f *os.File, data []byte, move func([]byte) (int, error)) (int, error) {
	data = data[:len(data)-len(data)%block]
	if len(data) == 0 || uintptr(unsafe.Pointer(&data[0]))%block != 0 {
		return 0, nil
	}
	if _, err := unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT); err != nil {
		return 0, nil
	}
	n, err := move(data)
	if errors.Is(err, unix.EINVAL) {
		err = nil
	}
	_, undo := unix.FcntlInt(f.Fd(), unix.F_SETFL, 0)
	return n, errors.Join(err, undo)
}
