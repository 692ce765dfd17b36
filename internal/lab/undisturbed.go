package lab

import (
	"slices"

	"kiteline.dev/kiteline/internal/lab/check"
	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/report"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

// A disturbance says which machines count as disturbed, beside those on which the lab lagged, and which rooms that excludes.
type disturbance struct {
	tooMuch func(record.Steal) bool
	// wholeCell excludes every room of a cell in which a control node or a store is on such a machine.
	wholeCell bool
}

var (
	anySteal = disturbance{tooMuch: check.Stolen, wholeCell: true}
	// starvation excludes only the rooms that such a machine carried, since a cell should ride out a slow member or store.
	starvation = disturbance{tooMuch: check.Starved}
)

// undisturbed judges the rooms that touched no disturbed machine. clients gives the rooms that had speakers or viewers on each machine.
//
// Clients can't see from which edge their own edge fetches, so a room counts as undisturbed even if that one was not.
func (o *Outside) undisturbed(tallies check.Tallies, runs []record.Run, clients map[string][]string, d disturbance) *report.Undisturbed {
	u := &report.Undisturbed{Broken: map[string]int{}}
	rooms := map[string]bool{}
	var nodes []report.Node
	for _, m := range o.Machines {
		stolen := slices.ContainsFunc(o.Steal, func(s record.Steal) bool { return s.Machine == m.Name && d.tooMuch(s) })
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
				names[n.Name], whole = true, whole || role.Command() == scenario.Control || role == scenario.Store
			}
		}
		if rest, left := tally.Without(rooms, names); (!whole || !d.wholeCell) && left > 0 {
			verdict := rest.Judge(runs[cell])
			u.Rooms, u.RoomsBroken = u.Rooms+left, u.RoomsBroken+verdict.RoomsBroken
			for key, p := range verdict.Promises {
				u.Broken[key] += p.Broken
			}
		}
	}
	u.RoomsKept = check.ShareKept(u.Rooms, u.RoomsBroken)
	return u
}
