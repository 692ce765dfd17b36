package disk

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"sync"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/space"
)

// Each deletion leaves a pack for good, while a pack of media gives back its inode only once all of its rooms are deleted.
// No reserve of inodes lasts that long. So the packs without media for which no inode is left share one file, the overflow.
// That is replaced whole at each change, which gives back the inode that it takes. Its packs get files of their own once there is space.
const (
	overflowName      = "overflow.zip"
	overflowEntryName = "%016x/%d" // WRITER/SEQ
	// drainedAtOnce bounds how long a deletion waits while packs leave the overflow.
	drainedAtOnce = 100
)

type packMap = map[feed.PackID][]byte

type overflow struct {
	changing sync.Mutex

	mu     sync.Mutex // is held while the file is read
	cached *overflowFile
}

func (o *overflow) forget() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.cached = nil
}

// An overflowFile is one version of the file, decoded.
type overflowFile struct {
	info  fs.FileInfo
	packs packMap
}

func (f *overflowFile) is(info fs.FileInfo) bool {
	return os.SameFile(f.info, info) && f.info.Size() == info.Size() && f.info.ModTime().Equal(info.ModTime())
}

func (d *Disk) overflowPath() string { return filepath.Join(d.packs, overflowName) }

// overflowed returns the packs in the overflow, which the caller must not change.
func (d *Disk) overflowed() (packMap, error) {
	d.overflow.mu.Lock()
	defer d.overflow.mu.Unlock()
	info, err := os.Stat(d.overflowPath())
	if cached := d.overflow.cached; err == nil && cached != nil && cached.is(info) {
		return cached.packs, nil
	}
	var data []byte
	if err == nil {
		data, err = os.ReadFile(d.overflowPath())
	}
	if errors.Is(err, fs.ErrNotExist) {
		d.overflow.cached = nil
		return packMap{}, nil
	} else if err != nil {
		return nil, err
	}
	packs := decodeOverflow(data)
	d.overflow.cached = &overflowFile{info, packs}
	return packs, nil
}

// decodeOverflow leaves out the packs that are damaged. Like files that have vanished, those are restored from other stores.
func decodeOverflow(data []byte) packMap {
	packs := packMap{}
	archive, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return packs
	}
	for _, entry := range archive.File {
		var id feed.PackID
		_, unnamed := fmt.Sscanf(entry.Name, overflowEntryName, &id.Writer, &id.Seq)
		if r, err := entry.Open(); err == nil && unnamed == nil {
			if data, err := io.ReadAll(r); err == nil {
				packs[id] = data
			}
		}
	}
	return packs
}

func encodeOverflow(packs packMap) []byte {
	var data bytes.Buffer
	archive := zip.NewWriter(&data)
	for id, pack := range packs { // Writes to memory cannot fail.
		w, _ := archive.CreateHeader(&zip.FileHeader{Name: fmt.Sprintf(overflowEntryName, id.Writer, id.Seq)})
		_, _ = w.Write(pack)
	}
	_ = archive.Close()
	return data.Bytes()
}

// changeOverflow hands change a copy of the overflow's packs, and makes that durable if change reports that it has altered it.
func (d *Disk) changeOverflow(p priority, change func(packMap) bool) (changed bool, _ error) {
	d.overflow.changing.Lock()
	defer d.overflow.changing.Unlock()
	packs, err := d.overflowed()
	if packs = maps.Clone(packs); err != nil || !change(packs) {
		return false, err
	}
	defer d.overflow.forget()
	if len(packs) == 0 {
		return true, errors.Join(os.Remove(d.overflowPath()), space.Sync(d.packs))
	}
	data := encodeOverflow(packs)
	p.inodes = replacement.inodes
	return true, d.space.use(len(data), p, func() error {
		temp, err := d.writeTemp(data, nil)
		if err != nil {
			return err
		}
		defer os.Remove(temp) //nolint:errcheck // it is gone unless the rename failed
		return errors.Join(os.Rename(temp, d.overflowPath()), space.Sync(d.packs))
	})
}

func (d *Disk) addToOverflow(id feed.PackID, data []byte, p priority) error {
	_, err := d.changeOverflow(p, func(packs packMap) bool {
		if packs[id] == nil {
			packs[id] = data
		}
		return true // Whoever added it may have died before the sync.
	})
	return err
}

// replaceInOverflow reports whether the overflow has the pack.
func (d *Disk) replaceInOverflow(id feed.PackID, data []byte) (bool, error) {
	return d.changeOverflow(replacement, func(packs packMap) bool {
		_, held := packs[id]
		packs[id] = data
		return held
	})
}

func (d *Disk) removeFromOverflow(unwanted func(feed.PackID) bool) (removed bool, _ error) {
	return d.changeOverflow(replacement, func(packs packMap) bool {
		held := len(packs)
		maps.DeleteFunc(packs, func(id feed.PackID, _ []byte) bool { return unwanted(id) })
		return len(packs) < held
	})
}

// drainOverflow gives the overflow's packs files of their own, as far as media would be taken.
func (d *Disk) drainOverflow() error {
	_, err := d.changeOverflow(replacement, func(packs packMap) bool {
		held := len(packs)
		for id, data := range packs {
			if held-len(packs) == drainedAtOnce || d.Full() != nil || d.writeFile(id, data, media) != nil {
				break
			}
			delete(packs, id)
		}
		return len(packs) < held
	})
	return err
}
