package edge

import (
	"context"
	"errors"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// maxLookups bounds the requests in flight for rooms that this edge knows nothing of. Anyone can
// make up ids, and each costs the ledger a read. Unbounded, they delay the polls of live
// feeds, and a poll that outlasts its timeout tells every viewer that the ledger is lost.
const maxLookups = parallelReads / 2 * ledger.HeadsPerTxn

var errLookups = errors.New("this edge is being asked for too many unknown rooms; try another")

// fresh returns a view that was read after the call began, so it is at least as
// new as anything that the caller has seen at another edge.
func (h *heads) fresh(ctx context.Context, id room.ID) (*view, error) {
	if h.exists(id) {
		return h.reread(ctx, id)
	}
	wait, cancel := context.WithTimeout(ctx, blockLimit)
	defer cancel()
	contended := !h.lookups.TryAcquire(1)
	if contended && h.lookups.Acquire(wait, 1) != nil {
		return nil, errLookups
	}
	if h.exists(id) { // A crowd for one room need not go through in turns.
		h.lookups.Release(1)
		return h.reread(ctx, id)
	}
	v, err := h.reread(ctx, id)
	if !errors.Is(err, errNoRoom) {
		h.lookups.Release(1)
		return v, err
	}
	// A miss keeps its place a little longer, which bounds misses at 10,000 a second.
	time.AfterFunc(pollTick, func() { h.lookups.Release(1) })
	if contended {
		// Answering late keeps this connection from asking again at once. So the
		// queue stays short for the first viewer of a room that does exist.
		<-wait.Done()
	}
	return nil, err
}

// exists reports whether the last read of a room, however old, found it.
func (h *heads) exists(id room.ID) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.rooms[id] != nil && h.rooms[id].view != nil
}
