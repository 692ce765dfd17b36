package store

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

// A packSet holds some of a pack range's packs. It takes their sequence numbers, or their places in the range.
type packSet [pack.RangeSize / 64]uint64

var everyPack = packSet(slices.Repeat([]uint64{1<<64 - 1}, len(packSet{})))

func (s packSet) has(seq uint64) bool { return s[seq%pack.RangeSize/64]>>(seq%64)&1 == 1 }

func (s *packSet) set(seq uint64, in bool) {
	word, bit := &s[seq%pack.RangeSize/64], uint64(1)<<(seq%64)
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

// A summary says which rooms are in some of a pack range's packs. It is a cache of their tables, and may list more than they still hold.
// It has the rooms' keys, so a deleted recording's name does not outlast it here.
type summary struct {
	covered packSet
	rows    []summaryRow // in the order of their rooms
	unsaved bool
	touched time.Time
}

// A summaryRow has the places in the range of a room's first pack and its last.
type summaryRow struct {
	room        catalog.Key
	first, last uint16
}

func (r summaryRow) compare(other summaryRow) int { return r.room.Compare(other.room) }

// cover adds some packs' tables.
func (s *summary) cover(packs []*packVisit) {
	sorted, added := len(s.rows), map[catalog.Key]int{}
	for _, p := range packs {
		place := uint16(p.id.Seq % pack.RangeSize)
		for _, key := range p.rooms {
			i, known := added[key]
			if !known {
				i, known = slices.BinarySearchFunc(s.rows[:sorted], summaryRow{room: key}, summaryRow.compare)
			}
			if known {
				s.rows[i] = summaryRow{key, min(s.rows[i].first, place), max(s.rows[i].last, place)}
			} else {
				added[key], s.rows = len(s.rows), append(s.rows, summaryRow{key, place, place})
			}
		}
		s.covered.set(p.id.Seq, true)
		s.unsaved = true
	}
	if len(added) > 0 {
		slices.SortFunc(s.rows, summaryRow.compare)
	}
}

func (s *summary) rooms() []catalog.Key {
	keys := make([]catalog.Key, len(s.rows))
	for i, row := range s.rows {
		keys[i] = row.room
	}
	return keys
}

// uncover has the packs at some places read again.
func (s *summary) uncover(at func(place uint64) bool) {
	for place := range uint64(pack.RangeSize) {
		if s.covered.has(place) && at(place) {
			s.covered.set(place, false)
			s.unsaved = true
		}
	}
}

// forget drops some rooms, and uncovers every pack that may hold one.
func (s *summary) forget(gone []catalog.Key) {
	dropped := map[catalog.Key]bool{}
	for _, key := range gone {
		if i, found := slices.BinarySearchFunc(s.rows, summaryRow{room: key}, summaryRow.compare); found {
			s.uncover(func(place uint64) bool { return uint64(s.rows[i].first) <= place && place <= uint64(s.rows[i].last) })
			dropped[key], s.unsaved = true, true
		}
	}
	if len(dropped) > 0 {
		s.rows = slices.DeleteFunc(s.rows, func(row summaryRow) bool { return dropped[row.room] })
	}
}

// A saved summary is a checksum of all that follows, this header, and the rows.
type summaryHeader struct {
	Range pack.Range
	// RecoveryGeneration is that of the ledger. A recovery may follow a merger of backups, so no earlier summary is believed.
	RecoveryGeneration uint64
	Covered            packSet
}

const (
	checksumSize = 4
	keySize      = len(catalog.Key{})
	rowSize      = keySize + 4
)

var order = binary.BigEndian

func (s *summary) encode(packRange pack.Range, generation uint64) (data []byte, checksum uint32) {
	// This fails only for a type of no fixed size.
	data, _ = binary.Append(make([]byte, checksumSize), order, summaryHeader{packRange, generation, s.covered})
	data = slices.Grow(data, rowSize*len(s.rows))
	for _, row := range s.rows {
		data = order.AppendUint16(order.AppendUint16(append(data, row.room[:]...), row.first), row.last)
	}
	checksum = feed.Checksum(data[checksumSize:])
	order.PutUint32(data, checksum)
	return data, checksum
}

// decodeSummary returns one that covers nothing, and 0, unless data is sound and was saved for that pack range in that recovery generation.
func decodeSummary(packRange pack.Range, generation uint64, data []byte) (_ *summary, checksum uint32) {
	if len(data) < checksumSize || order.Uint32(data) == 0 || order.Uint32(data) != feed.Checksum(data[checksumSize:]) {
		return new(summary), 0
	}
	var header summaryHeader
	n, err := binary.Decode(data[checksumSize:], order, &header)
	rows := data[checksumSize+n:]
	if err != nil || header.Range != packRange || header.RecoveryGeneration != generation {
		return new(summary), 0
	}
	s := &summary{covered: header.Covered, rows: make([]summaryRow, len(rows)/rowSize)}
	for i := range s.rows {
		row := rows[i*rowSize:]
		s.rows[i] = summaryRow{catalog.Key(row), order.Uint16(row[keySize:]), order.Uint16(row[keySize+2:])}
	}
	return s, order.Uint32(data)
}

// A roomIndex leads from each room that is not known to be deleted to the pack ranges in which it has been seen.
type roomIndex struct {
	mu   sync.Mutex
	runs map[catalog.Key][]rangeRun
}

// A rangeRun is some of a writer's pack ranges in a row, by their numbers.
type rangeRun struct {
	writer      uint64
	first, last uint32
}

func (x *roomIndex) add(packRange pack.Range, rooms []catalog.Key) {
	x.mu.Lock()
	defer x.mu.Unlock()
	n := uint32(packRange.First / pack.RangeSize)
	adjoins := func(r rangeRun) bool { return r.writer == packRange.Writer && r.first <= n+1 && n <= r.last+1 }
	for _, key := range rooms {
		runs := x.runs[key]
		if i := slices.IndexFunc(runs, adjoins); i >= 0 {
			runs[i].first, runs[i].last = min(runs[i].first, n), max(runs[i].last, n)
		} else {
			x.runs[key] = append(runs, rangeRun{packRange.Writer, n, n})
		}
	}
}

// remove forgets a room, and returns its pack ranges.
func (x *roomIndex) remove(key catalog.Key) (packRanges []pack.Range) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, r := range x.runs[key] {
		for n := uint64(r.first); n <= uint64(r.last); n++ {
			packRanges = append(packRanges, pack.Range{Writer: r.writer, First: n * pack.RangeSize})
		}
	}
	delete(x.runs, key)
	return packRanges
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
