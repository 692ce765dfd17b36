package store

import (
	"fmt"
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
	// audited holds the shelves that were in order when last audited, and how far
	// the ledger had settled them then.
	audited map[pack.Shelf]uint64
	damaged map[feed.PackID]bool
	// finds counts the damaged packs ever found.
	finds int
}

// take starts the stock from what is on d.
func (s *stock) take(d *disk.Disk) error {
	s.reach, s.audited, s.damaged = map[uint64]uint64{}, map[pack.Shelf]uint64{}, map[feed.PackID]bool{}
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
	delete(s.audited, pack.ShelfOf(id))
}

func (s *stock) reachOf(writer uint64) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.reach[writer]
}

// startAudit reports whether a shelf needs an audit up to end, and if so counts
// it as done: whatever happens to the shelf meanwhile then calls for another.
func (s *stock) startAudit(shelf pack.Shelf, end uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	due := s.audited[shelf] < end
	s.audited[shelf] = end
	return due
}

func (s *stock) auditAgain(shelf pack.Shelf) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.audited, shelf)
}

func (s *stock) auditAllBut(shelves []pack.Shelf) {
	s.mu.Lock()
	defer s.mu.Unlock()
	kept := map[pack.Shelf]uint64{}
	for _, shelf := range shelves {
		if end, ok := s.audited[shelf]; ok {
			kept[shelf] = end
		}
	}
	s.audited = kept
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
	delete(s.audited, pack.ShelfOf(id))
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
