package audience

import (
	"encoding/json"
	"slices"

	"kiteline.dev/kiteline/internal/room"
)

// A Report has one edge's fetches of each room that is watched there.
type Report map[room.ID]Fetches

// Fetches counts those of one room's latest segments.
type Fetches struct {
	Newest uint64     `json:"newest"`
	Behind [Reach]int `json:"behind"` // by how far the segment is behind Newest
	// viewers stands in for both if a node has sent only its count, as a control node or an edge of an earlier build does.
	viewers int
}

// UnmarshalJSON takes a plain count too.
func (f *Fetches) UnmarshalJSON(data []byte) error {
	type fields Fetches
	if len(data) > 0 && data[0] == '{' {
		return json.Unmarshal(data, (*fields)(f))
	}
	return json.Unmarshal(data, &f.viewers)
}

func (f Fetches) plus(other Fetches) Fetches {
	if other.Newest > f.Newest {
		f, other = other, f
	}
	lead := min(f.Newest-other.Newest, Reach)
	for i, n := range other.Behind[:Reach-lead] {
		f.Behind[int(lead)+i] += n
	}
	f.viewers += other.viewers
	return f
}

// includes reports whether f can have grown out of earlier.
func (f Fetches) includes(earlier Fetches) bool {
	aligned := Fetches{Newest: f.Newest}.plus(earlier)
	for i, n := range aligned.Behind {
		if f.Behind[i] < n {
			return false
		}
	}
	return f.Newest >= earlier.Newest
}

// Count returns the viewers at some edges. A cache or a balancer may ask another edge for each segment, so the sum comes before the median.
func Count(reports ...Report) Counts {
	sum, counts := Report{}, Counts{}
	for _, report := range reports {
		for id, f := range report {
			sum[id] = sum[id].plus(f)
		}
	}
	for id, f := range sum {
		last := f.Behind[settled:]
		if slices.Sort(last); last[1]+f.viewers > 0 {
			counts[id] = last[1] + f.viewers
		}
	}
	return counts
}
