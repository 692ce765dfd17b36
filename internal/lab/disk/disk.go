// Package disk plays the disk of one node: it makes it slow, cuts its power, rots it, empties it or turns it back.
//
// All of that is done from outside the node, which needs no seam for it. The node's directory is an ordinary one;
// the kernel holds each of its fsync calls until the lab has delayed it and noted what it made durable.
package disk

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

// A Disk is the directory of a node, across its restarts.
type Disk struct {
	dir   string
	delay atomic.Int64

	mu      sync.Mutex
	lengths map[fileID]int64    // of each file, at its last sync
	names   map[fileID][]string // in each directory, at its last sync
}

// A fileID follows a file through renames. An inode's number alone would be handed on to the next new file.
type fileID struct {
	inode uint64
	born  int64
}

// New makes the directory dir, and returns it as a disk.
func New(dir string) (*Disk, error) { return &Disk{dir: dir}, os.MkdirAll(dir, 0o700) }

// Dir returns the directory.
func (d *Disk) Dir() string { return d.dir }

// Slow makes every sync of a watched process take longer by delay, from now on.
func (d *Disk) Slow(delay time.Duration) { d.delay.Store(int64(delay)) }

// Size returns the bytes in all files.
func (d *Disk) Size() (size int64) {
	_ = walk(d.dir, func(_ string, info fs.FileInfo) error { // what can't be read counts for nothing
		size += info.Size()
		return nil
	})
	return size
}

// Wipe empties the disk. Its node must be dead.
func (d *Disk) Wipe() error {
	if err := os.RemoveAll(d.dir); err != nil {
		return err
	}
	return os.Mkdir(d.dir, 0o700)
}

// Corrupt flips some bytes in a tenth of the files, and leaves their lengths and dates alone, as rot does.
func (d *Disk) Corrupt(draw *rand.Rand) error {
	var paths []string
	err := walk(d.dir, func(path string, info fs.FileInfo) error {
		if info.Mode().IsRegular() && info.Size() > 0 {
			paths = append(paths, path)
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, i := range draw.Perm(len(paths))[:(len(paths)+9)/10] {
		if err := rot(paths[i], draw); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// rotSpacing is the distance between flipped bytes. A pack holds the parts of many rooms, and one flip in it would
// seldom meet a reader.
const rotSpacing = 16 << 10

func rot(path string, draw *rand.Rand) (err error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	var b [1]byte
	for at := draw.Int64N(min(info.Size(), rotSpacing)); at < info.Size(); at += rotSpacing {
		if _, err := file.ReadAt(b[:], at); err != nil {
			return err
		}
		b[0] ^= 1 << draw.IntN(8)
		if _, err := file.WriteAt(b[:], at); err != nil {
			return err
		}
	}
	return os.Chtimes(path, time.Time{}, info.ModTime())
}

// walk visits dir and all below it, parents first. It passes over what a running node removes meanwhile.
func walk(dir string, visit func(path string, info fs.FileInfo) error) error {
	return filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			err = visit(path, info)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}
