package check

import (
	"maps"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/report"
)

// Stolen reports whether the host, in any second, took more of a machine's cores than servers must tolerate.
func Stolen(s record.Steal) bool {
	return slices.ContainsFunc(s.PerSecond, func(share float64) bool { return share > maxSteal })
}

// Starved reports whether the host took that much of a machine's cores on average, from the end of the ramp.
func Starved(s record.Steal) bool {
	judged := s.PerSecond[min(len(s.PerSecond), int(max(0, -s.From)/time.Second)):]
	var sum float64
	for _, share := range judged {
		sum += share
	}
	return sum > maxSteal*float64(len(judged))
}

// Watched returns the rooms of which one machine's tallies have viewers.
func (ts Tallies) Watched() (rooms []string) {
	for _, t := range ts {
		for _, a := range t.sums.Audiences {
			rooms = append(rooms, a.Room)
		}
	}
	return rooms
}

// Without returns the tally less some rooms, and less every room that had a relay, a standby, a mixer or a viewer on one
// of some nodes. Judging it tells what the other rooms broke. Its counts of judgments and its figures mean nothing.
func (t *Tally) Without(rooms, nodes map[string]bool) (rest *Tally, left int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	out := map[string]bool{}
	maps.Copy(out, rooms)
	for _, r := range t.sums.Rooms {
		for _, visit := range slices.Concat(r.Relays, r.Standbys, r.Mixers) {
			out[r.Name] = out[r.Name] || nodes[visit.Node]
		}
	}
	for _, a := range t.sums.Audiences {
		for edge := range a.Used {
			out[a.Room] = out[a.Room] || nodes[edge]
		}
	}

	s := *t.sums
	s.Rooms = slices.DeleteFunc(slices.Clone(s.Rooms), func(r *roomTally) bool { return out[r.Name] })
	s.Audiences = slices.DeleteFunc(slices.Clone(s.Audiences), func(a *record.Audience) bool { return out[a.Room] })
	s.Shared, s.Verdicts = maps.Clone(s.Shared), s.Verdicts.without(out)
	maps.DeleteFunc(s.Shared, func(room string, _ map[record.File]*record.Copies) bool { return out[room] })
	return &Tally{scenario: t.scenario, sums: &s}, len(s.Rooms)
}

// without returns the breaches of all but some rooms. Those that were too many to list are counted, whatever their rooms.
func (v verdicts) without(rooms map[string]bool) verdicts {
	rest := verdicts{}
	for promise, p := range v {
		for _, b := range p.Breaches {
			listed := slices.DeleteFunc(slices.Clone(b.All), func(e report.Example) bool { return rooms[e.Room] })
			if count := b.Count - len(b.All) + len(listed); count > 0 {
				in := maps.Clone(b.Rooms)
				maps.DeleteFunc(in, func(room string, _ bool) bool { return rooms[room] })
				rest.add(promise, &report.Breach{Clause: b.Clause, Count: count, Examples: b.Examples, Rooms: in})
			}
		}
	}
	return rest
}
