// Package audience counts each room's viewers.
//
// A live viewer fetches every segment once, whole or in parts. So the viewers of a room are the fetches of one of its
// segments, and nothing is kept or sent for a single viewer. Each edge has a [Tally]. Each control node adds up
// the tallies of all the service's edges in a [Census], and nothing goes into the ledger (journal/counting-viewers.md).
package audience

import (
	"maps"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/room"
)

const (
	// settled is how many segments behind the newest one is when all live viewers have fetched it. The count is the median
	// of that one and the two before, since a player that changes its rendition or its edge fetches one twice.
	settled = 3
	// Reach is how many of a feed's latest segments are counted. Whoever fetches an older one has rewound.
	Reach = settled + 3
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
	Fetches
	grew time.Time // when Newest was first fetched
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
		f = &fetches{Fetches{Newest: segment}, time.Now()}
		t.rooms[id] = f
	}
	if segment > f.Newest {
		f.grew = time.Now()
	}
	f.Fetches = f.plus(Fetches{Newest: segment, Behind: [Reach]int{viewers}})
}

// Report returns the fetches of the rooms that are wanted. It forgets all rooms that nobody watches any more.
func (t *Tally) Report(wanted func(room.ID) bool) Report {
	report, now := Report{}, time.Now()
	t.mu.Lock()
	for id, f := range t.rooms {
		if now.Sub(f.grew) > silence {
			delete(t.rooms, id)
		} else {
			report[id] = f.Fetches
		}
	}
	t.mu.Unlock()
	maps.DeleteFunc(report, func(id room.ID, _ Fetches) bool { return !wanted(id) })
	return report
}
