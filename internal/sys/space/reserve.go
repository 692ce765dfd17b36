package space

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"
)

// A Reserve is a folder of files whose only purpose is to occupy bytes and inodes
// until their owner needs them. A margin that is merely left free would not do, since
// any other writer on the file system can take that.
//
// The folder is all of a Reserve's state, so it outlasts a restart. One goroutine
// at a time may use it.
type Reserve struct{ Dir string }

// Held returns what the reserve occupies now.
func (r Reserve) Held() (held Amount) {
	entries, _ := os.ReadDir(r.Dir) // A folder that cannot be read holds nothing that we can use.
	for _, e := range entries {
		if info, err := e.Info(); err == nil {
			held = held.Plus(Amount{info.Size(), 1})
		}
	}
	return held
}

// Grow extends the reserve toward want, as far as it can while leave stays free on the
// file system. It returns what the reserve still lacks.
func (r Reserve) Grow(want, leave Amount) (lacking Amount) {
	if lacking = want.Minus(r.Held()); lacking == (Amount{}) || os.MkdirAll(r.Dir, 0o700) != nil {
		return lacking
	}
	free, _, _ := Of(r.Dir) // If this fails, nothing counts as free.
	spare := free.Minus(leave)
	// File 0 holds all of the bytes, and each of the others holds one inode.
	for i := int64(0); i < want.Inodes && lacking.Inodes > 0 && spare.Inodes > 0; i++ {
		if f, err := os.OpenFile(r.file(i), os.O_CREATE|os.O_EXCL, 0o600); err == nil {
			_ = f.Close() // Nothing was written.
			lacking.Inodes, spare.Inodes = lacking.Inodes-1, spare.Inodes-1
		}
	}
	if more := min(lacking.Bytes, spare.Bytes); more > 0 && extend(r.file(0), more) == nil {
		lacking.Bytes -= more
	}
	return lacking
}

// Spend gives up to amount back to the file system.
func (r Reserve) Spend(amount Amount) {
	// What cannot be removed stays, and is still counted by Held.
	if info, err := os.Stat(r.file(0)); err == nil {
		_ = os.Truncate(r.file(0), max(0, info.Size()-amount.Bytes))
	}
	entries, _ := os.ReadDir(r.Dir) // File 0 is the first, and is kept.
	for i := len(entries) - 1; i > 0 && amount.Inodes > 0; i, amount.Inodes = i-1, amount.Inodes-1 {
		_ = os.Remove(filepath.Join(r.Dir, entries[i].Name()))
	}
}

// Release gives all of the reserve back to the file system.
func (r Reserve) Release() { r.Spend(r.Held()) }

func (r Reserve) file(i int64) string { return filepath.Join(r.Dir, strconv.FormatInt(i, 10)) }

func extend(path string, bytes int64) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	info, err := f.Stat()
	if err == nil {
		err = allocate(f, info.Size(), bytes)
	}
	return errors.Join(err, f.Close())
}

// appendNoise writes random bytes, which a file system cannot compress away.
func appendNoise(f *os.File, bytes int64) error {
	_, err := io.CopyN(f, rand.Reader, bytes)
	return err
}
