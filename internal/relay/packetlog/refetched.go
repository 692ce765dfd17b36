package packetlog

import (
	"iter"
	"slices"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A restarted relay does not know how complete its copy of the other relay's log is, so it fetches the whole log again. Of each fetched
// block it writes only the packets that an earlier process has not left on the disk.

// dropRefetched takes out of a write and its block the packets that are on the disk. It releases a block of which nothing is left.
func (s *Store) dropRefetched(w *write) {
	earlier := s.earlierCopies(w.block)
	if len(earlier) == 0 {
		return
	}
	stored := map[packetID]bool{}
	for _, b := range earlier {
		data, _ := s.load(b) // One that cannot be read has no packets.
		for id := range packetIDs(data) {
			stored[id] = true
		}
	}
	w.runs.data = filterRuns(w.runs.data, func(run trunk.Run, p *trunk.Packet) bool { return !stored[idOf(run, *p)] })
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(w.runs.data) == 0 {
		s.release(w.room, func(b *block) bool { return b == w.block })
	} else if !w.released {
		s.setData(w.block, w.runs.data)
	}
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
	// A late packet is logged a second time once its age is proved, with trunk.Packet.Straggler set. The two are not duplicates.
	straggler bool
	seq       int64
}

func idOf(run trunk.Run, p trunk.Packet) packetID {
	return packetID{run.Speaker, trunk.Source{Stream: run.Stream, Layer: p.Layer}, p.Video, p.Straggler, p.Seq}
}

func packetIDs(data []byte) iter.Seq[packetID] {
	return func(yield func(packetID) bool) {
		for run := range runsOf(data) {
			for p := range run.Packets() {
				if !yield(idOf(run, p)) {
					return
				}
			}
		}
	}
}
