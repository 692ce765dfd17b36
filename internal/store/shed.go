package store

import (
	"context"
	"errors"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

// shed deletes the copies that were made while a home was away or slow, or before it joined.
//
// Stores may disagree on who is present and on their zones, so two may each take the other for a home. A store therefore stops
// listing a copy first, and only then sees that three homes list theirs. Of all the stores that shed a pack, the last to stop listing it
// has so seen three copies that none of them sheds. See journal/bugs/a-surplus-copy.md.
func (a *auditor) shed(ctx context.Context, packRange pack.Range, ids []feed.PackID) (err error) {
	// The first look keeps a copy listed for as long as a home may need to find it.
	leaving := a.atTheirHomes(ctx, packRange, ids)
	a.leaving.Store(&leaving)
	defer a.leaving.Store(nil)
	for _, id := range a.atTheirHomes(ctx, packRange, leaving) {
		err = errors.Join(err, a.delete(id, a.disk.Delete, a.metrics.shed))
	}
	return err
}

// atTheirHomes returns those of a pack range's packs that three homes list. It has the pack range audited again if a home lacks one.
func (a *auditor) atTheirHomes(ctx context.Context, packRange pack.Range, ids []feed.PackID) (safe []feed.PackID) {
	if len(ids) == 0 || len(a.present) < bucket.Copies {
		return nil
	}
	holdings := a.listPeers(ctx, packRange)
	for _, id := range ids {
		if slices.ContainsFunc(bucket.Homes(id, a.present), func(s ledger.Node) bool { return !has(holdings[s.Name], id.Seq) }) {
			a.diskState.auditAgain(packRange)
		} else {
			safe = append(safe, id)
		}
	}
	return safe
}
