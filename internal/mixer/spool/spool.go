// Package spool is a mixer's private cache on disk, for the parts of a backlog that is too long for its memory.
//
// It saves encoding them twice, and nothing depends on it: the relays keep every packet until its part is committed.
// So nothing is synced, no other node reads it, and a new process starts with none.
package spool

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"

	"kiteline.dev/kiteline/internal/sys/space"
)

// Folder is the spool's, within its mixer's.
const Folder = "spool"

const batchSuffix = ".cache"

// A store or the ledger may share the spool's disk. So the spool leaves leaveFree, or leaveShare of the disk if that is more,
// since a store refuses media below 2%. It also leaves as much as it takes, or its parts could never be saved.
var (
	leaveFree  = space.Amount{Bytes: 1 << 30, Inodes: 10_000}
	leaveShare = 0.025
)

var errFull = errors.New("the disk is nearly full")

// A Spool is a publish.Spool with a file for each batch. It is not safe for concurrent use.
type Spool struct {
	dir     string
	batches []batch // oldest first
	taken   space.Amount
}

type batch struct {
	number uint64
	size   space.Amount
}

// Open returns an empty spool in dir, and removes the batches of any earlier process.
func Open(dir string) *Spool {
	files, _ := os.ReadDir(dir) // It is made with the first batch.
	for _, file := range files {
		if strings.HasSuffix(file.Name(), batchSuffix) {
			_ = os.Remove(filepath.Join(dir, file.Name())) // One that stays is overwritten, or found again by the next process.
		}
	}
	return &Spool{dir: dir}
}

func (s *Spool) path(batch uint64) string {
	return filepath.Join(s.dir, fmt.Sprint(batch, batchSuffix))
}

// Write makes a batch, unless the disk has no space for it.
func (s *Spool) Write(number uint64, chunks [][]byte) error {
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return err
	}
	free, size, err := space.Of(s.dir)
	if left := free.Minus(s.taken); err != nil || !left.Covers(leaveFree) || left.Bytes < size.Times(leaveShare).Bytes {
		return errors.Join(errFull, err)
	}
	file, err := os.OpenFile(s.path(number), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	written, err := (*net.Buffers)(&chunks).WriteTo(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	b := batch{number, space.Amount{Bytes: written, Inodes: 1}}
	s.batches, s.taken = append(s.batches, b), s.taken.Plus(b.size)
	return nil
}

// Read returns some bytes of a batch.
func (s *Spool) Read(number uint64, offset, size int) ([]byte, error) {
	return readAt(s.path(number), offset, size)
}

func readAt(path string, offset, size int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, size)
	_, err = file.ReadAt(data, int64(offset))
	return data, err
}

// Erase removes the batches before a number.
func (s *Spool) Erase(before uint64) {
	for ; len(s.batches) > 0 && s.batches[0].number < before; s.batches = s.batches[1:] {
		_ = os.Remove(s.path(s.batches[0].number)) // One that stays is found again by the next process.
		s.taken = s.taken.Minus(s.batches[0].size)
	}
}
