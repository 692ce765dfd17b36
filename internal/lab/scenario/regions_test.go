package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

const threeRegions = "regions: {names: [eu, us, asia], between: {delay: 70ms}}\n"

func TestBadRegionsAreExplained(t *testing.T) {
	for _, test := range []struct{ file, want string }{
		{small + "regions: {between: {delay: 1ms}}", "regions needs `names`"},
		{small + "regions: {names: [eu, eu]}", "empty or taken"},
		{small + "regions: {names: [eu], across: {}}", `unknown key "across"`},
		{small + "regions: {names: [eu, us], between: {loss: 2}}", "regions.between.loss is 2"},
		{group("from: {eu: 1}"), "not in regions.names"},
		{group("from: {eu: 0}") + threeRegions, "no region any weight"},
		{group("from: {eu: 2, us: -1}") + threeRegions, "the weight of a region"},
		{faults("at: 1s, do: cut, region: us"), `no node is in a region "us"`},
		{faults("at: 1s, do: kill, node: 'region:mars'") + threeRegions, `no node is in a region "mars"`},
		{faults("at: 1s, do: kill, region: us") + threeRegions, "only a cut has `region`"},
		{faults("at: 1s, do: cut, region: us, node: 'relay:0'") + threeRegions, "only a cut has `region`"},
		{faults("at: 1s, do: cut, region: eu") + "regions: {names: [eu]}", "every node is in that region"},
	} {
		if _, err := Parse([]byte(test.file)); err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("%s\ngave %v, want an error with %q", test.file, err, test.want)
		}
	}
}

func TestAFaultOnARegionNamesItsNodes(t *testing.T) {
	s, err := Parse([]byte(threeRegions + faults(
		"at: 1s, do: kill, node: 'region:asia'", "at: 2s, do: cut, region: us, for: 3s", "at: 9s, do: cut, region: eu, for: 1s")))
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, f := range s.Faults {
		got = append(got, fmt.Sprint(f.Node, " from ", len(f.From)))
	}
	if want := []string{"[relay:2] from 0", "[relay:1] from 13", "[relay:1 relay:2] from 12"}; !slices.Equal(got, want) {
		t.Errorf("the faults are on %q, want %q", got, want)
	}
	for pair, want := range map[[2]int]string{{0, 1}: "[{2s 5s} {9s 10s}]", {2, 1}: "[{2s 5s}]", {2, 0}: "[{9s 10s}]", {1, 1}: "[]"} {
		if got := fmt.Sprint(s.Partings(pair[0], pair[1])); got != want {
			t.Errorf("regions %v are parted in %s, want %s", pair, got, want)
		}
	}
}
