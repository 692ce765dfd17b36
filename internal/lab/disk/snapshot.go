package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Snapshot saves the disk as it is at one moment, for Rewind. It copies while the node runs, and then calls freeze
// for just as long as it takes to read what has changed since, which is a few milliseconds: a longer stop would be
// a fault of its own.
func (d *Disk) Snapshot(freeze func() (thaw func())) error {
	// File times tick coarsely, so a file dated just before now may have been written just after.
	settled := time.Now().Add(-50 * time.Millisecond)
	if err := copyTree(d.dir, d.snapshotDir()); err != nil {
		return err
	}

	present, changed := map[string]bool{}, map[string]image{}
	thaw := freeze()
	err := walk(d.dir, func(path string, info fs.FileInfo) (err error) {
		saved := d.snapshotDir() + strings.TrimPrefix(path, d.dir)
		present[saved] = true
		if _, missing := os.Lstat(saved); missing != nil || info.ModTime().After(settled) {
			changed[saved], err = readImage(path, info)
		}
		return err
	})
	thaw()

	for saved, image := range changed {
		err = errors.Join(err, image.write(saved))
	}
	return errors.Join(err, walk(d.snapshotDir(), func(saved string, _ fs.FileInfo) error {
		if present[saved] {
			return nil
		}
		return os.RemoveAll(saved)
	}))
}

// Rewind puts the disk back as it was at the Snapshot. Its node must be dead.
func (d *Disk) Rewind() error {
	if err := d.Wipe(); err != nil {
		return err
	}
	return copyTree(d.snapshotDir(), d.dir)
}

func (d *Disk) snapshotDir() string { return d.dir + ".snapshot" }

func copyTree(from, to string) error {
	return walk(from, func(path string, info fs.FileInfo) error {
		image, err := readImage(path, info)
		if err != nil {
			return err
		}
		return image.write(to + strings.TrimPrefix(path, from))
	})
}

// An image is a directory, or a file without its holes: etcd's logs are mostly space that is only reserved.
type image struct {
	info    fs.FileInfo
	extents map[int64][]byte
}

func readImage(path string, info fs.FileInfo) (img image, err error) {
	img = image{info, map[int64][]byte{}}
	if info.IsDir() {
		return img, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return img, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	for end := int64(0); end < info.Size(); {
		start, err := file.Seek(end, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			break // only a hole is left
		} else if err != nil {
			return img, err
		}
		if end, err = file.Seek(start, unix.SEEK_HOLE); err != nil {
			return img, err
		}
		img.extents[start] = make([]byte, end-start)
		if _, err := file.ReadAt(img.extents[start], start); err != nil && !errors.Is(err, io.EOF) {
			return img, err
		}
	}
	return img, nil
}

func (img image) write(path string) error {
	if img.info.IsDir() {
		return os.MkdirAll(path, 0o700)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, img.info.Mode())
	if err != nil {
		return err
	}
	for at, data := range img.extents {
		_, failed := file.WriteAt(data, at)
		err = errors.Join(err, failed)
	}
	return errors.Join(err, file.Truncate(img.info.Size()), file.Close(),
		os.Chtimes(path, time.Time{}, img.info.ModTime()))
}
