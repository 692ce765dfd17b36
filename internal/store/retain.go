package store

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// retain deletes the recordings that have outlived the retention, until ctx ends.
// It goes round seldom, and at the same moments on every store, so that the rooms
// that share a pack mostly go together and it is rewritten once.
func retain(ctx context.Context, n *node.Node, k *timekeeper, c *catalog.Catalog, deleter *catalog.Deleter, retention time.Duration) {
	period := min(max(retention/10, time.Second), revisitAfter)
	for {
		now := n.Clock.Now().UTC()
		if !clock.Sleep(ctx, now.Truncate(period).Add(period).Sub(now)) {
			return
		}
		ids, err := expired(ctx, k, c, retention, clock.At(n.Wall()))
		if err = errors.Join(err, deleteExpired(ctx, deleter, ids)); err != nil && ctx.Err() == nil {
			n.Log.Warn("cannot apply the retention, and will try again", "in", period, "err", err)
		}
	}
}

func deleteExpired(ctx context.Context, deleter *catalog.Deleter, ids []room.ID) error {
	slices.Sort(ids) // A head that has just moved to the catalog is found twice.
	for batch := range slices.Chunk(slices.Compact(ids), ledger.DeletionsPerTxn) {
		deleted, err := deleter.DeleteEnded(ctx, batch)
		for _, id := range deleted {
			slog.Info("deleted a recording that had outlived the retention", "room", id)
		}
		if err != nil {
			return err
		}
	}
	return nil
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

// expired returns the recordings that have outlived the stores' retention, and have none of their own: all, or some and an error.
func expired(ctx context.Context, k *timekeeper, c *catalog.Catalog, retention time.Duration, wall clock.Time) ([]room.ID, error) {
	ended, err := k.advance(ctx)
	if err != nil {
		return nil, err
	}
	all, err := dateRecordings(ctx, k.kv, ended, wall)
	if err != nil {
		return nil, err
	}
	cutoff := all.cutoff(retention)
	recent, deleted := all.inLedger(func(h *feed.Head) bool { return h.Retention == 0 && h.RetainedFrom() < cutoff })
	listed, err := c.Outlived(ctx, all.catalog.Root, cutoff, deleted)
	return append(recent, listed...), err
}

// expire deletes the recordings that have outlived a retention of their own. The feeds are from [timekeeper.advance].
func (a *archiver) expire(ctx context.Context, ended []ledger.Feed) error {
	all, err := dateRecordings(ctx, a.kv, ended, a.wall())
	if err != nil {
		return err
	}
	due := func(h *feed.Head) bool { return h.Retention > 0 && h.RetainedFrom() < all.cutoff(h.Retention) }
	recent, deleted := all.inLedger(due)
	listed, err := a.catalog.Expired(ctx, all.catalog.Root, all.wall, deleted, due)
	return errors.Join(err, deleteExpired(ctx, a.deleter, append(recent, listed...)), a.saveUptime(ctx, all))
}

// saveUptime copies the uptime to a pack each time that this process has seen it grow by revisitAfter.
func (a *archiver) saveUptime(ctx context.Context, all *datedRecordings) error {
	passed := all.uptime.Total()
	if a.uptimeSaved == 0 {
		a.uptimeSaved = passed
	}
	if passed-a.uptimeSaved < revisitAfter || all.catalog.Root == (feed.Ref{}) {
		return nil
	}
	b := pack.NewBuilder(a.next)
	catalog.SavedUptime{Uptime: all.uptime, Root: all.catalog.Root}.AddTo(b)
	err := a.commit(ctx, b, nil, all.catalog, all.catalog.Root)
	if err == nil {
		a.uptimeSaved = passed
	}
	return err
}

// datedRecordings is all the ended recordings, with an uptime that covers them.
type datedRecordings struct {
	ended   []ledger.Feed
	catalog ledger.Catalog
	uptime  ledger.Uptime
	wall    clock.Time
}

func dateRecordings(ctx context.Context, kv ledger.KV, ended []ledger.Feed, wall clock.Time) (*datedRecordings, error) {
	current, err := ledger.ReadCatalog(ctx, kv)
	if err != nil {
		return nil, err
	}
	uptime, _, _, err := ledger.ReadUptime(ctx, kv) // It is read last, so it covers that catalog.
	return &datedRecordings{ended, current, uptime, wall}, err
}

// cutoff returns the date before which recordings have outlived a retention.
// A deletion cannot be undone, so the cell's uptime and this machine's wall clock must both say that it is time.
func (d *datedRecordings) cutoff(retention time.Duration) clock.Time {
	return min(d.uptime.Cutoff(retention), d.wall.Add(-retention))
}

// inLedger returns those of the ledger's recordings that are due, and those that it has as deleted.
func (d *datedRecordings) inLedger(isDue func(*feed.Head) bool) (due, deleted []room.ID) {
	for _, f := range d.ended {
		if f.Deleted {
			deleted = append(deleted, f.Room)
		} else if isDue(&f.Head.Head) {
			due = append(due, f.Room)
		}
	}
	return due, deleted
}
