package bucket

import (
	"fmt"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
)

// lineIn returns a store for each letter, which names its zone.
func lineIn(zones string) (line []ledger.Node) {
	for i, zone := range zones {
		line = append(line, ledger.Node{Name: fmt.Sprint(i), Zone: string(zone), State: ledger.Up})
	}
	return line
}

func TestTheFirstHedgeAvoidsTheOnlyHomeInAnotherZone(t *testing.T) {
	for _, test := range []struct{ zones, saved, want string }{
		{"abab", "0", "1 3 true"},
		{"aabab", "0", "2 4 true"},
		{"abab", "", "0 0 false"},    // The first store may be the slow one.
		{"abcabc", "0", "0 0 false"}, // So may its way to both others.
		{"abb", "0", "0 0 false"},
	} {
		line := lineIn(test.zones)
		saved := holders{quorum: ledger.QuorumOf(line), listed: line}
		saved.add(test.saved)
		if got := fmt.Sprint(saved.laggard(line, Copies)); got != test.want {
			t.Errorf("%+v: got %s", test, got)
		}
	}
}

func TestTheFirstStoresInLineSpanTwoZones(t *testing.T) {
	line := lineIn("aaabbc")
	spanZones(line, Copies, ledger.QuorumOf(line))
	order := ""
	for _, s := range line {
		order += s.Name
	}
	if order != "031245" {
		t.Errorf("the line is %s", order)
	}
}
