package catalog

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"kiteline.dev/kiteline/internal/recording/feed"
)

const (
	// parallelReads hides the latency of S3. A node keeps as many streams to a store.
	parallelReads = 128
	// pagesAtOnce bounds the pages that a walk holds for each level of the tree.
	pagesAtOnce = 1024
)

// readEach returns what read gives for each item, or the first error.
func readEach[T, R any](ctx context.Context, items []T, read func(context.Context, T) (R, error)) ([]R, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelReads)
	results := make([]R, len(items))
	for i, item := range items {
		group.Go(func() (err error) {
			results[i], err = read(ctx, item)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return results, nil
}

// pagesOf reads the pages that some slots lead to, each once.
func (c *Catalog) pagesOf(ctx context.Context, slots []slot) (map[feed.Ref]*page, error) {
	pages := map[feed.Ref]*page{}
	var uncached []feed.Ref
	for _, s := range slots {
		if _, seen := pages[s.Ref]; s.isPage() && !seen {
			if pages[s.Ref], _ = c.pages.GetIfPresent(s.Ref); pages[s.Ref] == nil {
				uncached = append(uncached, s.Ref)
			}
		}
	}
	read, err := readEach(ctx, uncached, c.page)
	for i, p := range read {
		pages[uncached[i]] = p
	}
	return pages, err
}

// findAll is findKey for many keys.
func (c *Catalog) findAll(ctx context.Context, root feed.Ref, keys []Key) (map[Key]slot, error) {
	found := map[Key]slot{}
	for batch := range slices.Chunk(slices.SortedFunc(slices.Values(keys), Key.Compare), pagesAtOnce) { // Neighbours share their pages.
		slots := slices.Repeat([]slot{{Ref: root}}, len(batch))
		for depth := 0; slices.ContainsFunc(slots, slot.isPage); depth++ {
			pages, err := c.pagesOf(ctx, slots)
			if err != nil {
				return nil, err
			}
			for i, s := range slots {
				if s.isPage() {
					slots[i] = pages[s.Ref][batch[i].digit(depth)]
				}
			}
		}
		for i, s := range slots {
			if s.Key == batch[i] {
				found[s.Key] = s
			}
		}
	}
	return found, nil
}

// changes returns the rooms' slots that are behind each of after, and not in the same place behind the slot of before with the same index.
// It goes only through the slots that are wanted, and reads no page that the two share.
func (c *Catalog) changes(ctx context.Context, before, after []slot, wanted func(slot) bool) (rooms []slot, _ error) {
	for from := 0; from < len(after); from += pagesAtOnce {
		to := min(from+pagesAtOnce, len(after))
		pages, err := c.pagesOf(ctx, after[from:to])
		if err != nil {
			return nil, err
		}
		// An earlier page may have been in a pack that became void, with the ledger's last moment. All is new then.
		earlier, _ := c.pagesOf(ctx, before[from:to])
		var nextBefore, nextAfter []slot
		for i := from; i < to; i++ {
			var was, is page
			if p := earlier[before[i].Ref]; p != nil {
				was = *p
			}
			if p := pages[after[i].Ref]; p != nil {
				is = *p
			}
			for digit, s := range is {
				switch {
				case s.empty() || s == was[digit] || !wanted(s):
				case s.isPage():
					nextBefore, nextAfter = append(nextBefore, was[digit]), append(nextAfter, s)
				default:
					rooms = append(rooms, s)
				}
			}
		}
		deeper, err := c.changes(ctx, nextBefore, nextAfter, wanted)
		if err != nil {
			return nil, err
		}
		rooms = append(rooms, deeper...)
	}
	return rooms, nil
}

// search returns the rooms' slots to which wanted slots lead.
func (c *Catalog) search(ctx context.Context, root feed.Ref, wanted func(slot) bool) ([]slot, error) {
	return c.changes(ctx, []slot{{}}, []slot{{Ref: root}}, wanted)
}
