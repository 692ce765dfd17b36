package publish

import (
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"testing"
)

// A memorySpool fails when it is told to.
type memorySpool struct {
	batches map[uint64][]byte
	full    bool
}

func (s *memorySpool) Write(batch uint64, chunks [][]byte) error {
	if s.full {
		return fs.ErrPermission
	}
	s.batches[batch] = bytes.Join(chunks, nil)
	return nil
}

func (s *memorySpool) Read(batch uint64, offset, size int) ([]byte, error) {
	if s.batches[batch] == nil {
		return nil, fs.ErrNotExist
	}
	return bytes.Clone(s.batches[batch][offset:][:size]), nil
}

func (s *memorySpool) Erase(before uint64) {
	maps.DeleteFunc(s.batches, func(batch uint64, _ []byte) bool { return batch < before })
}

// inAnOutage returns a mixer that has committed one part of its room, and whose stores are now down.
func inAnOutage(t *testing.T) (*world, *mixer, *memorySpool) {
	w, spool := newWorld(t), &memorySpool{batches: map[uint64][]byte{}}
	m := w.mixer(1, 1, "red")
	m.UseSpool(spool)
	m.want("red resume 0")
	m.add("red", "a")
	m.want("red committed 1")
	w.storesDown = true
	return w, m, spool
}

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
	w, m, spool := inAnOutage(t)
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
	if len(spool.batches) > 0 {
		t.Errorf("%d batches are left", len(spool.batches))
	}
}

func TestAShortBacklogTouchesNoDisk(t *testing.T) {
	_, m, spool := inAnOutage(t)
	m.add("red", strings.Repeat("b", nearParts))
	if m.want(""); len(spool.batches) > 0 {
		t.Errorf("%d batches were written", len(spool.batches))
	}
}

func TestASuccessorComposesABacklogAgainAndItsFirstMixerIsDeposed(t *testing.T) {
	w, m, spool := inAnOutage(t)
	m.record()
	successor := w.mixer(2, 2, "red")
	successor.want("red resume 1")
	successor.add("red", "BC")
	m.drain()
	m.want("red deposed 1")
	successor.drain()
	if w.wantFeed("red", "^aBC"); len(spool.batches) > 0 {
		t.Errorf("%d batches are left", len(spool.batches))
	}
}

func TestASpilledPartThatIsLostOrDamagedIsComposedAgain(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		w, m, spool := inAnOutage(t)
		letters := m.record()
		if at := m.feeds["red"].parts[100].place; damaged {
			spool.batches[at.batch][at.offset]++
		} else {
			delete(spool.batches, at.batch)
		}
		m.drain()
		m.settle()
		m.add("red", "z")
		m.drain()
		w.wantFeed("red", "^a"+letters[:100]+"z")
	}
}

func TestAFullSpoolHoldsTheWindowUntilItHasSpaceAgain(t *testing.T) {
	_, m, spool := inAnOutage(t)
	spool.full = true
	m.add("red", strings.Repeat("b", Window))
	m.want("")
	m.add("red", "c")
	m.want(fmt.Sprint("red resume ", 1+Window))
	spool.full = false
	m.want("")
	m.add("red", "c")
	m.want("")
}
