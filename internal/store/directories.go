package store

import (
	"context"
	"maps"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
)

// bareDirectories decides when a pack may go whose rooms have all been erased, and which has only its log's directory left.
// A reader needs every directory that a log lists, even one that leads to none of its rooms. See journal/commit-log.md.
type bareDirectories struct {
	kv      ledger.KV
	witness witness
	// held has the packs that were still needed when they were last visited.
	held map[feed.PackID]bool
}

// holdNeeded holds those of some bare packs that a log lists, or may come to list, in any ledger that can still be served.
// After an error it holds them all.
func (b *bareDirectories) holdNeeded(ctx context.Context, bare []feed.PackID) {
	unneeded, _ := b.unlisted(ctx, bare)
	if len(unneeded) > 0 && !b.witness(ctx) {
		unneeded = nil
	}
	unneeded, _ = b.unlisted(ctx, unneeded) // The witnessed ledger may not be the one that was read first.
	for _, id := range bare {
		b.held[id] = true
	}
	for _, id := range unneeded {
		delete(b.held, id)
	}
}

// takeReleased returns the held packs that are worth another visit, and forgets them.
func (b *bareDirectories) takeReleased(ctx context.Context) ([]feed.PackID, error) {
	released, err := b.unlisted(ctx, slices.Collect(maps.Keys(b.held)))
	for _, id := range released {
		delete(b.held, id)
	}
	return released, err
}

// unlisted returns those of some packs that are settled, and that no log lists. No commit and no cold start lists a settled pack anew.
func (b *bareDirectories) unlisted(ctx context.Context, ids []feed.PackID) ([]feed.PackID, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	writers, err := ledger.Writers(ctx, b.kv) // This comes first, or a pack could be committed and settled between the two reads.
	if err != nil {
		return nil, err
	}
	listed, err := ledger.ListedPacks(ctx, b.kv)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(ids), func(id feed.PackID) bool {
		final := func(w ledger.Writer) bool { return w.ID == id.Writer && (id.Seq < w.Settled || w.Closed) }
		return listed[id] || !slices.ContainsFunc(writers, final)
	}), nil
}
