// Package audience counts each room's viewers.
//
// A live viewer fetches every segment once, whole or in parts. So the viewers of a room are the fetches of one of its
// segments, and nothing is kept or sent for a single viewer. Each edge has a [Tally]. Each control node adds up
// the tallies of all the service's edges in a [Census], and nothing goes into the ledger (journal/counting-viewers.md).
package audience

import (
	"maps"
	"slices"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/room"
)

const (
	// settled is how many segments behind the newest one is when all live viewers have fetched it. The count is the median
	// of that one and the two before, since a player that changes its rendition or its edge fetches one twice.
	settled = 3
	// silence is how long a count stands without news. It outlasts a failover, and two rounds of a census.
	silence = 3 * Interval
)

// Counts has the viewers of the rooms that have some.
type Counts map[room.ID]int

// A Tally counts the viewers at one edge. The zero value is ready, and safe for concurrent use.
type Tally struct {
	mu    sync.Mutex
	rooms map[room.ID]*fetches
}

// fetches counts those of one room's latest segments.
type fetches struct {
	newest uint64
	grew   time.Time        // when newest was first fetched
	behind [settled + 3]int // by how far the segment is behind newest
}

// Add notes that some viewers have fetched the beginning of a segment.
func (t *Tally) Add(id room.ID, segment uint64, viewers int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f := t.rooms[id]
	if f == nil {
		if t.rooms == nil {
			t.rooms = map[room.ID]*fetches{}
		}
		f = &fetches{newest: segment, grew: time.Now()}
		t.rooms[id] = f
	}
	const kept = uint64(len(f.behind))
	if segment > f.newest {
		step := min(segment-f.newest, kept)
		copy(f.behind[step:], f.behind[:])
		clear(f.behind[:step])
		f.newest, f.grew = segment, time.Now()
	}
	if age := f.newest - segment; age < kept {
		f.behind[age] += viewers
	}
}

// Counts returns the viewers of the rooms that are wanted. It forgets all rooms that nobody watches any more.
func (t *Tally) Counts(wanted func(room.ID) bool) Counts {
	counts, now := Counts{}, time.Now()
	t.mu.Lock()
	for id, f := range t.rooms {
		last := [3]int(f.behind[settled:])
		if slices.Sort(last[:]); now.Sub(f.grew) > silence {
			delete(t.rooms, id)
		} else if last[1] > 0 {
			counts[id] = last[1]
		}
	}
	t.mu.Unlock()
	maps.DeleteFunc(counts, func(id room.ID, _ int) bool { return !wanted(id) })
	return counts
}
