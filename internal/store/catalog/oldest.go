package catalog

import (
	"cmp"
	"context"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
)

// Oldest returns up to limit recordings, wherever their heads are, in the order in which their
// saved parts end. Those of live rooms therefore come last. It reads about limit pages of the catalog.
func (c *Catalog) Oldest(ctx context.Context, kv ledger.KV, limit int) ([]ledger.Feed, error) {
	// The ledger is read first, so that a head that moves to the catalog meanwhile is not missed.
	feeds, err := ledger.Feeds(ctx, kv)
	if err != nil {
		return nil, err
	}
	current, err := ledger.ReadCatalog(ctx, kv)
	if err != nil {
		return nil, err
	}
	inLedger := map[Key]bool{}
	for _, f := range feeds {
		inLedger[KeyOf(f.Room)] = true
	}
	// A page's slot carries the earliest end behind it, so we always take the earliest slot next.
	for todo, found := []slot{{Ref: current.Root}}, 0; len(todo) > 0 && found < limit; {
		s := todo[0]
		switch todo = todo[1:]; {
		case !s.recorded() || inLedger[s.Key]:
		case s.isPage():
			p, err := c.page(ctx, s.Ref)
			if err != nil {
				return nil, err
			}
			todo = append(todo, p[:]...)
			slices.SortFunc(todo, func(a, b slot) int { return cmp.Compare(a.Ended, b.Ended) })
		default:
			id, head, err := c.entry(ctx, s.Ref)
			if err != nil {
				return nil, err
			}
			feeds, found = append(feeds, ledger.Feed{Room: id, Head: ledger.Head{Head: head}}), found+1
		}
	}
	feeds = slices.DeleteFunc(feeds, func(f ledger.Feed) bool { return f.Deleted || f.Damaged })
	slices.SortStableFunc(feeds, func(a, b ledger.Feed) int { return cmp.Compare(a.RetainedFrom(), b.RetainedFrom()) })
	return feeds[:min(limit, len(feeds))], nil
}
