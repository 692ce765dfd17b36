package record

import (
	"cmp"
	"slices"
	"time"
)

// A Span is the time from From up to, but not including, To.
type Span struct{ From, To Time }

// Length returns how long the span lasts.
func (s Span) Length() time.Duration { return max(0, s.To-s.From) }

// Has reports whether t lies in the span.
func (s Span) Has(t Time) bool { return s.From <= t && t < s.To }

// Covers reports whether all of other lies in the span.
func (s Span) Covers(other Span) bool { return s.From <= other.From && other.To <= s.To }

// Touches reports whether the spans share a moment, their ends included, so that it also serves for an instant.
func (s Span) Touches(other Span) bool { return s.From <= other.To && other.From <= s.To }

// Within returns the part of the span that lies in other, which may be empty.
func (s Span) Within(other Span) Span { return Span{max(s.From, other.From), min(s.To, other.To)} }

// Spans is a set of times, as spans that are in order and apart.
type Spans []Span

// Union returns the times that are in any of spans.
func Union(spans ...Span) Spans {
	var set Spans
	for _, s := range slices.SortedFunc(slices.Values(spans), func(a, b Span) int { return cmp.Compare(a.From, b.From) }) {
		switch last := len(set) - 1; {
		case s.Length() == 0:
		case last >= 0 && s.From <= set[last].To:
			set[last].To = max(set[last].To, s.To)
		default:
			set = append(set, s)
		}
	}
	return set
}

// Has reports whether t is in the set.
func (set Spans) Has(t Time) bool {
	return slices.ContainsFunc(set, func(s Span) bool { return s.Has(t) })
}

// Covers reports whether all of span is in the set.
func (set Spans) Covers(span Span) bool {
	return slices.ContainsFunc(set, func(s Span) bool { return s.Covers(span) })
}

// Touches reports whether any of span is in the set.
func (set Spans) Touches(span Span) bool { return slices.ContainsFunc(set, span.Touches) }

// Length returns how much time the set holds.
func (set Spans) Length() (total time.Duration) {
	for _, s := range set {
		total += s.Length()
	}
	return total
}

// And returns the times that are in both sets.
func (set Spans) And(other Spans) Spans {
	var both Spans
	for _, a := range set {
		for _, b := range other {
			if s := a.Within(b); s.Length() > 0 {
				both = append(both, s)
			}
		}
	}
	return both
}

// Without returns the times in the set that are in none of holes.
func (set Spans) Without(holes ...Span) Spans {
	if len(holes) == 0 {
		return set
	}
	rest := Spans{{-Never, Never}}
	for _, hole := range Union(holes...) {
		rest[len(rest)-1].To = hole.From
		rest = append(rest, Span{hole.To, Never})
	}
	return set.And(rest)
}
