package check

import (
	"slices"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

// In a service of several cells, each cell's rooms are judged apart, against all the run's faults.
//
// Node names are unique in the service, and most excuses go by the nodes that a room or a client used. So a fault in
// another cell excuses only what it owes to its own clients: an edge's viewers, and requests through a control node.
// What holds for a whole cell, which is its leader's failover and its outages, is worked out from its own nodes alone.

// ownFaults returns what the faults did to one cell, with its nodes named as they would be if it were alone.
func ownFaults(s *scenario.Scenario, cell int, applied []record.Fault) (own []record.Fault) {
	if s.Cells() == 1 {
		return applied
	}
	names, alone := s.CellNodes(cell), s.CellNodes(0)
	const elsewhere = "another cell"
	rename := func(nodes []string) (renamed []string) {
		for _, node := range nodes {
			if i := slices.Index(names, node); i >= 0 {
				node = alone[i]
			} else if slices.Contains(scenario.Roles, roleOf(node)) {
				node = elsewhere
			}
			renamed = append(renamed, node)
		}
		return renamed
	}
	for _, f := range applied {
		f.Nodes, f.From = slices.DeleteFunc(rename(f.Nodes), func(node string) bool { return node == elsewhere }), rename(f.From)
		if len(f.Nodes) > 0 {
			own = append(own, f)
		}
	}
	return own
}

// CellOutages returns the [Outages] of each cell of a scenario.
func CellOutages(s *scenario.Scenario, applied []record.Fault) (outages []record.Spans) {
	for cell := range s.Cells() {
		outages = append(outages, Outages(s.Cluster, ownFaults(s, cell, applied)))
	}
	return outages
}

// admission is what the faults excuse in opening a room, which belongs to no cell until it is admitted. Its request may
// meet any node, so it may be slow while any is down. But a cell that is whole must take it. Each time includes the 10 s after.
type admission struct {
	anyWeakened record.Spans // some node is down
	allWeakened record.Spans // each cell has a node down
	allOut      record.Spans // each cell is in an outage
}

func newAdmission(s *scenario.Scenario, applied []record.Fault) (a admission) {
	for cell := range s.Cells() {
		outages, weakened := downTimes(s.Cluster, asFaults(ownFaults(s, cell, applied)))
		if cell == 0 {
			a.allWeakened, a.allOut = weakened, outages
		}
		a = admission{record.Union(slices.Concat(a.anyWeakened, weakened)...), a.allWeakened.And(weakened), a.allOut.And(outages)}
	}
	return a
}
