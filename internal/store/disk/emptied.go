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

// markEmptied replaces a pack's file by a mark. The mark is durable before the file is removed.
func (d *Disk) markEmptied(id feed.PackID) error {
	shelf := pack.ShelfOf(id)
	if err := os.MkdirAll(d.folder(shelf), 0o700); err != nil {
		return err
	}
	if err := errors.Join(d.writeMark(id, markOf(id)), d.syncShelf(shelf)); err != nil {
		return err
	}
	if err := os.Remove(d.Path(id)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (d *Disk) writeMark(id feed.PackID, mark uint32) error {
	shelf := pack.ShelfOf(id)
	f, err := os.OpenFile(d.emptiedPath(shelf), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(binary.BigEndian.AppendUint32(nil, mark), markSize*int64(id.Seq-shelf.First))
	return errors.Join(err, f.Sync(), f.Close())
}
