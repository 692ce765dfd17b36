package disk

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"kiteline.dev/kiteline/internal/sys/space"
)

func (d *Disk) dir() string { return filepath.Dir(d.packs) }

// syncFolders is a variable for tests, which cannot mount a file system.
var syncFolders = space.Sync

// unlessReadOnly drops the error of a file system that has gone read-only. That takes no pack, but can serve those that it has.
func unlessReadOnly(err error) error {
	if errors.Is(err, syscall.EROFS) {
		return nil
	}
	return err
}

func (d *Disk) makeFolders() error {
	err := errors.Join(os.MkdirAll(d.incoming, 0o700), os.MkdirAll(d.packs, 0o700),
		unlessReadOnly(syncFolders(d.dir(), filepath.Dir(d.dir()))))
	if err != nil {
		return err
	}
	packs, err := os.Open(d.packs)
	if err != nil {
		return err
	}
	d.built.Clear()
	if earlier := d.opened.Swap(packs); earlier != nil {
		return earlier.Close()
	}
	return nil
}

// Reopen makes the disk's folders again if they were removed or replaced while it was open, and reports whether they were.
func (d *Disk) Reopen() (replaced bool, _ error) {
	opened, errOpened := d.opened.Load().Stat()
	found, errFound := os.Stat(d.packs)
	_, errIncoming := os.Stat(d.incoming)
	if errors.Join(errOpened, errFound, errIncoming) == nil && os.SameFile(opened, found) {
		return false, nil
	}
	if err := d.makeFolders(); err != nil {
		return true, err
	}
	d.space.lacking.Store(&d.space.reserveSize) // UseFreedSpace finds out what is left of it.
	if d.id != "" {
		_ = d.saveID(d.id) // Without it, the next start draws another.
	}
	return true, nil
}

// ID returns the random name that the folder got when it was first opened, or "" if there has been no space to save one.
func (d *Disk) ID() string { return d.id }

func (d *Disk) idPath() string { return filepath.Join(d.dir(), "disk-id") }

func (d *Disk) loadID() string {
	if saved, _ := os.ReadFile(d.idPath()); len(saved) > 0 {
		return string(saved)
	}
	if id := rand.Text(); d.saveID(id) == nil {
		return id
	}
	return ""
}

func (d *Disk) saveID(id string) error {
	return errors.Join(os.WriteFile(d.idPath(), []byte(id), 0o600), space.Sync(d.idPath()), space.Sync(d.dir()))
}
