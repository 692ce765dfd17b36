package store

import (
	"context"
	"errors"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/room"
)

// retain deletes the recordings that have outlived the retention, until ctx ends.
// It goes round seldom, and at the same moments on every store, so that the rooms
// that share a pack mostly go together and it is rewritten once.
func retain(ctx context.Context, n *node.Node, retention time.Duration) {
	period := min(max(retention/10, time.Second), time.Hour)
	for {
		now := n.Clock.Now().UTC()
		if !sleep(ctx, now.Truncate(period).Add(period).Sub(now)) {
			return
		}
		err := ledger.EachHead(ctx, n.Ledger, func(id room.ID, h ledger.Head) error {
			if !h.Ended || h.Next > 0 && n.Clock.Now().Sub(h.CapturedAt(h.Next)) < retention {
				return nil
			}
			switch err := ledger.DeleteRecording(ctx, n.Ledger, id); {
			case err == nil:
				n.Log.Info("deleted a recording that had outlived the retention", "room", id)
			case !errors.Is(err, ledger.ErrNoRecording) && !errors.Is(err, ledger.ErrRecording):
				return err
			}
			return nil
		})
		if err != nil && ctx.Err() == nil {
			n.Log.Warn("cannot apply the retention, and will try again", "in", period, "err", err)
		}
	}
}
