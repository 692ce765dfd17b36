package packetlog

import (
	"maps"
	"slices"
	"sync/atomic"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// The tail has already synced the packets of the relay's own source. So the store defers writing their blocks for as long as the tail
// covers them. Most blocks are saved within that time, and are never written. The others are written before the tail's files are removed,
// or as soon as the tail fails a write or a sync that may concern them. See journal/late-commits.md.

// deferredDivisor sets the part of the store's memory that deferred blocks may take.
const deferredDivisor = 4

// deferredBlocks is the store's account of the blocks whose write is deferred. Each room lists its own.
type deferredBlocks struct {
	// uncovered is the time on the loops' clock up to which the tail is not relied on. The store's lock guards it.
	uncovered clock.Time
	memory    atomic.Int64
	// offered counts the bytes of the relay's own source that have fallen overdue in the tail's present generation.
	// It leaves out the rooms that have blocks in segments, whose commits are too late for the tail to spare them a write.
	offered atomic.Int64
}

// queue has a new block written, now or later. The caller holds the store's lock.
func (s *Store) queue(b *block) {
	r := b.room
	if b.tailed != 0 && r.remains == 0 {
		s.deferred.offered.Add(int64(b.size()))
	}
	if s.deferred.memory.Load()+b.memory() > s.memory/deferredDivisor {
		b.tailed = 0
	}
	if !b.original || len(r.deferred) == 0 && !s.tailCovers(b) {
		s.queueWrite(b)
		return
	}
	r.deferred = append(r.deferred, b)
	if s.deferred.memory.Add(b.memory()); !s.tailCovers(b) || !s.tailCovers(r.deferred[0]) {
		s.queueUncovered(r)
	}
}

func (s *Store) queueWrite(b *block) {
	s.whole = append(s.whole, b)
	wake(s.wakeWriter)
}

func (s *Store) tailCovers(b *block) bool { return b.tailed > s.deferred.uncovered }

// queueUncovered queues for writing those of a room's deferred blocks that the tail does not cover, and that a mixer may need as media or
// as context. The needed blocks before them are queued too, since [Store.Watermark] assumes that a source's blocks reach the disk in order.
func (s *Store) queueUncovered(r *roomLog) {
	uncovered, context := uint64(0), never
	for _, b := range r.deferred {
		if !s.tailCovers(b) {
			uncovered = b.serial
		}
		if r.needs(b) {
			context = min(context, b.context)
		}
	}
	s.undefer(r, func(b *block) bool {
		due := b.serial <= uncovered && (r.needs(b) || b.Last >= context)
		if due {
			s.queueWrite(b)
		}
		return due
	})
}

// undefer takes some blocks off a room's list of deferred ones.
func (s *Store) undefer(r *roomLog, which func(*block) bool) {
	r.deferred = slices.DeleteFunc(r.deferred, func(b *block) bool {
		if !which(b) {
			return false
		}
		s.deferred.memory.Add(-b.memory())
		return true
	})
}

// uncover sets the time up to which the store does not rely on the tail. It takes the store's lock for one room at a time,
// so as not to hold up the loops.
func (s *Store) uncover(upTo clock.Time) {
	var rooms []*roomLog
	s.mu.Lock()
	if upTo > s.deferred.uncovered {
		rooms = slices.Collect(maps.Values(s.rooms))
	}
	s.deferred.uncovered = upTo
	s.mu.Unlock()
	for _, r := range rooms {
		s.mu.Lock()
		s.queueUncovered(r)
		s.mu.Unlock()
	}
}
