package bucket

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
)

const (
	// Copies is how many stores keep each pack.
	Copies = 3
	// Quorum is how many must have synced it before it may be committed. A cell
	// that has only ever had one store makes do with that.
	Quorum = 2
)

// Weight is a store's claim on a pack, the same on every node. Adding or losing
// a store changes no other store's weight, so it moves only its own share.
func Weight(id feed.PackID, store string) uint64 {
	var key [64]byte
	return xxhash.Sum64(append(order.AppendUint64(order.AppendUint64(key[:0], id.Writer), id.Seq), store...))
}

// rank orders stores as homes for a pack: the weightiest of each zone, and then
// the others.
func rank(id feed.PackID, stores []ledger.Node) []ledger.Node {
	byWeight := slices.Clone(stores)
	slices.SortFunc(byWeight, func(a, b ledger.Node) int { return cmp.Compare(Weight(id, b.Name), Weight(id, a.Name)) })
	ranked, rest := byWeight[:0], []ledger.Node(nil)
	for _, s := range byWeight {
		if slices.ContainsFunc(ranked, func(r ledger.Node) bool { return r.Zone == s.Zone }) {
			rest = append(rest, s)
		} else {
			ranked = append(ranked, s)
		}
	}
	return append(ranked, rest...)
}

// Homes returns which of stores should keep a pack. Nothing records where a pack
// is: a reader tries its homes first, and then every other store.
func Homes(id feed.PackID, stores []ledger.Node) []ledger.Node {
	return rank(id, stores)[:min(Copies, len(stores))]
}
