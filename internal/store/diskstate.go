package store

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/store/disk"
)

// diskState is what the chores remember of the disk. None of it outlives the
// process, so a store trusts nothing about a disk that it starts on.
type diskState struct {
	mu sync.Mutex
	// reach is, for each writer, one past the highest pack that has been here.
	reach map[uint64]uint64
	// audited is, for each writer, how many of its packs have been audited. again holds its pack ranges among those that need another audit.
	audited map[uint64]uint64
	again   map[uint64]map[pack.Range]bool
	damaged map[feed.PackID]bool
	// finds counts the damaged packs ever found.
	finds int
}

// take starts the stock from what is on d.
func (s *diskState) take(d *disk.Disk) error {
	s.reach, s.audited, s.damaged = map[uint64]uint64{}, map[uint64]uint64{}, map[feed.PackID]bool{}
	s.again = map[uint64]map[pack.Range]bool{}
	packRanges, err := d.Ranges()
	if err != nil {
		return fmt.Errorf("list the packs on the disk: %w", err)
	}
	last := map[uint64]uint64{}
	for _, packRange := range packRanges {
		last[packRange.Writer] = max(last[packRange.Writer], packRange.First)
	}
	for writer, first := range last {
		seqs, err := d.List(pack.Range{Writer: writer, First: first})
		if err != nil {
			return fmt.Errorf("list the packs on the disk: %w", err)
		}
		if s.reach[writer] = first; len(seqs) > 0 {
			s.reach[writer] = seqs[len(seqs)-1] + 1
		}
	}
	return nil
}

// added notes a new pack. It may be a void one that comes after the audit.
func (s *diskState) added(id feed.PackID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reach[id.Writer] = max(s.reach[id.Writer], id.Seq+1)
	s.doubt(pack.RangeOf(id))
}

func (s *diskState) hasHeldPacks() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.reach) > 0
}

func (s *diskState) reachOf(writer uint64) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.reach[writer]
}

// startAudit returns those of a writer's pack ranges with settled packs that need an audit, and counts
// them as done: whatever happens to one meanwhile then calls for another.
func (s *diskState) startAudit(writer, settled uint64) []pack.Range {
	s.mu.Lock()
	defer s.mu.Unlock()
	due := slices.AppendSeq(rangesOf(writer, s.audited[writer], settled), maps.Keys(s.again[writer]))
	s.audited[writer] = settled
	delete(s.again, writer)
	slices.SortFunc(due, func(a, b pack.Range) int { return cmp.Compare(a.First, b.First) })
	return slices.DeleteFunc(slices.Compact(due), func(packRange pack.Range) bool { return packRange.First >= settled })
}

func (s *diskState) auditAgain(packRange pack.Range) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.doubt(packRange)
}

// doubt is auditAgain for a caller who holds the lock.
func (s *diskState) doubt(packRange pack.Range) {
	if s.again[packRange.Writer] == nil {
		s.again[packRange.Writer] = map[pack.Range]bool{}
	}
	s.again[packRange.Writer][packRange] = true
}

func (s *diskState) auditAllBut(packRanges []pack.Range) {
	spared := map[pack.Range]bool{}
	for _, packRange := range packRanges {
		spared[packRange] = true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for writer, end := range s.audited {
		for _, packRange := range rangesOf(writer, 0, end) {
			if !spared[packRange] {
				s.doubt(packRange)
			}
		}
	}
}

// spoiled notes a damaged pack, and reports whether that is news.
func (s *diskState) spoiled(id feed.PackID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.damaged[id] {
		return false
	}
	s.damaged[id] = true
	s.finds++
	s.doubt(pack.RangeOf(id))
	return true
}

// cleared notes that a pack has been replaced or deleted.
func (s *diskState) cleared(id feed.PackID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.damaged, id)
}

func (s *diskState) isDamaged(id feed.PackID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.damaged[id]
}

func (s *diskState) damageFound() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.finds
}
