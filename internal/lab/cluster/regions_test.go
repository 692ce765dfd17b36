package cluster

import (
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/lab/network"
	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

func TestOnlyNodesInTwoRegionsHaveAWireBetweenThem(t *testing.T) {
	s := &scenario.Scenario{Regions: scenario.Regions{Names: []string{"eu", "us"}}}
	c := &Cluster{cfg: Config{Scenario: s}, borders: newBorders(s)}
	for i := range 4 {
		c.nodes = append(c.nodes, &node{region: s.RegionOf(scenario.Relay, i), host: &network.Host{Port: i}})
	}
	paths := c.paths()
	if len(paths) != 8 || !BreaksPaths(s) {
		t.Errorf("%d paths have a condition, want 8; the network can give them one: %v", len(paths), BreaksPaths(s))
	}
	for path, condition := range paths {
		wire := c.borders[record.Route{From: path.From.Port % 2, To: path.To.Port % 2}]
		if wire == nil || condition.Lost || !slices.Equal(condition.Wires, []*network.Wire{wire}) {
			t.Errorf("the path from relay %d to relay %d is %+v", path.From.Port, path.To.Port, condition)
		}
	}
}
