package catalog

import (
	"encoding/binary"
	"slices"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A savedPage is a page as it is laid out in a pack, in every format.
type savedPage [pageSlots]struct {
	Key               Key
	Writer, Seq       uint64
	Offset, Size, CRC uint32
	Ended             clock.Time
}

var pageSize = binary.Size(savedPage{})

// The first build of format 6 saved one more byte in each slot, before Ended. No root with a timeline has that size.
var widePageSize = pageSize + pageSlots

func narrowed(wide []byte) (data []byte) {
	endedSize := binary.Size(clock.Time(0))
	for row := range slices.Chunk(wide, widePageSize/pageSlots) {
		data = slices.Concat(data, row[:len(row)-endedSize-1], row[len(row)-endedSize:])
	}
	return data
}

func (p *page) encode() []byte {
	var saved savedPage
	for i, s := range p {
		row := &saved[i]
		row.Key, row.Writer, row.Seq, row.Ended = s.Key, s.Ref.Pack.Writer, s.Ref.Pack.Seq, s.Ended
		row.Offset, row.Size, row.CRC = s.Ref.Offset, s.Ref.Size, s.Ref.CRC
	}
	data, _ := binary.Append(nil, order, &saved) // It fails only for a type of no fixed size.
	return data
}

func (p *page) decode(data []byte) error {
	if len(data) == widePageSize {
		data = narrowed(data)
	}
	var saved savedPage
	_, err := binary.Decode(data, order, &saved)
	for i, row := range saved {
		ref := feed.Ref{Pack: feed.PackID{Writer: row.Writer, Seq: row.Seq}, Offset: row.Offset, Size: row.Size, CRC: row.CRC}
		p[i] = slot{Key: row.Key, Ref: ref, Ended: row.Ended}
	}
	return err
}
