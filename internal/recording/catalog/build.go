package catalog

import (
	"context"
	"slices"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

// recordsPerPack keeps a pack small enough for a store that is full.
const recordsPerPack = 400

// A Saver starts a pack, has fill add to it, and makes it durable.
type Saver func(ctx context.Context, fill func(*pack.Builder) error) error

// Build saves a whole catalog, and returns its root. Few pages are written twice if the records are ordered by key.
func (c *Catalog) Build(ctx context.Context, records []Record, save Saver) (feed.Ref, error) {
	var top, expiries slot
	var all []slot
	for batch := range slices.Chunk(records, recordsPerPack) {
		err := save(ctx, func(b *pack.Builder) (err error) {
			changes := addEntries(batch, b)
			all = append(all, changes...)
			if top, err = c.amend(ctx, top, 0, changes, b); err == nil {
				expiries, err = c.amendExpiries(ctx, expiries, batch, changes, b)
			}
			return err
		})
		if err != nil {
			return feed.Ref{}, err
		}
	}
	if top.empty() {
		return feed.Ref{}, nil
	}
	return c.saveTimeline(ctx, top.Ref, all, expiries, save)
}

// AddTimeline saves a timeline for a catalog of format 5 or before, and returns the root of the same catalog with that.
func (c *Catalog) AddTimeline(ctx context.Context, root feed.Ref, save Saver) (feed.Ref, error) {
	all, err := c.search(ctx, root, slot.recorded)
	if err != nil {
		return feed.Ref{}, err
	}
	return c.saveTimeline(ctx, root, all, slot{}, save)
}

func (c *Catalog) saveTimeline(ctx context.Context, root feed.Ref, all []slot, expiries slot, save Saver) (feed.Ref, error) {
	var timeline slot
	for batch := range slices.Chunk(inOrder(all), recordsPerPack) {
		err := save(ctx, func(b *pack.Builder) (err error) {
			timeline, err = c.amend(ctx, timeline, 0, batch, b)
			return err
		})
		if err != nil {
			return feed.Ref{}, err
		}
	}
	err := save(ctx, func(b *pack.Builder) error {
		p, err := c.page(ctx, root)
		if err == nil {
			root = saveRoot(p, timeline, expiries, b)
		}
		return err
	})
	return root, err
}
