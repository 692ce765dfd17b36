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
	// Quorum is how many must have synced it before it may be committed. [ledger.QuorumOf] says which will do.
	Quorum = 2
)

// Weight is a store's claim on a pack, the same on every node. Adding or losing
// a store changes no other store's weight, so it moves only its own share.
func Weight(id feed.PackID, store string) uint64 {
	var key [64]byte
	return xxhash.Sum64(append(order.AppendUint64(order.AppendUint64(key[:0], id.Writer), id.Seq), store...))
}

// A candidate is a store with its weight for one pack.
type candidate struct {
	weight uint64
	store  *ledger.Node
}

// usualStores is how many stores can be ranked without an allocation. Each audit ranks them for every recent pack.
const usualStores = 32

// appendRanked orders stores as homes for a pack, into an empty slice: the weightiest of each zone, and then the others.
func appendRanked(ranked []candidate, id feed.PackID, stores []ledger.Node) []candidate {
	for i := range stores {
		ranked = append(ranked, candidate{Weight(id, stores[i].Name), &stores[i]})
	}
	slices.SortFunc(ranked, func(a, b candidate) int { return cmp.Compare(b.weight, a.weight) })
	zones := 0
	for i, c := range ranked {
		if !slices.ContainsFunc(ranked[:zones], func(first candidate) bool { return first.store.Zone == c.store.Zone }) {
			copy(ranked[zones+1:], ranked[zones:i])
			ranked[zones] = c
			zones++
		}
	}
	return ranked
}

// rank returns stores in their order as homes for a pack.
func rank(id feed.PackID, stores []ledger.Node) []ledger.Node {
	nodes := make([]ledger.Node, len(stores))
	for i, c := range appendRanked(make([]candidate, 0, usualStores), id, stores) {
		nodes[i] = *c.store
	}
	return nodes
}

// Homes returns which of stores should keep a pack. Nothing records where a pack
// is: a reader tries its homes first, and then every other store.
func Homes(id feed.PackID, stores []ledger.Node) []ledger.Node {
	return rank(id, stores)[:min(Copies, len(stores))]
}

// IsHome reports whether the store of this name is among a pack's [Homes].
func IsHome(id feed.PackID, stores []ledger.Node, name string) bool {
	homes := appendRanked(make([]candidate, 0, usualStores), id, stores)[:min(Copies, len(stores))]
	return slices.ContainsFunc(homes, func(c candidate) bool { return c.store.Name == name })
}
