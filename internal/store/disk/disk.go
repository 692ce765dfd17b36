// Package disk keeps packs in a folder, a file for each:
//
//	packs/WRITER-FIRST/SEQ
//	packs/WRITER-FIRST/emptied   the pack range's packs that hold nothing any more, and have no file
//	packs/WRITER-FIRST/summary   a cache of which rooms are in them
//	packs/overflow.zip           packs without media, for which there was no inode
//	disk-id                      tells this folder from another store's
//	reserve/                     space that is set aside for deleting recordings on a full disk
//
// A file gets its name only after its bytes are synced, so a pack that is listed
// is whole. There is no other state: a folder that comes back old or empty is
// just a folder with fewer packs.
package disk

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/sys/space"
)

// A Disk is safe for concurrent use.
type Disk struct {
	packs, incoming string
	id              string
	opened          atomic.Pointer[os.File] // packs, which is held open so that no later folder gets its inode
	space           *budget
	overflow        overflow
	puts            singleflight.Group
	built           sync.Map // the pack ranges whose folders are known to be durable
}

// ReadOnly returns a disk that may only be listed and read. It changes nothing in dir.
func ReadOnly(dir string) *Disk {
	return &Disk{packs: filepath.Join(dir, "packs"), incoming: filepath.Join(dir, "incoming")}
}

// Open prepares dir, and needs no free space if it has been opened before. Media is refused
// once less than keepFree, a share of the file system's bytes or of its inodes, is left.
func Open(dir string, keepFree float64) (*Disk, error) {
	d := ReadOnly(dir)
	err := d.makeFolders()
	unfinished, _ := os.ReadDir(d.incoming) // If this fails, so will every write.
	for _, e := range unfinished {
		err = errors.Join(err, unlessReadOnly(os.RemoveAll(filepath.Join(d.incoming, e.Name()))))
	}
	if err != nil {
		return nil, fmt.Errorf("prepare %s for packs: %w", dir, err)
	}
	d.id, d.space = d.loadID(), newBudget(dir, keepFree)
	return d, nil
}

const rangeName = "%016x-%d"

func (d *Disk) folder(s pack.Range) string {
	return filepath.Join(d.packs, fmt.Sprintf(rangeName, s.Writer, s.First))
}

// Path returns the name of a pack's file.
func (d *Disk) Path(id feed.PackID) string {
	return filepath.Join(d.folder(pack.RangeOf(id)), strconv.FormatUint(id.Seq, 10))
}

// Put returns nil once the pack would survive a loss of power. A copy that is
// already there is left as it is. If there is no space, the error is [ErrFull].
func (d *Disk) Put(id feed.PackID, data []byte) error { return d.put(id, data, media) }

// PutUrgent is Put for a pack without which the cell cannot start. It may use some of the reserve.
func (d *Disk) PutUrgent(id feed.PackID, data []byte) error { return d.put(id, data, urgent) }

func (d *Disk) put(id feed.PackID, data []byte, least priority) error {
	_, err, _ := d.puts.Do(id.String(), func() (any, error) {
		if _, err := os.Stat(d.Path(id)); err == nil || d.isEmptied(id) {
			// Whoever named it may have died before the name was synced.
			return nil, d.syncRange(pack.RangeOf(id))
		}
		return nil, d.add(id, data, least)
	})
	return err
}

// add saves a pack that has no file.
func (d *Disk) add(id feed.PackID, data []byte, least priority) error {
	p := priorityOf(id, data)
	if p == media {
		return d.write(id, data, least)
	}
	if p.bytes < least.bytes {
		p = least
	}
	overflowed, err := d.overflowed()
	if err != nil {
		return err
	}
	if overflowed[id] == nil {
		if err := d.write(id, data, p); !errors.Is(err, ErrFull) {
			return err
		}
	}
	return d.addToOverflow(id, data, p)
}

// Replace is Put for a pack whose copy is damaged or is to be erased. That stays
// until the new one is whole. It works on a disk that is full.
func (d *Disk) Replace(id feed.PackID, data []byte) error {
	replaced, err := d.replaceInOverflow(id, data)
	if _, noFile := os.Stat(d.Path(id)); err != nil || replaced && noFile != nil { // A crash may have left it in both places.
		return err
	}
	return d.write(id, data, replacement)
}

