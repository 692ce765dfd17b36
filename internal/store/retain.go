package store

import (
	"context"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/store/catalog"
)

// retain deletes the recordings that have outlived the retention, until ctx ends.
// It goes round seldom, and at the same moments on every store, so that the rooms
// that share a pack mostly go together and it is rewritten once.
func retain(ctx context.Context, n *node.Node, k *timekeeper, c *catalog.Catalog, deleter *catalog.Deleter, retention time.Duration) {
	period := min(max(retention/10, time.Second), time.Hour)
	for {
		now := n.Clock.Now().UTC()
		if !clock.Sleep(ctx, now.Truncate(period).Add(period).Sub(now)) {
			return
		}
		ids, err := expired(ctx, k, c, retention, clock.At(n.Wall()))
		for batch := range slices.Chunk(ids, ledger.DeletionsPerTxn) {
			deleted, failure := deleter.DeleteEnded(ctx, batch)
			for _, id := range deleted {
				n.Log.Info("deleted a recording that had outlived the retention", "room", id)
			}
			if failure != nil {
				err = failure
				break
			}
		}
		if err != nil && ctx.Err() == nil {
			n.Log.Warn("cannot apply the retention, and will try again", "in", period, "err", err)
		}
	}
}

// finishDeletions returns the chore that finishes the deletions which were begun and not
// finished. It gives whoever began one a round to do that.
func finishDeletions(kv ledger.KV, deleter *catalog.Deleter) chore {
	var seen []room.ID
	return func(ctx context.Context) error {
		begun, err := ledger.BegunDeletions(ctx, kv)
		stuck := slices.DeleteFunc(seen, func(id room.ID) bool { return !has(begun, id) })
		seen = begun
		for batch := range slices.Chunk(stuck, ledger.DeletionsPerTxn) {
			if _, err := deleter.DeleteEnded(ctx, batch); err != nil {
				return err
			}
		}
		return err
	}
}

// expired returns the recordings that have outlived the retention: all, or some and an error.
// A deletion cannot be undone, so the cell's uptime and this machine's wall clock must both say that it is time.
func expired(ctx context.Context, k *timekeeper, c *catalog.Catalog, retention time.Duration, wall clock.Time) ([]room.ID, error) {
	ended, err := k.advance(ctx)
	if err != nil {
		return nil, err
	}
	current, err := ledger.ReadCatalog(ctx, k.kv)
	if err != nil {
		return nil, err
	}
	uptime, _, _, err := ledger.ReadUptime(ctx, k.kv) // It is read last, so it covers that catalog.
	if err != nil {
		return nil, err
	}
	return endedBefore(ctx, ended, c, current, min(uptime.Cutoff(retention), wall.Add(-retention)))
}

// endedBefore returns those of some feeds and of a catalog's recordings that ended before t.
func endedBefore(ctx context.Context, ended []ledger.Feed, c *catalog.Catalog, current ledger.Catalog, t clock.Time) ([]room.ID, error) {
	var recent, deleted []room.ID
	for _, f := range ended {
		if f.Deleted {
			deleted = append(deleted, f.Room)
		} else if f.RetainedFrom() < t {
			recent = append(recent, f.Room)
		}
	}
	listed, err := c.EndedBefore(ctx, current.Root, t, deleted)
	return append(recent, listed...), err
}
