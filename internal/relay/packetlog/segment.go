package packetlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/space"
)

const (
	// Folder is the store's, within its relay's.
	Folder = "archive"
	// segmentName has a segment's number.
	segmentName = "%016x.log"
	// Once the recording has all of a block, erasedPrefix and zeros overwrite the block's data. The block stays in its batch's table. Zeros
	// alone would look like a write that the disk has lost.
	erasedPrefix = "(erased)"
)

// A segment is a file that all rooms share, so that one sync serves them all. It is batches, end to end.
//
// A batch is the size and the checksum of its table, that table, and its blocks' data. For each block the table has an
// entry and the room's name. So a start reads only the tables, and damage to a block costs only that block.
type segment struct {
	number uint64
	size   int64
	file   *os.File // while it is being written
	blocks []placement
	marked bool // see owedSuffix

	// The store's lock guards these.
	live    int  // how many of the blocks are neither released nor written anew
	skipped bool // a replay has gone on without one of them
}

// A placement is one copy of a block on the disk.
type placement struct {
	*block
	at extent
}

// An extent is where a segment has a block's data.
type extent struct {
	Offset    int64
	Size, Sum uint32
}

type entry struct {
	Summary  summary
	Extent   extent
	Lost     clock.Time // what LostUpTo is to say after a restart
	NameSize uint8
}

const batchHeader = 8

var (
	le        = binary.LittleEndian
	entrySize = binary.Size(entry{})

	errDamaged = errors.New("its checksum is wrong")
	errErased  = errors.New("it has been erased")
)

func (s *Store) pathOf(g *segment) string {
	return filepath.Join(s.dir, fmt.Sprintf(segmentName, g.number))
}

// A write is one block on its way to the disk.
type write struct {
	*block
	id     room.ID
	runs   blockData
	placed extent
	lost   clock.Time
}

// encodeBatch returns the batch of some writes that is to lie at an offset, and places each. It reuses the memory of an earlier batch.
func encodeBatch(earlier []byte, offset int64, writes []write) []byte {
	tableSize, dataSize := 0, 0
	for _, w := range writes {
		tableSize, dataSize = tableSize+entrySize+len(w.id), dataSize+w.runs.size()
	}
	batch := slices.Grow(earlier[:0], batchHeader+tableSize+dataSize)[:batchHeader+tableSize]
	table := batch[batchHeader:batchHeader]
	for i := range writes {
		w, at := &writes[i], len(batch)
		batch = w.runs.appendTo(batch)
		w.placed = extent{offset + int64(at), uint32(len(batch) - at), feed.Checksum(batch[at:])}
		table, _ = binary.Append(table, le, entry{w.summary, w.placed, w.lost, uint8(len(w.id))}) // It fails only for types of no fixed size.
		table = append(table, w.id...)
	}
	le.PutUint32(batch, uint32(len(table)))
	le.PutUint32(batch[4:], feed.Checksum(table))
	return batch
}

// scan lists the blocks of the folder's segments.
func (s *Store) scan() {
	files, _ := os.ReadDir(s.dir) // It is made with the first segment.
	intact := true
	for _, file := range files {
		g := new(segment)
		if _, err := fmt.Sscanf(file.Name(), segmentName, &g.number); err != nil || file.Name() != filepath.Base(s.pathOf(g)) {
			continue
		}
		s.segments = append(s.segments, g)
		g.marked = slices.ContainsFunc(files, func(mark os.DirEntry) bool { return mark.Name() == file.Name()+owedSuffix })
		err := s.scanSegment(g)
		intact = intact && err == nil
		switch {
		case errors.Is(err, errDamaged):
			slog.Warn("the end of a file of the packet log is torn or damaged, and is left out", "file", s.pathOf(g))
		case err != nil:
			g.live++ // It is never removed, so that a later process can try again.
			g.skipped = true
			slog.Error("a file of the packet log cannot be read; mend the disk and restart the relay", "file", s.pathOf(g), "err", err)
		}
		s.take(space.Amount{Bytes: g.size, Inodes: 1})
	}
	if !intact { // Nothing says from when the missing blocks were.
		for _, g := range s.segments {
			for _, b := range g.blocks {
				s.lost = max(s.lost, b.Arrived)
			}
		}
	}
	s.convert(files)
	s.markOwed()
}

