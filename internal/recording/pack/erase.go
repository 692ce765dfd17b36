package pack

import (
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

// Erase returns a pack without the entries of the rooms that are gone. Each gives
// way to as many zeros, with no label, so that the others' Refs still hold. It
// also reports whether any entry is left; if none is, the pack is only an empty
// table. It changes data.
//
// An entry that is damaged and not erased stays damaged, and is reported beside the result. If the table is damaged, there is no result.
func Erase(id feed.PackID, data []byte, gone func(room.ID) bool) (erased []byte, left bool, err error) {
	entries, err := Contents(id, data)
	if err != nil {
		return nil, false, err
	}
	b := NewBuilder(id)
	for _, e := range entries {
		if e.Kind == Erased || gone(e.Room) {
			clear(Slice(data, e.Ref))
			b.Add(Label{Kind: Erased}, Slice(data, e.Ref))
		} else {
			b.add(e.Label, Slice(data, e.Ref), e.Ref.CRC)
			left = true
		}
	}
	if !left {
		b = NewBuilder(id)
	}
	chunks := b.Finish().Chunks
	erased = append(data[:b.Size()], chunks[len(chunks)-1]...)
	return erased, left, Verify(id, erased)
}

// Holes returns the runs of a pack that have been erased, which need take no space.
func Holes(id feed.PackID, data []byte) []feed.Ref {
	entries, _ := Contents(id, data)
	var holes []feed.Ref
	for i, e := range entries {
		switch {
		case e.Kind != Erased:
		case i > 0 && entries[i-1].Kind == Erased:
			holes[len(holes)-1].Size += e.Ref.Size
		default:
			holes = append(holes, feed.Ref{Pack: id, Offset: e.Ref.Offset, Size: e.Ref.Size})
		}
	}
	return holes
}
