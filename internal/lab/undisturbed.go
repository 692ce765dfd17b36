package lab

import (
	"slices"

	"kiteline.dev/kiteline/internal/lab/check"
	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/report"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

// undisturbed judges the rooms that touched no machine on which the lab lagged, or of which the host took too much.
// clients gives the rooms that had speakers or viewers on each machine.
//
// Every room of a cell touches its control nodes and its stores. Clients can't see from which edge their own edge
// fetches, so a room counts as undisturbed even if that one was not.
func (o *Outside) undisturbed(tallies check.Tallies, runs []record.Run, clients map[string][]string) *report.Undisturbed {
	u := &report.Undisturbed{Broken: map[string]int{}}
	rooms := map[string]bool{}
	var nodes []report.Node
	for _, m := range o.Machines {
		stolen := slices.ContainsFunc(o.Steal, func(s record.Steal) bool { return s.Machine == m.Name && check.Stolen(s) })
		if stolen || m.Shard != nil && m.Shard.Lagged {
			u.Disturbed, nodes = append(u.Disturbed, m.Name), append(nodes, m.Nodes...)
			for _, room := range clients[m.Name] {
				rooms[room] = true
			}
		}
	}
	for cell, tally := range tallies {
		names, whole := map[string]bool{}, false
		for _, n := range nodes {
			if role := scenario.Role(n.Role); n.Cell == cell {
				names[n.Name], whole = true, whole || role == scenario.Control || role == scenario.Store
			}
		}
		if rest, left := tally.Without(rooms, names); !whole && left > 0 {
			u.Rooms += left
			for key, p := range rest.Judge(runs[cell]).Promises {
				u.Broken[key] += p.Broken
			}
		}
	}
	return u
}
