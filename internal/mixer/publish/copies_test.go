package publish

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/room"
)

// A shelf is a spool that all mixers share.
type shelf struct {
	copies []Copy
	away   bool
	full   bool
}

func (s *shelf) Put(copies []Copy) bool {
	s.copies = append(s.copies, copies...)
	return s.full
}

func (s *shelf) Load(_ context.Context, keys []Key) (map[Key][]byte, bool) {
	found := map[Key][]byte{}
	for _, c := range s.copies {
		if !s.away && slices.Contains(keys, c.Key()) {
			found[c.Key()] = c.Data
		}
	}
	return found, s.away
}

func (s *shelf) Get(_ context.Context, from map[room.ID]feed.Part, _ time.Duration) ([]Copy, time.Duration) {
	if s.away {
		return nil, 5 * time.Second
	}
	copies := slices.Clone(s.copies)
	for i, c := range copies {
		if c.Number >= from[c.Room]+feed.Part(Window) {
			copies[i].Data = nil
		}
	}
	return copies, 0
}

// inAnOutage returns a mixer that has committed one part of its room, and whose stores are now down.
func inAnOutage(t *testing.T) (*world, *mixer) {
	w := newWorld(t)
	m := w.mixer(1, 1, "red")
	m.UseSpool(new(shelf))
	m.want("red resume 0")
	m.add("red", "a")
	m.want("red committed 1")
	w.storesDown, w.now = true, w.now.Add(10*time.Second)
	return w, m
}

func (m *mixer) successor(epoch uint64) *mixer {
	next := m.w.mixer(epoch, epoch, "red")
	next.UseSpool(m.spool)
	return next
}

func TestABacklogOutlivesOneMixerAfterAnother(t *testing.T) {
	w, m := inAnOutage(t)
	m.add("red", "bcde")
	m.want("")
	m = m.successor(2)
	m.want("red resume 5")
	m.add("red", "fg")
	m.want("")
	m = m.successor(3)
	m.want("red resume 7")
	w.storesDown = false
	m.want("red committed 7")
	w.wantFeed("red", "^abcdefg")
}

func TestASuccessorWaitsAWhileForMixersThatAreAway(t *testing.T) {
	_, m := inAnOutage(t)
	m.add("red", "bcde")
	m.want("")
	m.spool.(*shelf).away = true
	patient := m.successor(2)
	for range 4 {
		patient.want("")
	}
	m.spool.(*shelf).away = false
	patient.want("red resume 5")

	m.spool.(*shelf).away = true
	m = m.successor(3)
	for range 5 {
		m.want("")
	}
	m.want("red resume 1")
}

// A room whose window is full adds no part, so the publisher is polled only when it asks to be.
func TestAFullBacklogThatWasAdoptedDrainsByItself(t *testing.T) {
	w, m := inAnOutage(t)
	m.add("red", strings.Repeat("b", Window))
	m.want("")
	w.storesDown, m = false, m.successor(2)
	for jobs, wake := m.Poll(w.now); len(jobs) > 0 || wake != 0; jobs, wake = m.Poll(w.now) {
		if m.run(jobs...); len(jobs) == 0 {
			w.now = wake
		}
	}
	w.wantFeed("red", "^a"+strings.Repeat("b", Window))
}

func TestCopiesAreFencedLikeOtherParts(t *testing.T) {
	w, m := inAnOutage(t)
	m.add("red", "bcd")
	m.want("")
	m.add("red", "e") // Its copy says that the parts before have been cleared.
	w.kick("red")
	m.run(m.copyBacklogs(w.now.Add(copyInterval)))
	w.storesDown = false
	m = m.successor(2)
	m.want("red resume 5, red resume 4, red committed 4")
	w.wantFeed("red", "^abcd")
}

func TestOnlyCopiesThatContinueEachOtherAreAdopted(t *testing.T) {
	w, m := inAnOutage(t)
	m.add("red", "bcdefg")
	w.kickAt("red", 1, 3)
	m.run(m.copyBacklogs(w.now))
	m.want("red resume 3")
	m.add("red", "DE")
	m.want("")
	m.successor(2).want("red resume 5") // f and g would not decode after E.
}

func TestASecondSuccessorAdoptsWhatTheFirstComposedAgain(t *testing.T) {
	w, m := inAnOutage(t)
	for range 5 { // The first mixer has had more turns than the second will.
		m.Claim(m.feeds["red"].bid, nil)
		m.want("red resume 1")
	}
	m.add("red", "bcdefg")
	m.run(m.copyBacklogs(w.now.Add(copyInterval)))
	w.kickAt("red", 1, 4)
	m = m.successor(2)
	m.want("red resume 7")
	m.want("red resume 4")
	m.add("red", "EFGHI")
	m.want("")
	w.storesDown = false
	m.successor(3).drain()
	w.wantFeed("red", "^abcdEFGHI")
}

func TestAMixerThatHandsARoomOverRecordsUntilItIsClaimed(t *testing.T) {
	w, m := inAnOutage(t)
	w.storesDown = false
	m.HandOver("red")
	m.add("red", "bcde")
	m.want("")
	m.successor(2).want("red resume 5, red committed 5")
	m.want("red deposed 5")
	w.wantFeed("red", "^abcde")
}
