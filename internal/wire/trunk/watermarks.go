package trunk

import (
	"maps"
	"sync"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// copies holds a relay's last Copied and Covered for each source. The relay bounds their number.
type copies struct {
	mu              sync.Mutex
	copied, covered map[uint64]clock.Time
}

func (c *copies) set(kind Kind, source uint64, upTo clock.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.copied == nil {
		c.copied, c.covered = map[uint64]clock.Time{}, map[uint64]clock.Time{}
	}
	if kind == Copied {
		c.copied[source] = upTo
	} else {
		c.covered[source] = upTo
	}
}

// Source returns the ID of the source that the relay has last said it is, or 0.
func (s *Subscription) Source() uint64 { return s.source.Load() }

// Covered returns up to when a part that has had this subscription's packets need not wait for another source, or 0.
func (s *Subscription) Covered(source uint64) clock.Time {
	s.copies.mu.Lock()
	defer s.copies.mu.Unlock()
	return min(s.copies.covered[source], s.UpTo())
}

// Watermark returns the time before which all that reached a source has been delivered by this subscription, or 0.
func (s *Subscription) Watermark(source uint64) clock.Time {
	if s.request.Scope != Copies {
		if source == s.Source() {
			return s.UpTo()
		}
		return 0
	}
	s.copies.mu.Lock()
	defer s.copies.mu.Unlock()
	return min(s.copies.copied[source], s.UpTo())
}

// Watermarks yields the watermark of each source that the subscription delivers.
func (s *Subscription) Watermarks(yield func(source uint64, upTo clock.Time) bool) {
	if s.request.Scope != Copies {
		if source := s.Source(); source != 0 {
			yield(source, s.UpTo())
		}
		return
	}
	s.copies.mu.Lock()
	copied := maps.Clone(s.copies.copied)
	s.copies.mu.Unlock()
	for source, upTo := range copied {
		if !yield(source, min(upTo, s.UpTo())) {
			return
		}
	}
}
