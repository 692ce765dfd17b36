package catalog

import (
	"cmp"
	"context"
	"math"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A Record is what the catalog is to say of one room.
type Record struct {
	Key Key
	// Room and Head are zero if the recording was deleted.
	Room room.ID
	Head feed.Head
	// Ended is the time from which the retention counts.
	Ended clock.Time
	// RecoveryGeneration is that of the recovery which has made the head, or 0 if a mixer has committed it.
	RecoveryGeneration uint64
}

// Amend adds to b all that is new in a catalog with these feeds, and returns its root.
func (c *Catalog) Amend(ctx context.Context, root feed.Ref, feeds []ledger.Feed, b *pack.Builder) (feed.Ref, error) {
	records := make([]Record, len(feeds))
	for i, f := range feeds {
		if records[i].Key = KeyOf(f.Room); !f.Deleted {
			records[i].Room, records[i].Head, records[i].Ended = f.Room, f.Head.Head, f.RetainedFrom()
		}
	}
	return c.Enter(ctx, root, records, b)
}

// Enter is Amend for records, which can name a deleted room by its key alone.
func (c *Catalog) Enter(ctx context.Context, root feed.Ref, records []Record, b *pack.Builder) (feed.Ref, error) {
	changes := addEntries(records, b)
	if !HasTimeline(root) || len(changes) == 0 {
		amended, err := c.amend(ctx, slot{Ref: root}, 0, changes, b)
		return amended.Ref, err
	}
	trees, err := c.trees(ctx, root)
	if err != nil {
		return feed.Ref{}, err
	}
	expiries, err := c.amendExpiries(ctx, slot{Ref: trees.Expiries}, records, changes, b)
	if err != nil {
		return feed.Ref{}, err
	}
	timeline, err := c.amendTimeline(ctx, root, slot{Ref: trees.Ref}, changes, b)
	if err != nil {
		return feed.Ref{}, err
	}
	p, err := c.amendPage(ctx, slot{Ref: root}, 0, changes, b)
	if err != nil {
		return feed.Ref{}, err
	}
	return saveRoot(p, timeline, expiries, b), nil
}

// addEntries adds the records' heads to b, and returns their slots.
func addEntries(records []Record, b *pack.Builder) []slot {
	changes := make([]slot, len(records))
	for i, r := range records {
		if changes[i] = (slot{Key: r.Key, Ended: math.MaxInt64}); r.Room != "" {
			// The entry bears the room's name, so it is erased with the recording.
			changes[i].Ref = b.Add(pack.Label{Room: r.Room, Kind: pack.Head, Part: feed.Part(r.RecoveryGeneration)}, encodeEntry(r.Room, &r.Head))
			changes[i].Ended = r.Ended
		}
	}
	return changes
}

// removalOf is the change that leaves nothing of a key, not even the tombstone of a deletion.
func removalOf(k Key) slot { return slot{Key: k} }

// amend returns what takes the place of s.
func (c *Catalog) amend(ctx context.Context, s slot, depth int, changes []slot, b *pack.Builder) (slot, error) {
	if len(changes) == 0 {
		return s, nil
	}
	if change := changes[0]; depth > 0 && len(changes) == 1 && (s.empty() || s.Key == change.Key) {
		if change == removalOf(change.Key) {
			return slot{}, nil
		}
		return change, nil
	}
	p, err := c.amendPage(ctx, s, depth, changes, b)
	if err != nil || *p == (page{}) {
		return slot{}, err
	}
	return p.save(b), nil
}

// amendPage is amend where a page takes the place of s. It does not save that page.
func (c *Catalog) amendPage(ctx context.Context, s slot, depth int, changes []slot, b *pack.Builder) (*page, error) {
	var p page
	switch {
	case s.isPage():
		old, err := c.page(ctx, s.Ref)
		if err != nil {
			return nil, err
		}
		p = *old
	case !s.empty(): // The room has company now, and moves down a page.
		p[s.Key.digit(depth)] = s
	}

	var shares [pageSlots][]slot
	for _, change := range changes {
		digit := change.Key.digit(depth)
		shares[digit] = append(shares[digit], change)
	}
	for i, share := range shares {
		var err error
		if p[i], err = c.amend(ctx, p[i], depth+1, share, b); err != nil {
			return nil, err
		}
	}
	return &p, nil
}

// save returns the slot that leads to p, which is not empty.
func (p *page) save(b *pack.Builder) slot {
	held := slices.DeleteFunc(slices.Clone(p[:]), slot.empty)
	earliest := slices.MinFunc(held, func(a, b slot) int { return cmp.Compare(a.Ended, b.Ended) })
	return slot{Ref: b.Add(pack.Label{Kind: pack.CatalogPage}, p.encode()), Ended: earliest.Ended}
}