func (d *Disk) write(id feed.PackID, data []byte, p priority) error {
	if bytes.Equal(data, emptyPack(id)) {
		return d.Empty(pack.RangeOf(id), id.Seq)
	}
	return d.writeFile(id, data, p)
}

func (d *Disk) writeFile(id feed.PackID, data []byte, p priority) error {
	holes, size := pack.Holes(id, data), len(data)
	for _, hole := range holes {
		size -= int(hole.Size)
	}
	return d.space.use(size, p, func() error {
		temp, err := d.writeTemp(data, holes)
		if err != nil {
			return err
		}
		defer os.Remove(temp) //nolint:errcheck // it is gone unless the rename failed
		return d.addToRange(temp, id)
	})
}

// writeTemp writes data to a new synced file. It skips the holes, which then take no space.
func (d *Disk) writeTemp(data []byte, holes []feed.Ref) (path string, err error) {
	f, err := os.CreateTemp(d.incoming, "")
	if err != nil {
		return "", err
	}
	var written int
	if len(holes) == 0 {
		written, err = direct(f, data, f.Write)
	}
	for _, hole := range slices.Concat(holes, []feed.Ref{{Offset: uint32(len(data))}}) {
		if err == nil {
			_, err = f.WriteAt(data[written:hole.Offset], int64(written))
			written = int(hole.Offset + hole.Size)
		}
	}
	if err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err != nil {
		return "", errors.Join(err, os.Remove(f.Name()))
	}
	return f.Name(), nil
}

func (d *Disk) addToRange(temp string, id feed.PackID) error {
	packRange := pack.RangeOf(id)
	if _, err := os.Stat(d.folder(packRange)); err != nil {
		d.built.Delete(packRange) // Someone may have removed it.
		if err := os.MkdirAll(d.folder(packRange), 0o700); err != nil {
			return err
		}
	}
	if err := os.Rename(temp, d.Path(id)); err != nil {
		return err
	}
	return d.syncRange(packRange)
}

// syncRange makes the names in a pack range durable, and the range's own.
func (d *Disk) syncRange(s pack.Range) error {
	if _, ok := d.built.Load(s); !ok {
		if err := space.Sync(d.packs); err != nil {
			return err
		}
		d.built.Store(s, true)
	}
	return space.Sync(d.folder(s))
}

// ReadAt fills buf from a pack, unverified.
func (d *Disk) ReadAt(id feed.PackID, buf []byte, offset uint32) error {
	f, data, err := d.find(id)
	if err != nil {
		return err
	}
	if f == nil {
		_, err = bytes.NewReader(data).ReadAt(buf, int64(offset))
		return err
	}
	defer f.Close()
	_, err = f.ReadAt(buf, int64(offset))
	return err
}

// Get returns a whole pack, unverified, for the caller to release.
func (d *Disk) Get(id feed.PackID) (*Buffer, error) {
	f, data, length, err := d.open(id)
	if err != nil {
		return nil, err
	}
	if f == nil {
		buf := NewBuffer(len(data))
		copy(buf.Data, data)
		return buf, nil
	}
	defer f.Close()
	buf := NewBuffer(length)
	n, err := direct(f, buf.Data, f.Read)
	if err == nil {
		_, err = io.ReadFull(f, buf.Data[n:])
	}
	if err != nil {
		return nil, err
	}
	return buf, nil
}

// Tail returns the last size bytes of a pack, unverified, or all if it is shorter.
func (d *Disk) Tail(id feed.PackID, size int) ([]byte, error) {
	f, data, length, err := d.open(id)
	if f == nil {
		return bytes.Clone(data[max(0, len(data)-size):]), err
	}
	defer f.Close()
	tail := make([]byte, min(size, length))
	_, err = f.ReadAt(tail, int64(length-len(tail)))
	return tail, err
}

// find returns a pack's file, or else its bytes in the overflow.
func (d *Disk) find(id feed.PackID) (*os.File, []byte, error) {
	f, err := os.Open(d.Path(id))
	if !errors.Is(err, fs.ErrNotExist) {
		return f, nil, err
	}
	if overflowed, err := d.overflowed(); err != nil || overflowed[id] != nil {
		return nil, overflowed[id], err
	}
	f, err = os.Open(d.Path(id)) // It may have just left the overflow.
	return f, nil, err
}

