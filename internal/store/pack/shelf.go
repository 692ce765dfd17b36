package pack

import "kiteline.dev/kiteline/internal/feed"

// ShelfSize packs of one writer are under two minutes' worth, and quick to list.
const ShelfSize = 1024

// A Shelf is a run of one writer's packs. It is the unit in which a store lays
// out, lists and checks what it holds, so that none of that grows with the disk.
type Shelf struct {
	Writer uint64
	First  uint64 // a multiple of ShelfSize
}

// ShelfOf returns the shelf that a pack belongs on.
func ShelfOf(id feed.PackID) Shelf { return Shelf{id.Writer, id.Seq - id.Seq%ShelfSize} }

// Pack returns the ID of the shelf's writer's pack number seq.
func (s Shelf) Pack(seq uint64) feed.PackID { return feed.PackID{Writer: s.Writer, Seq: seq} }
