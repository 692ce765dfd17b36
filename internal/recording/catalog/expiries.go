package catalog

import (
	"cmp"
	"context"
	"slices"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// The expiries are a third tree of the same pages, with only the recordings that have a retention of their own. A slot's
// Ended is when that runs out, so finding those that are due reads no others.

// amendExpiries returns the tree after some records have been given their slots.
func (c *Catalog) amendExpiries(ctx context.Context, top slot, records []Record, slots []slot, b *pack.Builder) (slot, error) {
	keys := make([]Key, len(records))
	for i, r := range records {
		keys[i] = r.Key
	}
	listed, err := c.findAll(ctx, top.Ref, keys)
	if err != nil {
		return slot{}, err
	}
	var changes []slot
	for i, s := range slots {
		if retention := records[i].Head.Retention; retention > 0 {
			s.Ended = s.Ended.Add(retention)
			changes = append(changes, s)
		} else if listed[s.Key].recorded() {
			changes = append(changes, removalOf(s.Key))
		}
	}
	return c.amend(ctx, top, 0, changes, b)
}

// EndedBefore returns the rooms that ended before t, but for some whose entries may
// have been erased. It reads no page that leads to none of them.
func (c *Catalog) EndedBefore(ctx context.Context, root feed.Ref, t clock.Time, except []room.ID) ([]room.ID, error) {
	return c.datedBefore(ctx, root, t, except, func(*feed.Head) bool { return true })
}

// Outlived is EndedBefore for the rooms that have no retention of their own.
func (c *Catalog) Outlived(ctx context.Context, root feed.Ref, t clock.Time, except []room.ID) ([]room.ID, error) {
	return c.datedBefore(ctx, root, t, except, func(h *feed.Head) bool { return h.Retention == 0 })
}

// Expired is EndedBefore for the rooms whose own retention ran out before t, if due agrees.
func (c *Catalog) Expired(
	ctx context.Context, root feed.Ref, t clock.Time, except []room.ID, due func(*feed.Head) bool,
) ([]room.ID, error) {
	if !HasTimeline(root) {
		return nil, nil
	}
	trees, err := c.trees(ctx, root)
	if err != nil {
		return nil, err
	}
	return c.datedBefore(ctx, trees.Expiries, t, except, due)
}

func (c *Catalog) datedBefore(
	ctx context.Context, top feed.Ref, t clock.Time, except []room.ID, wanted func(*feed.Head) bool,
) ([]room.ID, error) {
	passed := map[Key]bool{}
	for _, id := range except {
		passed[KeyOf(id)] = true
	}
	due, err := c.search(ctx, top, func(s slot) bool { return s.recorded() && s.Ended < t && !passed[s.Key] })
	if err != nil {
		return nil, err
	}
	var ids []room.ID
	for batch := range slices.Chunk(due, parallelReads) { // An entry that cannot be read holds up only its batch.
		read, failure := readEach(ctx, batch, func(ctx context.Context, s slot) (room.ID, error) {
			id, head, err := c.entry(ctx, s.Ref)
			if err != nil || !wanted(&head) {
				return "", err
			}
			return id, nil
		})
		ids, err = append(ids, read...), cmp.Or(err, failure)
	}
	return slices.DeleteFunc(ids, func(id room.ID) bool { return id == "" }), err
}
