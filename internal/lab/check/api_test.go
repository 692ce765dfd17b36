package check

import (
	"testing"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

func TestAPINodesHaveNoVoteInAnOutage(t *testing.T) {
	cluster := map[scenario.Role]int{
		scenario.Control: 3, scenario.API: 2, scenario.Relay: 1, scenario.Mixer: 1, scenario.Store: 3, scenario.Edge: 1,
	}
	members, speakers := []string{"control-0", "control-1", "control-2"}, []string{"speakers"}
	for name, c := range map[string]struct {
		fault  record.Fault
		outage bool
	}{
		"all API nodes and a member die":       {record.Fault{Do: scenario.Kill, Nodes: []string{"api-0", "api-1", "control-0"}}, false},
		"two members die":                      {record.Fault{Do: scenario.Kill, Nodes: members[:2]}, true},
		"speakers reach only the API nodes":    {record.Fault{Do: scenario.Cut, Nodes: members, From: speakers}, false},
		"speakers reach no control node":       {record.Fault{Do: scenario.Cut, Nodes: append(members, "api-0", "api-1"), From: speakers}, true},
		"the API nodes cannot reach the votes": {record.Fault{Do: scenario.Cut, Nodes: members, From: append(speakers, "api-0", "api-1")}, true},
	} {
		c.fault.At, c.fault.Undone = sec(1), sec(5)
		if got := Outages(cluster, []record.Fault{c.fault}); got.Covers(during(1, 15)) != c.outage {
			t.Errorf("%s: the outages are %v", name, got)
		}
	}
}
