package record

import (
	"sync"

	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/room"
)

// A Speaker is the record of one client, from its start until it stops. A guest who leaves does not come back.
type Speaker struct {
	ID   room.Speaker
	Link scenario.Link

	mu    sync.Mutex
	clock Clock
}

// Speaker adds the record of a client that is about to start. The result observes that client.
func (r *Room) Speaker(clock Clock, id room.Speaker, link scenario.Link) *Speaker {
	s := &Speaker{ID: id, Link: link, clock: clock}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Speakers = append(r.Speakers, s)
	return s
}
