package packetlog

import (
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A source's offset makes every relay let go of that source's packets. So a copy may move the offset only where it is complete,
// and a source that has dropped some of its own packets says so with its watermark: see [feed.LossOf].

// lose notes that a block has lost so many bytes, if any. The caller holds the store's lock.
func (s *Store) lose(b *block, bytes int) {
	if bytes > 0 {
		s.counts.Dropped += int64(bytes)
		s.lost = max(s.lost, b.Arrived)
	}
}

// LostUpTo returns the latest arrival of any packet, of any room, that the store may have dropped or failed to read. The store may be nil.
func (s *Store) LostUpTo() clock.Time {
	if s == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lost
}

// LostUpTo is the store's, if that may concern packets of the relay's own source that the log has had and that
// are not saved. Otherwise it is 0. The room clock is ahead of the loop's by lead.
func (l *Log) LostUpTo(own uint64, lead time.Duration) clock.Time {
	if lost := l.store.LostUpTo(); lost > max(l.began.Add(lead), l.offsets.Of(own)) {
		return lost
	}
	return 0
}

// Watermark returns up to when an earlier run of this relay had stored what it received as a source, or 0.
func (s *Store) Watermark(id room.ID, source uint64) (upTo clock.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.rooms[id] == nil {
		return 0
	}
	var arrived clock.Time
	for _, b := range s.rooms[id].blocks {
		if b.Source != source || b.quarantined() {
			continue
		}
		// After a full block, other speakers' packets of the same time are in the next, which the process may not have written.
		if arrived = max(arrived, b.Arrived); b.Size < blockSize {
			upTo = arrived
		}
	}
	return upTo
}
