package cluster

import (
	"testing"

	"github.com/google/go-cmp/cmp"

	"kiteline.dev/kiteline/internal/lab/scenario"
)

func TestCoresAreDealtFromThoseWeMayUse(t *testing.T) {
	s := &scenario.Scenario{
		Cluster: map[scenario.Role]int{scenario.Control: 1, scenario.Relay: 2, scenario.Mixer: 1, scenario.Edge: 1},
		CPUs:    map[scenario.Role]int{scenario.Relay: 2, scenario.Mixer: 1, scenario.Shared: 2},
	}
	got, err := allot(s, []int{3, 4, 10, 11, 12, 13, 14, 15, 20})
	want := Cores{Lab: []int{3, 4}, Nodes: map[string][]int{
		"control-0": {10, 11}, "edge-0": {10, 11}, "relay-0": {12, 13}, "relay-1": {14, 15}, "mixer-0": {20},
	}}
	if diff := cmp.Diff(want, got); err != nil || diff != "" {
		t.Error(err, diff)
	}
	if _, err := allot(s, []int{0, 1, 2, 3, 4, 5, 6}); err == nil {
		t.Error("seven cores leave the lab none, and were accepted")
	}
}
