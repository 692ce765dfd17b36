package store

import (
	"context"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

// The operator replaces the next disk as soon as a store says that it is whole. The store's earlier disk may have held more than its
// share, in place of homes that were down, full or still copying, and nothing records that. So until a store has once been whole,
// it counts on no other store's share, but only on the copies that the others list.

// exposed returns those of a pack range's packs that the loss of one other store or zone could take, unless this store has them too.
func (a *auditor) exposed(ctx context.Context, packRange pack.Range, ids []feed.PackID) []feed.PackID {
	if a.wasWhole || len(ids) == 0 {
		return nil
	}
	holdings, stores := a.listPeers(ctx, packRange), a.mirror.Nodes(ledger.Store)
	self, _ := a.mirror.Node(a.name)
	quorum := ledger.QuorumOf(stores)
	return slices.DeleteFunc(ids, func(id feed.PackID) bool {
		holders := holdersOf(id.Seq, stores, holdings)
		return len(holders) >= bucket.Quorum && (quorum.MetBy(holders) || !quorum.HelpedBy(holders, self))
	})
}

// absentIsBack reports whether a store is up again whose share the audit under way has planned to copy.
func (a *auditor) absentIsBack() bool {
	return slices.ContainsFunc(a.mirror.Nodes(ledger.Store), func(s ledger.Node) bool { return keepsPacks(s) && a.isAbsent(s.Name) })
}

// isAbsent reports whether the audit has taken a store for gone.
func (a *auditor) isAbsent(name string) bool {
	return !a.downSince[name].IsZero() && !slices.ContainsFunc(a.present, func(p ledger.Node) bool { return p.Name == name })
}
