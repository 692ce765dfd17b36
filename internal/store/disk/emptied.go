package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/store/pack"
)

// The ledger goes on counting a pack after all of its recordings are deleted, so a store must
// still hold it, or it would try to restore it for ever. A file for each such pack would never
// give back its inode. So each shelf has one file with a four-byte slot for each pack, and a
// pack whose slot is marked reads as an empty table. If a pack has a file too, the file counts.
const (
	emptiedName = "emptied"
	markSize    = 4
	emptiedSize = markSize * pack.ShelfSize
)

func emptyPack(id feed.PackID) []byte { return bytes.Join(pack.NewBuilder(id).Finish().Chunks, nil) }

// markOf returns what marks a pack's slot. It is a checksum and never zero, so rot can only
// remove a mark, after which the pack is restored from another store.
func markOf(id feed.PackID) uint32 { return feed.Checksum([]byte(id.String())) | 1 }

func (d *Disk) emptiedPath(s pack.Shelf) string { return filepath.Join(d.folder(s), emptiedName) }

// marks returns a test for whether a pack of the shelf is marked. Slots that cannot be read are not.
func (d *Disk) marks(s pack.Shelf) func(seq uint64) bool {
	slots, _ := os.ReadFile(d.emptiedPath(s))
	return func(seq uint64) bool {
		at := markSize * int(seq-s.First)
		return at+markSize <= len(slots) && binary.BigEndian.Uint32(slots[at:]) == markOf(s.Pack(seq))
	}
}

func (d *Disk) isEmptied(id feed.PackID) bool { return d.marks(pack.ShelfOf(id))(id.Seq) }

// emptied returns the sequence numbers of a shelf's marked packs.
func (d *Disk) emptied(s pack.Shelf) (seqs []uint64) {
	marked := d.marks(s)
	for seq := s.First; seq < s.First+pack.ShelfSize; seq++ {
		if marked(seq) {
			seqs = append(seqs, seq)
		}
	}
	return seqs
}

// Empty puts empty packs in the place of some on a shelf, whether it has those or not. It works on a disk that is full.
func (d *Disk) Empty(shelf pack.Shelf, seqs ...uint64) error {
	return d.space.use(emptiedSize, replacement, func() error { return d.markEmptied(shelf, seqs) })
}

// markEmptied replaces packs' files by marks. The marks are durable before a file is removed.
func (d *Disk) markEmptied(shelf pack.Shelf, seqs []uint64) error {
	if err := os.MkdirAll(d.folder(shelf), 0o700); err != nil {
		return err
	}
	if err := errors.Join(d.writeMarks(shelf, seqs, markOf), d.syncShelf(shelf)); err != nil {
		return err
	}
	for _, seq := range seqs {
		if err := d.DeleteFile(shelf.Pack(seq)); err != nil {
			return err
		}
	}
	return nil
}

func (d *Disk) writeMarks(shelf pack.Shelf, seqs []uint64, mark func(feed.PackID) uint32) error {
	f, err := os.OpenFile(d.emptiedPath(shelf), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	for i := 0; i < len(seqs) && err == nil; i++ {
		_, err = f.WriteAt(binary.BigEndian.AppendUint32(nil, mark(shelf.Pack(seqs[i]))), markSize*int64(seqs[i]-shelf.First))
	}
	return errors.Join(err, f.Sync(), f.Close())
}

// HasFile reports whether a pack is here, and not as a mark alone.
func (d *Disk) HasFile(id feed.PackID) bool {
	_, err := os.Stat(d.Path(id))
	return err == nil
}

// DeleteFile removes a pack's file, if it has one, and leaves its mark.
func (d *Disk) DeleteFile(id feed.PackID) error {
	if err := os.Remove(d.Path(id)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
