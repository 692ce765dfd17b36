package packetlog

import (
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// Once a source's offset has passed a packet, every relay releases that packet. So a relay's copy of a source may advance the
// offset only over times for which the copy is complete. And a source that has dropped some of its own packets reports that along
// with its watermark: see [feed.LossOf].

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

// LostUpTo returns [Store.LostUpTo] if the loss may include unsaved packets that this log had from the relay's own source, and otherwise 0.
// The room clock is ahead of the loop's clock by lead.
func (l *Log) LostUpTo(own uint64, lead time.Duration) clock.Time {
	if lost := l.store.LostUpTo(); lost > max(l.began.Add(lead), l.offsets.Of(own)) {
		return lost
	}
	return 0
}

// Watermark returns the arrival time up to which an earlier process of this relay had stored all packets of its own source, or 0.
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
