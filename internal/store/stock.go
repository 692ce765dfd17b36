package store

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/store/disk"
	"kiteline.dev/kiteline/internal/store/pack"
)

// stock is what the chores remember of the disk. None of it outlives the
// process, so a store trusts nothing about a disk that it starts on.
type stock struct {
	mu sync.Mutex
	// reach is, for each writer, one past the highest pack that has been here.
	reach map[uint64]uint64
	// audited is, for each writer, how many of its packs have been audited. again holds its shelves among those that need another audit.
	audited map[uint64]uint64
	again   map[uint64]map[pack.Shelf]bool
	damaged map[feed.PackID]bool
	// finds counts the damaged packs ever found.
	finds int
}

// take starts the stock from what is on d.
func (s *stock) take(d *disk.Disk) error {
	s.reach, s.audited, s.damaged = map[uint64]uint64{}, map[uint64]uint64{}, map[feed.PackID]bool{}
	s.again = map[uint64]map[pack.Shelf]bool{}
	shelves, err := d.Shelves()
	if err != nil {
		return fmt.Errorf("list the packs on the disk: %w", err)
	}
	last := map[uint64]uint64{}
	for _, shelf := range shelves {
		last[shelf.Writer] = max(last[shelf.Writer], shelf.First)
	}
	for writer, first := range last {
		seqs, err := d.List(pack.Shelf{Writer: writer, First: first})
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
func (s *stock) added(id feed.PackID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reach[id.Writer] = max(s.reach[id.Writer], id.Seq+1)
	s.doubt(pack.ShelfOf(id))
}

func (s *stock) reachOf(writer uint64) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.reach[writer]
}

// startAudit returns those of a writer's shelves with settled packs that need an audit, and counts
// them as done: whatever happens to one meanwhile then calls for another.
func (s *stock) startAudit(writer, settled uint64) []pack.Shelf {
	s.mu.Lock()
	defer s.mu.Unlock()
	due := slices.AppendSeq(shelvesOf(writer, s.audited[writer], settled), maps.Keys(s.again[writer]))
	s.audited[writer] = settled
	delete(s.again, writer)
	slices.SortFunc(due, func(a, b pack.Shelf) int { return cmp.Compare(a.First, b.First) })
	return slices.DeleteFunc(slices.Compact(due), func(shelf pack.Shelf) bool { return shelf.First >= settled })
}

func (s *stock) auditAgain(shelf pack.Shelf) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.doubt(shelf)
}

// doubt is auditAgain for a caller who holds the lock.
func (s *stock) doubt(shelf pack.Shelf) {
	if s.again[shelf.Writer] == nil {
		s.again[shelf.Writer] = map[pack.Shelf]bool{}
	}
	s.again[shelf.Writer][shelf] = true
}

func (s *stock) auditAllBut(shelves []pack.Shelf) {
	spared := map[pack.Shelf]bool{}
	for _, shelf := range shelves {
		spared[shelf] = true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for writer, end := range s.audited {
		for _, shelf := range shelvesOf(writer, 0, end) {
			if !spared[shelf] {
				s.doubt(shelf)
			}
		}
	}
}

// spoiled notes a damaged pack, and reports whether that is news.
func (s *stock) spoiled(id feed.PackID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.damaged[id] {
		return false
	}
	s.damaged[id] = true
	s.finds++
	s.doubt(pack.ShelfOf(id))
	return true
}

// cleared notes that a pack has been replaced or deleted.
func (s *stock) cleared(id feed.PackID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.damaged, id)
}

func (s *stock) isDamaged(id feed.PackID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.damaged[id]
}

func (s *stock) damageFound() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.finds
}
