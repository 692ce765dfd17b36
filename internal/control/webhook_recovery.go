package control

import (
	"context"
	"log/slog"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/retry"
	"kiteline.dev/kiteline/internal/wire/api"
)

// tellOfRecovery tells of the rooms that a recovery has ended, until none is left or ctx ends.
// A recovery restarts every node, so no more can come while this one runs.
func (s *server) tellOfRecovery(ctx context.Context) {
	w := s.newWebhook()
	var ours map[room.ID][]ledger.Op // the rooms that this node is to tell of, and the steps that strike each off
	left, advanced, reads := 0, time.Now(), 0
	for read, tick := time.After(0), time.Tick(deliveryInterval); ; {
		select {
		case <-ctx.Done():
			return
		case d := <-w.done:
			if w.finished = append(w.finished, d); d.err == nil {
				delete(ours, d.room)
			}
		case <-tick:
			w.finishEnds(ctx)
			w.startEnds(ctx, ours)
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
func (w *webhook) startEnds(ctx context.Context, strikeOff map[room.ID][]ledger.Op) {
	most := len(w.inFlight) + deliveriesPerTick
	for id, steps := range strikeOff {
		if len(w.inFlight) == most || w.paused() {
			return
		}
		if w.inFlight[id] || time.Now().Before(w.behind[id].at) {
			continue
		}
		w.inFlight[id] = true
		go func() {
			d, ended := delivery{room: id}, ledger.Room{ID: id, Seats: room.Seats{Version: api.RecoveredVersion, Ended: true}}
			if w.config.Webhook != "" {
				d = w.deliver(ctx, id, ledger.Told{}, []message{w.stateMessage(ended)})
			}
			if d.err == nil {
				d.record = &ledger.Txn{Then: steps}
			}
			handBack(ctx, w.done, d)
		}()
	}
}
