package bucket

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
)

func storesInZones(count, zones int) (stores []ledger.Node) {
	for i := range count {
		stores = append(stores, ledger.Node{Name: fmt.Sprint("store-", i), Zone: fmt.Sprint("zone-", i%zones)})
	}
	return stores
}

// Nothing records where a pack is, so every build must rank the stores alike.
func TestStoresRankByWeightWithEachZonesWeightiestFirst(t *testing.T) {
	for count := range usualStores + 3 {
		for _, zones := range []int{1, 2, 3, 7, 100} {
			stores := storesInZones(count, zones)
			for seq := range uint64(10) {
				id := feed.PackID{Writer: 7, Seq: seq}
				byWeight := func(a, b ledger.Node) int { return cmp.Compare(Weight(id, b.Name), Weight(id, a.Name)) }
				var firsts, others []string
				seen := map[string]bool{}
				for _, s := range slices.SortedFunc(slices.Values(stores), byWeight) {
					if seen[s.Zone] {
						others = append(others, s.Name)
					} else {
						firsts, seen[s.Zone] = append(firsts, s.Name), true
					}
				}
				want := slices.Concat(firsts, others)
				if !slices.EqualFunc(rank(id, stores), want, func(s ledger.Node, name string) bool { return s.Name == name }) {
					t.Fatalf("pack %v on %d stores in %d zones: want the order %v", id, count, zones, want)
				}
				for place, name := range want {
					if got := IsHome(id, stores, name); got != (place < Copies) {
						t.Fatalf("pack %v on %d stores in %d zones: IsHome is %v for the store in place %d", id, count, zones, got, place)
					}
				}
			}
		}
	}
}

func BenchmarkIsHome(b *testing.B) {
	stores := storesInZones(6, 6)
	for seq := uint64(0); b.Loop(); seq++ {
		IsHome(feed.PackID{Writer: 7, Seq: seq}, stores, "store-0")
	}
}