// open is find with the file's length. It also returns the bytes of a pack that was emptied.
func (d *Disk) open(id feed.PackID) (f *os.File, data []byte, length int, err error) {
	if f, data, err = d.find(id); errors.Is(err, fs.ErrNotExist) && d.isEmptied(id) {
		return nil, emptyPack(id), 0, nil
	} else if f == nil {
		return nil, data, 0, err
	}
	info, err := f.Stat()
	if err != nil {
		return nil, nil, 0, errors.Join(err, f.Close())
	}
	return f, nil, int(min(info.Size(), pack.MaxSize)), nil
}

// Delete removes a pack. A loss of power may bring it back.
func (d *Disk) Delete(id feed.PackID) error {
	err := d.DeleteFile(id)
	if d.isEmptied(id) {
		return d.writeTombstones(pack.RangeOf(id), []uint64{id.Seq}, func(feed.PackID) uint32 { return 0 })
	}
	return err
}

// Ranges returns the pack ranges that have ever held a pack.
func (d *Disk) Ranges() ([]pack.Range, error) {
	shared, unread := d.overflowRanges()
	entries, err := os.ReadDir(d.packs)
	packRanges := slices.Collect(maps.Keys(shared))
	for _, e := range entries {
		var s pack.Range
		if _, err := fmt.Sscanf(e.Name(), rangeName, &s.Writer, &s.First); err == nil && !shared[s] {
			packRanges = append(packRanges, s)
		}
	}
	return packRanges, cmp.Or(err, unread)
}

func (d *Disk) overflowRanges() (map[pack.Range]bool, error) {
	overflowed, err := d.overflowed()
	packRanges := map[pack.Range]bool{}
	for id := range overflowed {
		packRanges[pack.RangeOf(id)] = true
	}
	return packRanges, err
}

// RangesWhere returns, in no order, those of [Disk.Ranges] that are wanted. It is quick even with millions, and holds only those in memory.
func (d *Disk) RangesWhere(wanted func(pack.Range) bool) (packRanges []pack.Range, _ error) {
	shared, err := d.overflowRanges()
	if err != nil {
		return nil, err
	}
	packRanges = slices.DeleteFunc(slices.Collect(maps.Keys(shared)), func(s pack.Range) bool { return !wanted(s) })
	dir, err := os.Open(d.packs)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	for {
		names, err := dir.Readdirnames(4096)
		for _, name := range names {
			writer, first, _ := strings.Cut(name, "-")
			w, err1 := strconv.ParseUint(writer, 16, 64)
			f, err2 := strconv.ParseUint(first, 10, 64)
			if s := (pack.Range{Writer: w, First: f}); cmp.Or(err1, err2) == nil && wanted(s) && !shared[s] {
				packRanges = append(packRanges, s)
			}
		}
		if errors.Is(err, io.EOF) {
			return packRanges, nil
		} else if err != nil {
			return nil, err
		}
	}
}

// List returns, in order, the sequence numbers of the packs in a pack range.
func (d *Disk) List(s pack.Range) ([]uint64, error) {
	seqs, err := d.Files(s)
	// The tombstones are read second, so that a pack that is emptied meanwhile is not missed.
	seqs = append(seqs, d.emptied(s)...)
	slices.Sort(seqs)
	return slices.Compact(seqs), err
}

// Files is List without the packs that are only tombstones.
func (d *Disk) Files(s pack.Range) (seqs []uint64, _ error) {
	overflowed, unread := d.overflowed() // This comes first, so that a pack that leaves it meanwhile is not missed.
	for id := range overflowed {
		if pack.RangeOf(id) == s {
			seqs = append(seqs, id.Seq)
		}
	}
	entries, err := os.ReadDir(d.folder(s))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	for _, e := range entries {
		if seq, err := strconv.ParseUint(e.Name(), 10, 64); err == nil {
			seqs = append(seqs, seq)
		}
	}
	slices.Sort(seqs)
	return slices.Compact(seqs), cmp.Or(err, unread)
}
