package pack

import "kiteline.dev/kiteline/internal/recording/feed"

// RangeSize packs of one writer are under two minutes' worth, and quick to list.
const RangeSize = 1024

// A Range is a run of one writer's packs. It is the unit in which a store lays
// out, lists and checks what it holds, so that none of that grows with the disk.
type Range struct {
	Writer uint64
	First  uint64 // a multiple of RangeSize
}

// RangeOf returns the pack range that a pack belongs to.
func RangeOf(id feed.PackID) Range { return Range{id.Writer, id.Seq - id.Seq%RangeSize} }

// Pack returns the ID of pack number seq of the range's writer.
func (s Range) Pack(seq uint64) feed.PackID { return feed.PackID{Writer: s.Writer, Seq: seq} }