// An empty file with a segment's name and owedSuffix says that a replay could not read some of that segment, and the feeds have gone on
// without it. Their offsets then prove nothing about the segment, so a later process hands in all of its packets.
const owedSuffix = ".owed"

// markOwed marks the segments that have been skipped. It tries again when it is next called, if the disk fails at that too.
func (s *Store) markOwed() {
	for _, g := range s.segments {
		s.mu.Lock()
		skipped := g.skipped
		s.mu.Unlock()
		if skipped && !g.marked {
			g.marked = errors.Join(os.WriteFile(s.pathOf(g)+owedSuffix, nil, 0o600), s.syncFile(s.dir)) == nil
		}
	}
}

func (s *Store) scanSegment(g *segment) error {
	file, err := os.Open(s.pathOf(g))
	if err != nil {
		return err
	}
	defer file.Close()
	if g.size, err = file.Seek(0, io.SeekEnd); err != nil {
		return err
	}
	for offset := int64(0); offset < g.size; {
		table, err := readTable(file, offset, g.size-offset)
		if err != nil {
			return err
		}
		for len(table) > 0 {
			var e entry
			if _, err := binary.Decode(table, le, &e); err != nil || entrySize+int(e.NameSize) > len(table) || e.Extent.Offset < offset {
				return errDamaged
			}
			if offset = e.Extent.Offset + int64(e.Extent.Size); offset > g.size {
				return errDamaged
			}
			b := &block{summary: e.Summary, skipped: g.marked}
			s.list(room.ID(table[entrySize:][:e.NameSize]), b)
			g.place(b, e.Extent)
			s.lost = max(s.lost, e.Lost)
			table = table[entrySize+int(e.NameSize):]
		}
	}
	return nil
}

// readTable returns that of the batch at an offset, after which the file has some bytes left.
func readTable(file *os.File, offset, left int64) ([]byte, error) {
	var header [batchHeader]byte
	if left < batchHeader {
		return nil, errDamaged
	}
	if _, err := file.ReadAt(header[:], offset); err != nil {
		return nil, err
	}
	table := extent{offset + batchHeader, le.Uint32(header[:]), le.Uint32(header[4:])}
	if table.Size == 0 || int64(table.Size) > left-batchHeader {
		return nil, errDamaged
	}
	return table.read(file)
}

func (e extent) read(file *os.File) ([]byte, error) {
	data := make([]byte, e.Size)
	if _, err := file.ReadAt(data, e.Offset); err != nil {
		return nil, err
	}
	if feed.Checksum(data) != e.Sum {
		if bytes.HasPrefix(data, []byte(erasedPrefix)) {
			return nil, errErased
		}
		return nil, errDamaged
	}
	return data, nil
}

// place notes that the segment has a block. The caller holds the store's lock.
func (g *segment) place(b *block, at extent) {
	if b.segment != nil && !b.released {
		b.segment.live--
	}
	b.segment, b.extent, g.blocks = g, at, append(g.blocks, placement{b, at})
	g.skipped = g.skipped || b.skipped
	if b.room.remains++; !b.released {
		g.live++
	}
}

// readTries is how often a block is tried before it is given up.
const readTries = 3

// load returns a block's data, from memory or from the disk. It returns none of one that has been released, or that the disk has lost.
// It fails only if a later try may succeed, as when the process has run out of file descriptors.
func (s *Store) load(b *block) ([]byte, error) {
	var err error
	for range readTries {
		s.mu.Lock()
		held, released, g, at := b.ref(), b.released, b.segment, b.extent
		s.mu.Unlock()
		data := held.bytes()
		if held.unref(); data != nil || released || g == nil {
			return data, nil
		}
		var file *os.File
		if file, err = os.Open(s.pathOf(g)); err == nil {
			data, err = at.read(file)
			if file.Close(); err == nil || errors.Is(err, errErased) {
				return data, nil
			}
		}
	}
	s.warn.Do(func() {
		slog.Error("some of a room's packet log cannot be read, and its recording may lack that", "room", b.room.id, "err", err)
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lost = max(s.lost, b.Arrived); errors.Is(err, errDamaged) || errors.Is(err, io.EOF) || errors.Is(err, os.ErrNotExist) {
		s.lose(b, int(b.Size))
		return nil, nil
	}
	return nil, err
}
