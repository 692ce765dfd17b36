package pack

import (
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/room"
)

// Erase returns a pack without the entries of the rooms that are gone. Each gives
// way to as many zeros, with no label, so that the others' Refs still hold. It
// also reports whether any entry is left; if none is, the pack is only an empty
// table. It refuses a damaged pack, and changes data.
func Erase(id feed.PackID, data []byte, gone func(room.ID) bool) (erased []byte, left bool, err error) {
	if err := Verify(id, data); err != nil {
		return nil, false, err
	}
	entries, _ := Contents(id, data)
	b := NewBuilder(id)
	for _, e := range entries {
		if e.Kind == Erased || gone(e.Room) {
			clear(Slice(data, e.Ref))
			e.Label = Label{Kind: Erased}
		} else {
			left = true
		}
		b.Add(e.Label, Slice(data, e.Ref))
	}
	if !left {
		b = NewBuilder(id)
	}
	chunks := b.Finish().Chunks
	return append(data[:b.Size()], chunks[len(chunks)-1]...), left, nil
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
