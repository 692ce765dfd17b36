package control

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/retry"
	"kiteline.dev/kiteline/internal/wire/api"
)

// tellOfRecovery tells of the rooms that a recovery has ended, until none is left or ctx ends.
// A recovery restarts every node, so no more can come while this one runs.
func (s *server) tellOfRecovery(ctx context.Context) {
	w := s.newWebhook()
	var ours map[room.ID]*ledger.UnsentEnd // the rooms that this node is to tell of
	accepted := map[room.ID]uint64{}       // how many of a room's posts
	left, advanced, reads := 0, time.Now(), 0
	for read, tick := time.After(0), time.Tick(deliveryInterval); ; {
		select {
		case <-ctx.Done():
			return
		case d := <-w.done:
			if w.finished, accepted[d.room] = append(w.finished, d), d.version; d.err == nil {
				delete(ours, d.room)
				delete(accepted, d.room)
			}
		case <-tick:
			w.finishEnds(ctx)
			w.startEnds(ctx, ours, accepted)
		case <-read:
			w.finishEnds(ctx)
			unsentEnds, err := ledger.WebhookOutbox(ctx, s.ledger)
			if err == nil && len(unsentEnds)+len(w.inFlight) == 0 {
				return
			}
			if len(unsentEnds) != left {
				left, advanced = len(unsentEnds), time.Now()
			}
			if ours = nil; err == nil && (s.isFirst() || time.Since(advanced) > w.standInAfter()) {
				ours = unsentEnds
			}
			read, reads = time.After(retry.BackoffUpTo(maxDeliveryBackoff, reads)), reads+1
		}
	}
}

func (w *webhook) finishEnds(ctx context.Context) {
	if err := w.finish(ctx); err != nil {
		slog.Warn("the webhook is behind with the rooms that a recovery has ended, and will be tried again", "err", err)
	}
}

// startEnds begins to tell of the ends that are due, and waits for none. With no webhook, each counts as accepted.
func (w *webhook) startEnds(ctx context.Context, ends map[room.ID]*ledger.UnsentEnd, accepted map[room.ID]uint64) {
	most := len(w.inFlight) + deliveriesPerTick
	for id, end := range ends {
		if len(w.inFlight) == most || w.paused() {
			return
		}
		if w.inFlight[id] || time.Now().Before(w.behind[id].at) {
			continue
		}
		w.inFlight[id] = true
		d := delivery{room: id, version: accepted[id]}
		go func() {
			if w.config.Webhook != "" {
				d.version, d.err = w.deliverEnd(ctx, id, end.Unsent, d.version)
			}
			if d.err == nil {
				d.record = &ledger.Txn{Then: end.StrikeOff}
			}
			handBack(ctx, w.done, d)
		}()
	}
}

// deliverEnd posts all that is left to tell of a room, but for the first posts, which have been accepted. It returns how many now are.
func (w *webhook) deliverEnd(ctx context.Context, id room.ID, saved feed.Ref, accepted uint64) (uint64, error) {
	messages, err := w.endMessages(ctx, id, saved)
	if err != nil {
		return accepted, fmt.Errorf("read what the webhook is owed of room %s: %w", id, err)
	}
	for accepted = min(accepted, uint64(len(messages))-1); accepted < uint64(len(messages)); accepted++ {
		if d := w.deliver(ctx, id, ledger.Told{}, messages[accepted:accepted+1]); d.err != nil {
			return accepted, d.err
		}
	}
	return accepted, nil
}

// endMessages returns the posts that the stores had of a room, under the ids that they had, and then its ended state.
func (w *webhook) endMessages(ctx context.Context, id room.ID, saved feed.Ref) (messages []message, _ error) {
	ended := ledger.Room{ID: id, Seats: room.Seats{Version: api.RecoveredVersion, Ended: true}}
	if saved == (feed.Ref{}) {
		return []message{w.stateMessage(ended)}, nil
	}
	text, err := w.tracks.bucket.Read(ctx, saved)
	if err != nil {
		if now, _ := w.catalog.Statuses(ctx, w.ledger, []room.ID{id}); slices.Equal(now, []catalog.Status{catalog.Deleted}) {
			return []message{w.stateMessage(ended)}, nil // They have been erased with the recording.
		}
		return nil, err
	}
	var unsent catalog.Unsent
	var described api.Room
	if err = json.Unmarshal(text, &unsent); err == nil {
		err = json.Unmarshal(unsent.Room, &described)
	}
	if err != nil {
		return nil, err
	}
	if unsent.Next == 0 {
		messages = append(messages, w.message(ended, "", 0, api.Delivery{Opened: true}))
	}
	for _, e := range unsent.Events {
		messages = append(messages, w.message(ended, "", e.Version, api.Delivery{Events: []room.Event{e}}))
	}
	for i := range messages {
		messages[i].Room = described
	}
	ended.Details = room.Details{{}: {Metadata: described.Metadata}}
	return append(messages, w.stateMessage(ended)), nil
}
