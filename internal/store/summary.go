package store

import (
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/store/catalog"
	"kiteline.dev/kiteline/internal/store/pack"
)

// A packSet holds some of a shelf's packs. It takes their sequence numbers, or their places on the shelf.
type packSet [pack.ShelfSize / 64]uint64

var everyPack = packSet(slices.Repeat([]uint64{1<<64 - 1}, len(packSet{})))

func (s packSet) has(seq uint64) bool { return s[seq%pack.ShelfSize/64]>>(seq%64)&1 == 1 }

func (s *packSet) set(seq uint64, in bool) {
	word, bit := &s[seq%pack.ShelfSize/64], uint64(1)<<(seq%64)
	if *word &^= bit; in {
		*word |= bit
	}
}

func (s packSet) union(other packSet) packSet {
	for i, word := range other {
		s[i] |= word
	}
	return s
}

// A summary says which rooms are in some of a shelf's packs. It is a cache of their tables, and may list more than they still hold.
// It has the rooms' keys, so a deleted recording's name does not outlast it here.
type summary struct {
	covered packSet
	rooms   map[catalog.Key]extent
	unsaved bool
	touched time.Time
}

// An extent is the places on a shelf of a room's first pack and its last.
type extent struct{ First, Last uint16 }

// cover adds a pack's table.
func (s *summary) cover(seq uint64, rooms []catalog.Key) {
	place := uint16(seq % pack.ShelfSize)
	for _, key := range rooms {
		e, known := s.rooms[key]
		if !known {
			e.First = place
		}
		s.rooms[key] = extent{min(e.First, place), max(e.Last, place)}
	}
	s.covered.set(seq, true)
	s.unsaved = true
}

// uncover has the packs at some places read again.
func (s *summary) uncover(at func(place uint64) bool) {
	for place := range uint64(pack.ShelfSize) {
		if s.covered.has(place) && at(place) {
			s.covered.set(place, false)
			s.unsaved = true
		}
	}
}

// forget drops some rooms, and uncovers every pack that may hold one.
func (s *summary) forget(gone map[catalog.Key]bool) {
	for key, e := range s.rooms {
		if gone[key] {
			s.uncover(func(place uint64) bool { return uint64(e.First) <= place && place <= uint64(e.Last) })
			delete(s.rooms, key)
		}
	}
}

// A saved summary is a checksum of all that follows, a header, and a row for each room.
type (
	summaryHeader struct {
		Shelf pack.Shelf
		// Lineage is that of the ledger. A recovery may follow a merger of backups, so no earlier summary is believed.
		Lineage uint64
		Covered packSet
	}
	summaryRow struct {
		Room   catalog.Key
		Extent extent
	}
)

const checksumSize = 4

func (s *summary) encode(shelf pack.Shelf, lineage uint64) []byte {
	rows := make([]summaryRow, 0, len(s.rooms))
	for key, e := range s.rooms {
		rows = append(rows, summaryRow{key, e})
	}
	// These fail only for a type of no fixed size.
	data, _ := binary.Append(make([]byte, checksumSize), binary.BigEndian, summaryHeader{shelf, lineage, s.covered})
	data, _ = binary.Append(data, binary.BigEndian, rows)
	binary.BigEndian.PutUint32(data, feed.Checksum(data[checksumSize:]))
	return data
}

// decodeSummary returns one that covers nothing, unless data is sound and was saved for that shelf in that lineage.
func decodeSummary(shelf pack.Shelf, lineage uint64, data []byte) *summary {
	s := &summary{rooms: map[catalog.Key]extent{}}
	if len(data) < checksumSize || binary.BigEndian.Uint32(data) != feed.Checksum(data[checksumSize:]) {
		return s
	}
	var header summaryHeader
	n, err := binary.Decode(data[checksumSize:], binary.BigEndian, &header)
	if err != nil || header.Shelf != shelf || header.Lineage != lineage {
		return s
	}
	data = data[checksumSize+n:]
	rows := make([]summaryRow, len(data)/binary.Size(summaryRow{}))
	_, _ = binary.Decode(data, binary.BigEndian, rows) // It fails only if data is too short.
	for _, row := range rows {
		s.rooms[row.Room] = row.Extent
	}
	s.covered = header.Covered
	return s
}

// A roomIndex leads from each room that is not deleted to the shelves on which it has been seen.
type roomIndex struct {
	mu   sync.Mutex
	runs map[catalog.Key][]shelfRun
}

// A shelfRun is some of a writer's shelves in a row, by their numbers.
type shelfRun struct {
	writer      uint64
	first, last uint32
}

func (x *roomIndex) add(shelf pack.Shelf, rooms iter.Seq[catalog.Key]) {
	x.mu.Lock()
	defer x.mu.Unlock()
	n := uint32(shelf.First / pack.ShelfSize)
	adjoins := func(r shelfRun) bool { return r.writer == shelf.Writer && r.first <= n+1 && n <= r.last+1 }
	for key := range rooms {
		runs := x.runs[key]
		if i := slices.IndexFunc(runs, adjoins); i >= 0 {
			runs[i].first, runs[i].last = min(runs[i].first, n), max(runs[i].last, n)
		} else {
			x.runs[key] = append(runs, shelfRun{shelf.Writer, n, n})
		}
	}
}

// remove forgets a room, and returns its shelves.
func (x *roomIndex) remove(key catalog.Key) (shelves []pack.Shelf) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, r := range x.runs[key] {
		for n := uint64(r.first); n <= uint64(r.last); n++ {
			shelves = append(shelves, pack.Shelf{Writer: r.writer, First: n * pack.ShelfSize})
		}
	}
	delete(x.runs, key)
	return shelves
}

// unknown returns those of some rooms that the index does not hold, each once.
func (x *roomIndex) unknown(rooms []catalog.Key) []catalog.Key {
	x.mu.Lock()
	defer x.mu.Unlock()
	found := map[catalog.Key]bool{}
	for _, key := range rooms {
		if x.runs[key] == nil {
			found[key] = true
		}
	}
	return slices.Collect(maps.Keys(found))
}
