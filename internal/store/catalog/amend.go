package catalog

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/store/pack"
)

// Amend adds to b all that is new in a catalog with these feeds, and returns its root.
func (c *Catalog) Amend(ctx context.Context, root feed.Ref, feeds []ledger.Feed, b *pack.Builder) (feed.Ref, error) {
	changes := make([]slot, len(feeds))
	for i, f := range feeds {
		if changes[i] = (slot{Key: keyOf(f.Room), Ended: math.MaxInt64}); !f.Deleted {
			// The entry bears the room's name, so it is erased with the recording.
			changes[i].Ref = b.Add(pack.Label{Room: f.Room, Kind: pack.Head}, encodeEntry(f.Room, &f.Head.Head))
			changes[i].Ended = f.End()
		}
	}
	amended, err := c.amend(ctx, slot{Ref: root}, 0, changes, b)
	return amended.Ref, err
}

// amend returns what takes the place of s.
func (c *Catalog) amend(ctx context.Context, s slot, depth int, changes []slot, b *pack.Builder) (slot, error) {
	if len(changes) == 0 {
		return s, nil
	}
	var p page
	switch {
	case s.isPage():
		old, err := c.page(ctx, s.Ref)
		if err != nil {
			return slot{}, err
		}
		p = *old
	case depth > 0 && len(changes) == 1 && (s.empty() || s.Key == changes[0].Key):
		return changes[0], nil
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
			return slot{}, err
		}
	}
	return p.save(b), nil
}

// save returns the slot that leads to p, which is not empty.
func (p *page) save(b *pack.Builder) slot {
	held := slices.DeleteFunc(slices.Clone(p[:]), slot.empty)
	data, _ := binary.Append(nil, order, p) // It fails only for a type of no fixed size.
	earliest := slices.MinFunc(held, func(a, b slot) int { return cmp.Compare(a.Ended, b.Ended) })
	return slot{Ref: b.Add(pack.Label{Kind: pack.CatalogPage}, data), Ended: earliest.Ended}
}
