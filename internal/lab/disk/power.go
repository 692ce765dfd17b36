package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// Watch holds the syncs of every process that the calling thread starts from now on, which Slow and LosePower rest
// on. It is a step for proc.Start. What is on the disk already counts as durable.
func (d *Disk) Watch() error {
	d.mu.Lock()
	d.lengths, d.names = map[fileID]int64{}, map[fileID][]string{}
	d.mu.Unlock()
	if err := walk(d.dir, func(path string, _ fs.FileInfo) error { return d.noteSynced(path) }); err != nil {
		return err
	}
	return d.holdSyncs()
}

// noteSynced records what a sync of a file or a directory makes durable.
func (d *Disk) noteSynced(path string) (err error) {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	id, err := identify(path)
	if err != nil {
		return err
	}

	// Looking under the lock keeps an older sight of a directory from replacing a newer one.
	d.mu.Lock()
	defer d.mu.Unlock()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if info.IsDir() {
		d.names[id], err = file.Readdirnames(0)
	} else {
		d.lengths[id] = info.Size()
	}
	return err
}

// LosePower takes away what the dead node had not synced, as strictly as POSIX allows: a file keeps only the length
// that it had at its last sync, and a directory only the names that it had at its own. A write in the middle of a
// file is not taken back. The node must have been watched.
func (d *Disk) LosePower() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.forget(d.dir)
}

func (d *Disk) forget(path string) error {
	id, err := identify(path)
	if err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if !info.IsDir() {
		if info.Size() <= d.lengths[id] {
			return nil
		}
		return os.Truncate(path, d.lengths[id])
	}
	entries, err := os.ReadDir(path)
	slices.Sort(d.names[id])
	for _, entry := range entries {
		child := filepath.Join(path, entry.Name())
		if _, durable := slices.BinarySearch(d.names[id], entry.Name()); durable {
			err = errors.Join(err, d.forget(child))
		} else {
			err = errors.Join(err, os.RemoveAll(child))
		}
	}
	return err
}
