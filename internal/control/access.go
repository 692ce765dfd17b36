package control

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// An unban or a hand-over takes effect even if its request cannot save it in the stores. So every control node
// also saves what it sees of those, for `kiteline recover`.
//
// Such news outranks all that has a lower version. It is saved only once the stores have witnessed it,
// since a rollback of the ledger could otherwise give those versions to later changes.

// accessPause is the time before a save that has failed is tried again.
const accessPause = 100 * time.Millisecond

// followAccess saves each room's bans and host whenever they may have changed in that way, until ctx ends.
func (s *server) followAccess(ctx context.Context) {
	seen := map[room.ID]uint64{}
	for changed := range s.mirror.Changes(ctx) {
		var due []room.ID
		for _, id := range changed.Rooms {
			r, known := s.mirror.Room(id)
			if _, changes := r.Seats.AccessAfter(seen[id], r.Placement.Booking.Private); changes {
				due = append(due, id)
			}
			if seen[id] = r.Seats.Version; !known {
				delete(seen, id)
			}
		}
		for ids := range slices.Chunk(due, ledger.RoomsPerTxn) {
			for s.saveAccess(ctx, ids) != nil && ctx.Err() == nil {
				clock.Sleep(ctx, accessPause)
			}
		}
	}
}

func (s *server) saveAccess(ctx context.Context, ids []room.ID) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	timeline := s.signals.timeline()
	files, err := ledger.ReadFiles(ctx, s.ledger, ids)
	if err != nil {
		return err
	}
	if err := s.queue.awaitWitnesses(ctx); err != nil {
		return err
	}
	if s.signals.timeline() != timeline {
		return errors.New("the ledger may have been rolled back")
	}
	var saves errgroup.Group
	for _, f := range files {
		if news, changes := f.Seats.AccessAfter(0, f.Placement.Booking.Private); changes {
			saves.Go(func() error { return s.registerAccess(ctx, f.ID, news) })
		}
	}
	return saves.Wait()
}
