package packetlog

import (
	"iter"
	"slices"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A restarted relay does not know how far its copy of the other relay's log is whole, and fetches all of it again.
// So a fetched block is written only if it has a packet that an earlier process has not left on the disk.

// dropRefetched releases the block of a write, and reports that, if it adds nothing to the disk.
func (s *Store) dropRefetched(w write) bool {
	earlier := s.earlierCopies(w.block)
	if len(earlier) == 0 {
		return false
	}
	stored := map[packetID]bool{}
	for _, b := range earlier {
		data, _ := s.load(b) // One that cannot be read has no packets.
		for id := range packetIDs(data) {
			stored[id] = true
		}
	}
	for id := range packetIDs(w.bytes) {
		if !stored[id] {
			return false
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.release(w.room, func(b *block) bool { return b == w.block })
	return true
}

// earlierCopies returns the blocks of earlier processes that may have the packets of a fetched one.
func (s *Store) earlierCopies(fetched *block) []*block {
	if fetched.fetchedFrom == 0 {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(fetched.room.blocks), func(b *block) bool {
		inherited := b.born == 0 && b.fetchedFrom == 0 && b.segment != nil
		overlaps := b.Source == fetched.Source && b.First <= max(fetched.Last, fetched.Arrived) && fetched.First <= max(b.Last, b.Arrived)
		return !inherited || !overlaps || b.handedIn || b.skipped
	})
}

type packetID struct {
	speaker room.Speaker
	track   trunk.Source
	video   bool
	// A straggler is logged a second time once its age is proved.
	straggler bool
	seq       int64
}

func packetIDs(data []byte) iter.Seq[packetID] {
	return func(yield func(packetID) bool) {
		for run := range runsOf(data) {
			for p := range run.Packets() {
				if !yield(packetID{run.Speaker, trunk.Source{Stream: run.Stream, Layer: p.Layer}, p.Video, p.Straggler, p.Seq}) {
					return
				}
			}
		}
	}
}
