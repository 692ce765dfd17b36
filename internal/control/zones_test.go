package control

import (
	"fmt"
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
)

func TestAZoneWhoseLossWouldStopTheLedgerIsReported(t *testing.T) {
	// The zones of the members, one letter each, and after the slash those of the other control nodes.
	for zones, want := range map[string]string{
		"abc/aaa": "",
		"aabbc/":  "",
		"aaa/a":   "",
		"a/b":     "",
		"abb/":    "Zone b holds so many of the ledger's members (1, 2)",
		"aaa/b":   "Zone a holds so many of the ledger's members (0, 1, 2)",
		"aabc/":   "Zone a holds so many of the ledger's members (0, 1)",
		"aaabc/":  "Zone a holds so many of the ledger's members (0, 1, 2)",
	} {
		var list ledger.Members
		var nodes []ledger.Node
		for i, zone := range strings.Replace(zones, "/", "", 1) {
			nodes = append(nodes, ledger.Node{Name: fmt.Sprint(i), Role: ledger.Control, Addr: fmt.Sprint("host:", i), Zone: string(zone), Run: 1})
			if i < strings.Index(zones, "/") {
				list.Addrs = append(list.Addrs, nodes[i].Addr)
			}
		}
		var found findings
		found.judgeMembers(fatalMembers(list, nodes))
		if (len(found) == 0) != (want == "") || len(found) > 0 && !strings.HasPrefix(found[0].Message, want) {
			t.Errorf("%s gives %v, want %q", zones, found, want)
		}
	}
}
