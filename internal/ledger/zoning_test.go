package ledger

import (
	"fmt"
	"slices"
	"testing"
)

// storesIn returns a store for each letter, which names its zone. A full stop leaves the store without one.
func storesIn(zones string) (stores []Node) {
	for i, zone := range zones {
		n := Node{Name: fmt.Sprint("store-", i), Role: Store, Zone: string(zone)}
		if zone == '.' {
			n.Zone = n.Name
		}
		stores = append(stores, n)
	}
	return stores
}

func subset(stores []Node, bits int) (some []Node) {
	for i, s := range stores {
		if bits>>i&1 == 1 {
			some = append(some, s)
		}
	}
	return some
}

// layouts returns every way to put up to six stores in up to three zones, or in none.
func layouts() []string {
	all := []string{""}
	for i := 0; len(all[i]) < 6; i++ {
		for _, zone := range ".abc" {
			if all[i] == "" || byte(zone) >= all[i][len(all[i])-1] {
				all = append(all, all[i]+string(zone))
			}
		}
	}
	return all[1:]
}

func TestNoSingleStoreStopsACellOfThreeOrMore(t *testing.T) {
	for _, zones := range layouts() {
		stores := storesIn(zones)
		for i := 0; i < len(stores) && len(stores) > 2; i++ {
			if !QuorumOf(stores).MetBy(slices.Delete(slices.Clone(stores), i, i+1)) {
				t.Errorf("stores in %s have no quorum without number %d", zones, i)
			}
		}
	}
}

func TestWhichCellsDemandTwoZones(t *testing.T) {
	for zones, want := range map[string]bool{"a": false, "aaa": false, "aab": false, "aabb": true, "abc": true, "aa..": true, "aaaabc": true} {
		if got := QuorumOf(storesIn(zones)).TwoZones; got != want {
			t.Errorf("for stores in %s it is %v", zones, got)
		}
	}
}

// reviewBy returns the review of a ledger that some of its stores have approved as witnesses, each with a note of an audit.
func reviewBy(stores, approving []Node, audited Zoning) review {
	h := review{nodes: stores, approvals: map[string]approval{}}
	for _, s := range approving {
		h.approvals[s.Name] = approval{Storage: OnDisks, Witness: true, Audited: audited}
	}
	return h
}

func TestTheStoresThatVerifyALedgerShareOneWithEveryQuorum(t *testing.T) {
	for _, zones := range layouts() {
		stores := storesIn(zones)
		for bits := range 1 << len(stores) {
			approving, silent := subset(stores, bits), subset(stores, ^bits)
			verified := len(reviewBy(stores, approving, ZoningOf(stores)).silentStores(OnDisks)) == 0
			if verified == QuorumOf(stores).MetBy(silent) {
				t.Errorf("with stores in %s, and %06b approving, the ledger's being verified is %v", zones, bits, verified)
			}
		}
	}
}

func TestALedgerWaitsForAZoneUnlessTheOthersWereAuditedUnderItsZones(t *testing.T) {
	stores, earlier := storesIn("aabbcc"), storesIn("aabbcc")
	stores[0].ZoneRun = 7
	for why, change := range map[string]func(*approval){
		"has no audit":                         func(v *approval) { v.Audited = "" },
		"was audited under other zones":        func(v *approval) { v.Audited = ZoningOf(storesIn("abcabc")) },
		"was audited before the zones changed": func(v *approval) { v.Audited = ZoningOf(earlier) },
		"is on a new disk":                     func(v *approval) { v.Witness = false },
	} {
		h := reviewBy(stores, stores[2:], ZoningOf(stores))
		v := h.approvals["store-5"]
		change(&v)
		h.approvals["store-5"] = v
		if silent := h.silentStores(OnDisks); !slices.Equal(silent, []string{"store-0", "store-1"}) {
			t.Errorf("one store %s, and the ledger waits for %v", why, silent)
		}
	}
}
