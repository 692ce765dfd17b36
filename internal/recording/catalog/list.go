package catalog

import (
	"cmp"
	"context"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A Listed is a recording, with its place in the list of all.
type Listed struct {
	ledger.Feed
	Position Position
}

// An End is when a room's end was decided, and a time by which it had been written.
type End struct{ Decided, Written clock.Time }

// List returns up to limit recordings that follow a cursor, wherever their heads are, in the order in which their rooms ended.
// Those of live rooms come last. It reads the ledger's heads, limit entries of the catalog, and about half as many pages.
// The head of a feed that a log continues is only its checkpoint.
//
// ends has the times of rooms that have ended. A feed that has yet to close is placed there, since its final position is no earlier.
// Among the live ones, it could close behind a cursor. If the cursor may have passed that place before the end was written, it comes then.
func (c *Catalog) List(ctx context.Context, kv ledger.KV, after Cursor, limit int, ends map[room.ID]End) ([]Listed, error) {
	// The ledger is read first, so that a head that moves to the catalog meanwhile is not missed.
	feeds, err := ledger.Feeds(ctx, kv)
	if err != nil {
		return nil, err
	}
	current, err := ledger.ReadCatalog(ctx, kv)
	if err != nil {
		return nil, err
	}
	var list []Listed
	inLedger := map[uint64]bool{}
	for _, f := range feeds {
		ended := cmp.Or(ends[f.Room].Decided, stillLive)
		if f.Ended {
			ended = f.RetainedFrom()
		} else if ended != stillLive && positionOf(ended, KeyOf(f.Room)).compare(after.ended) < 0 {
			ended = ends[f.Room].Written
		}
		p := positionOf(ended, KeyOf(f.Room))
		if inLedger[p.room()] = true; !f.Deleted && !f.Damaged && after.precedes(p) {
			list = append(list, Listed{f, p})
		}
	}
	wanted := func(p Position) bool { return !inLedger[p.room()] && after.precedes(p) }
	cataloged, err := c.recordingsAfter(ctx, current.Root, after.ended, limit, wanted)
	if err != nil {
		return nil, err
	}
	list = append(list, cataloged...)
	slices.SortFunc(list, func(a, b Listed) int { return a.Position.compare(b.Position) })
	return list[:min(limit, len(list))], nil
}

// recordingsAfter returns up to limit of the catalog's wanted recordings that follow a position.
func (c *Catalog) recordingsAfter(
	ctx context.Context, root feed.Ref, after Position, limit int, wanted func(Position) bool,
) (list []Listed, _ error) {
	for more := true; more && len(list) < limit; {
		slots, err := c.following(ctx, root, after, limit-len(list), wanted)
		if err != nil {
			return nil, err
		}
		more = len(list)+len(slots) >= limit
		entries, err := readEach(ctx, slots, func(ctx context.Context, s slot) (Listed, error) {
			id, head, err := c.entry(ctx, s.Ref)
			return Listed{ledger.Feed{Room: id, Head: ledger.Head{Head: head}}, s.position()}, err
		})
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			if after = e.Position; !e.Unaired() {
				list = append(list, e)
			}
		}
	}
	return list, nil
}
