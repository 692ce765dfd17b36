package control

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/retry"
)

// An unsentSaver copies to the stores the events that the webhook has not accepted, and the rooms' metadata, so that they are posted
// after a recovery. No change waits for that. Only the first control node saves, and the next takes up from what the webhook has accepted.
type unsentSaver struct {
	*server
	changed map[room.ID]bool
	saved   map[room.ID]savedUnsent
}

// savedUnsent is what the stores have of a room, as far as this node knows.
type savedUnsent struct {
	// They have the posts from the version next up to end as unsent. The opening has the version 0.
	next, end uint64
	metadata  string
}

// saveUnsent runs until ctx ends.
func (s *server) saveUnsent(ctx context.Context) {
	u := unsentSaver{s, map[room.ID]bool{}, map[room.ID]savedUnsent{}}
	changes, warnings := s.mirror.Subscribe(), rate.Sometimes{Interval: retry.LogInterval}
	defer changes.Close()
	for tick := time.Tick(recordedInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		for _, id := range changes.Take().Rooms {
			u.changed[id] = true
			if _, live := s.mirror.Room(id); !live {
				delete(u.changed, id)
				delete(u.saved, id)
			}
		}
		if len(u.changed) == 0 || !s.isFirst() {
			continue
		}
		if err := u.saveChanged(ctx); err != nil {
			warnings.Do(func() { slog.Warn("cannot save the webhook's backlog in the stores, and will try again", "err", err) })
		}
	}
}

// saveChanged saves what is new of each changed room. A room stays among those until a round finds nothing new.
func (u *unsentSaver) saveChanged(ctx context.Context) (failure error) {
	ctx, cancel := context.WithTimeout(ctx, userSavePatience)
	defer cancel()
	entries, after := map[room.ID]catalog.Unsent{}, map[room.ID]savedUnsent{}
	for ids := range slices.Chunk(slices.Collect(maps.Keys(u.changed)), ledger.RoomsPerTxn) {
		progress, err := ledger.ReadWebhookProgress(ctx, u.ledger, ids)
		if err != nil {
			return err
		}
		for i, id := range ids {
			switch entry, saved, err := u.news(ctx, id, progress[i]); {
			case errors.Is(err, ledger.ErrToldMore):
			case err != nil:
				failure = err
			case saved == u.saved[id]:
				delete(u.changed, id)
			default:
				entries[id], after[id] = entry, saved
			}
		}
	}
	if len(entries) == 0 {
		return failure
	}
	if err := u.queue.awaitWitnesses(ctx); err != nil { // A rollback could otherwise give an event's id to another.
		return err
	}
	var mu sync.Mutex
	var saves sync.WaitGroup
	for id, entry := range entries {
		saves.Go(func() {
			err := u.registerUnsent(ctx, id, entry)
			mu.Lock()
			defer mu.Unlock()
			if failure = cmp.Or(failure, err); err == nil {
				u.saved[id] = after[id]
			}
		})
	}
	saves.Wait()
	return failure
}

// news returns a room's next entry, and what the stores have once that is saved. If that is what they have now, the entry is not needed.
func (u *unsentSaver) news(ctx context.Context, id room.ID, told ledger.WebhookProgress) (entry catalog.Unsent, _ savedUnsent, err error) {
	saved := u.saved[id]
	r, live := u.mirror.Room(id)
	if !live || told.Retired {
		return entry, saved, nil
	}
	if told.Rev != 0 {
		entry.Next = told.Version + 1
	}
	if saved.next < saved.end && entry.Next >= saved.end { // All that was saved has been accepted since.
		saved.next = saved.end
	}
	if first := max(entry.Next, saved.end); first <= r.Seats.Version {
		if entry.Events, err = u.eventsAfter(ctx, r, ledger.Told{Version: max(first, 1) - 1, Rev: told.Rev}); err != nil {
			return entry, saved, err
		}
		saved.next, saved.end = entry.Next, r.Seats.Version+1
		if n := len(entry.Events); n > 0 {
			saved.end = entry.Events[n-1].Version + 1
		}
	}
	described := u.describe(r)
	entry.Room, _ = json.Marshal(described) // A room always encodes.
	entry.Described, saved.metadata = r.Seats.Version, described.Metadata
	return entry, saved, nil
}

// eventsAfter returns the next of a room's events after a version, up to that of its seats. It returns few enough to share a pack.
func (u *unsentSaver) eventsAfter(ctx context.Context, r ledger.Room, after ledger.Told) (events []room.Event, err error) {
	events, remembered := r.Details.EventsAfter(&r.Seats, after.Version)
	if !remembered {
		events, err = ledger.QueuedEvents(ctx, u.ledger, r.ID, after)
	}
	events = slices.DeleteFunc(events, func(e room.Event) bool { return e.Version > r.Seats.Version })
	return events[:min(len(events), room.Remembered)], err
}
