package check

import (
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/report"
)

// Shard sums up the tallies of one machine, before they are merged with those of the others. It returns the names of
// its rooms, and why the run is invalid if the lab fell behind there: among many machines, one would not move the p99.
// local reports whether a relay is on that machine.
func (ts Tallies) Shard(local func(cell int, relay string) bool) (figures report.Shard, rooms, invalid []string) {
	effort := newSums()
	var near, all time.Duration
	for cell, t := range ts {
		effort.addEffort(t.sums)
		for _, r := range t.sums.Rooms {
			rooms = append(rooms, r.Name)
			for i, visit := range r.Relays {
				stay := record.Span{From: visit.At, To: r.Closed}
				if i+1 < len(r.Relays) {
					stay.To = r.Relays[i+1].At
				}
				length := stay.Within(record.Span{To: t.scenario.Duration}).Length()
				if all += length; local(cell, visit.Node) {
					near += length
				}
			}
		}
	}
	figures.Rooms, figures.Local = len(rooms), rounded(float64(near)/float64(max(1, all)), 3)
	figures.LabSent, figures.LabLag, invalid = effort.keptUp()
	figures.Lagged = len(invalid) > 0
	return figures, rooms, invalid
}

// Add takes in tallies of the same cells, and consumes them.
func (ts Tallies) Add(others Tallies) {
	for i, other := range others {
		ts[i].add(other.sums)
	}
}
