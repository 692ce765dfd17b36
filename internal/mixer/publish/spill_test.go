package publish

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// record adds ten windows of parts, as slowly as a room would, and returns them.
func (m *mixer) record() string {
	letters := strings.Repeat("bcdefghijklmnopqrstu", Window/2)
	for some := range slices.Chunk([]byte(letters), 10) {
		m.add("red", string(some))
		m.want("")
	}
	return letters
}

// drain lets the stores come back, and runs the mixer until it asks for no more polls, or for a minute.
func (m *mixer) drain() {
	m.w.storesDown = false
	for end := m.w.now.Add(600 * packInterval); m.w.now < end; {
		jobs, wake := m.Poll(m.w.now)
		if m.run(jobs...); len(jobs) == 0 {
			if wake == 0 {
				break
			}
			m.w.now = wake
		}
	}
}

func (m *mixer) inMemory() (parts int) {
	for _, part := range m.feeds["red"].parts {
		parts += len(part.Data)
	}
	return parts
}

func TestALongBacklogLivesInTheSpoolAndHonoursAKick(t *testing.T) {
	w, m := inAnOutage(t)
	letters := m.record()
	if m.inMemory() > Window {
		t.Errorf("%d parts are in memory", m.inMemory())
	}
	m.add("red", "x")
	w.kick("red")
	m.want(fmt.Sprint("red resume ", 1+len(letters)))
	m.add("red", "X.")
	m.drain()
	w.wantFeed("red", "^a"+letters+"X")
}

func TestASuccessorCopiesALongBacklogAgain(t *testing.T) {
	w, m := inAnOutage(t)
	letters, spool := m.record(), m.spool.(*shelf)
	m, original := m.successor(2), len(spool.copies)
	m.want(fmt.Sprint("red resume ", 1+len(letters)))
	for range 100 {
		if m.want(""); m.inMemory() > Window+recopyShare {
			t.Fatalf("%d parts are in memory", m.inMemory())
		}
	}
	spool.copies = spool.copies[original:]
	m.successor(3).drain()
	w.wantFeed("red", "^a"+letters)
}

func TestASpilledPartIsAwaitedWhileItsHolderIsAway(t *testing.T) {
	w, m := inAnOutage(t)
	letters, spool := m.record(), m.spool.(*shelf)
	spool.away = true
	m.drain()
	w.wantFeed("red", "^a"+letters[:Window])
	m.add("red", "z")
	spool.away = false
	m.drain()
	w.wantFeed("red", "^a"+letters+"z")
}

func TestAFeedGoesOnFromASpilledPartThatNobodyHas(t *testing.T) {
	w, m := inAnOutage(t)
	letters, spool := m.record(), m.spool.(*shelf)
	spool.copies = slices.Delete(spool.copies, 100, 101)
	m.drain()
	m.settle()
	m.add("red", "z")
	m.drain()
	w.wantFeed("red", "^a"+letters[:100]+"z")
}

func TestAFullSpoolHoldsTheWindowUntilItHasSpaceAgain(t *testing.T) {
	_, m := inAnOutage(t)
	m.spool.(*shelf).full = true
	m.add("red", strings.Repeat("b", Window))
	m.want("")
	m.add("red", "c")
	m.want(fmt.Sprint("red resume ", 1+Window))
	m.spool.(*shelf).full = false
	m.want("")
	m.add("red", "c")
	m.want("")
}
