package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

// The ledger goes on counting a pack after all of its recordings are deleted, so a store must
// still hold it, or it would try to restore it for ever. A file for each such pack would never
// give back its inode. So each pack range has one file with a four-byte slot for each pack, and a
// pack whose slot has a tombstone reads as an empty table. If a pack has a file too, the file counts.
const (
	emptiedName   = "emptied"
	tombstoneSize = 4
	emptiedSize   = tombstoneSize * pack.RangeSize
)

func emptyPack(id feed.PackID) []byte { return bytes.Join(pack.NewBuilder(id).Finish().Chunks, nil) }

// tombstoneOf returns the tombstone for a pack's slot. It is a checksum and never zero, so rot can only
// remove a tombstone, after which the pack is restored from another store.
func tombstoneOf(id feed.PackID) uint32 { return feed.Checksum([]byte(id.String())) | 1 }

func (d *Disk) emptiedPath(s pack.Range) string { return filepath.Join(d.folder(s), emptiedName) }

// tombstones returns a test for whether a pack of the pack range is marked. Slots that cannot be read are not.
func (d *Disk) tombstones(s pack.Range) func(seq uint64) bool {
	slots, _ := os.ReadFile(d.emptiedPath(s))
	return func(seq uint64) bool {
		at := tombstoneSize * int(seq-s.First)
		return at+tombstoneSize <= len(slots) && binary.BigEndian.Uint32(slots[at:]) == tombstoneOf(s.Pack(seq))
	}
}

func (d *Disk) isEmptied(id feed.PackID) bool { return d.tombstones(pack.RangeOf(id))(id.Seq) }

// emptied returns the sequence numbers of a pack range's marked packs.
func (d *Disk) emptied(s pack.Range) (seqs []uint64) {
	hasTombstone := d.tombstones(s)
	for seq := s.First; seq < s.First+pack.RangeSize; seq++ {
		if hasTombstone(seq) {
			seqs = append(seqs, seq)
		}
	}
	return seqs
}

// Empty puts empty packs in the place of some in a pack range, whether it has those or not. It works on a disk that is full.
func (d *Disk) Empty(packRange pack.Range, seqs ...uint64) error {
	err := d.space.use(emptiedSize, replacement, func() error { return d.markEmptied(packRange, seqs) })
	if err != nil {
		return err
	}
	_, err = d.removeFromOverflow(func(id feed.PackID) bool { return pack.RangeOf(id) == packRange && slices.Contains(seqs, id.Seq) })
	return errors.Join(err, d.unlink(packRange, seqs)) // One may have left the overflow meanwhile.
}

// markEmptied replaces packs' files by tombstones. The tombstones are durable before a file is removed.
func (d *Disk) markEmptied(packRange pack.Range, seqs []uint64) error {
	if err := os.MkdirAll(d.folder(packRange), 0o700); err != nil {
		return err
	}
	if err := errors.Join(d.writeTombstones(packRange, seqs, tombstoneOf), d.syncRange(packRange)); err != nil {
		return err
	}
	return d.unlink(packRange, seqs) // The reserve takes back at once what this frees.
}

func (d *Disk) writeTombstones(packRange pack.Range, seqs []uint64, tombstone func(feed.PackID) uint32) error {
	f, err := os.OpenFile(d.emptiedPath(packRange), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	for i := 0; i < len(seqs) && err == nil; i++ {
		_, err = f.WriteAt(binary.BigEndian.AppendUint32(nil, tombstone(packRange.Pack(seqs[i]))), tombstoneSize*int64(seqs[i]-packRange.First))
	}
	return errors.Join(err, f.Sync(), f.Close())
}

// HasFile reports whether a pack is here, and not as a tombstone alone.
func (d *Disk) HasFile(id feed.PackID) bool {
	overflowed, _ := d.overflowed()
	_, err := os.Stat(d.Path(id))
	return err == nil || overflowed[id] != nil
}

// DeleteFile removes a pack's bytes, if they are here, and leaves its tombstone.
func (d *Disk) DeleteFile(id feed.PackID) error {
	_, err := d.removeFromOverflow(func(held feed.PackID) bool { return held == id })
	return errors.Join(err, d.unlink(pack.RangeOf(id), []uint64{id.Seq}))
}

func (d *Disk) unlink(packRange pack.Range, seqs []uint64) error {
	for _, seq := range seqs {
		if err := os.Remove(d.Path(packRange.Pack(seq))); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
