package control

import (
	"fmt"
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
)

func TestTheStatusSaysWhatTheStoresZonesDoNotSurvive(t *testing.T) {
	for _, test := range []struct{ stores, relays, want string }{ // A letter is a node's zone, and a full stop says that it has none.
		{"...", "..", ""},
		{"aaa", "aa", ""},
		{"...", "ab", ""},
		{"ab", "ab", ""},
		{"abc", "ab", ""},
		{"aabbcc", "abc", ""},
		{"aaa", "ab", "Zone a has 3 of the 3 stores, so a part may be saved in that zone alone."},
		{"aab", "", "Zone a has 2 of the 3 stores, so a part may be saved in that zone alone."},
		{"aabb", "", "The stores are in only two zones, so no feed is saved while either zone is down."},
		{"abcc", "", "Zone c has 2 of the 4 stores, so a restart of the ledger may wait for that zone."},
		{"aabbc.", "", "No --zone, so each counts as a zone of its own: store-5."},
	} {
		var nodes []ledger.Node
		for role, zones := range map[ledger.Role]string{ledger.Store: test.stores, ledger.Relay: test.relays} {
			for i, zone := range zones {
				name := fmt.Sprint(role, "-", i)
				nodes = append(nodes, ledger.Node{Name: name, Role: role, Zone: strings.Replace(string(zone), ".", name, 1), Run: 1})
			}
		}
		var found findings
		found.judgeStoreZones(nodes)
		got := ""
		for _, f := range found {
			got += f.Message
		}
		if got != test.want {
			t.Errorf("%+v: the status says %q", test, got)
		}
	}
}
