package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/report"
)

// A clause is one thing that a promise says.
type clause struct{ promise, says string }

// neverExcused reports whether no fault, and no lack of CPU, excuses a breach of c.
func (c clause) neverExcused() bool {
	return slices.Contains([]string{"saved", "kept", "numbers", "content", "absent"}, c.promise) || c == orderLinear || c == orderTold
}

// keptExamples is enough to show whether a breach has one cause or several.
const keptExamples = 5

// maxListed bounds how many breaches of one clause are kept for the full list. A collapse has millions.
const maxListed = 50_000

// verdicts counts judgments, by promise, and keeps the earliest examples of each broken clause.
type verdicts map[string]*report.Promise

func (v verdicts) of(promise string) *report.Promise {
	if v[promise] == nil {
		v[promise] = &report.Promise{}
	}
	return v[promise]
}

// checked counts n judgments. Those that went wrong must also be passed to broken or excused.
func (v verdicts) checked(c clause, n int) { v.of(c.promise).Checked += n }

func (v verdicts) excused(c clause, n int) { v.of(c.promise).Excused += n }

func (v verdicts) broken(c clause, room string, at record.Time, format string, args ...any) {
	example := report.Example{Room: room, At: seconds(at), What: fmt.Sprintf(format, args...)}
	one := []report.Example{example}
	v.add(c.promise, &report.Breach{Clause: c.says, Count: 1, Examples: one, All: one, Rooms: map[string]bool{room: true}})
}

func (v verdicts) add(promise string, b *report.Breach) {
	p := v.of(promise)
	p.Broken += b.Count
	i := slices.IndexFunc(p.Breaches, func(known *report.Breach) bool { return known.Clause == b.Clause })
	if i < 0 {
		first := &report.Breach{Clause: b.Clause, NeverExcused: clause{promise, b.Clause}.neverExcused(), Rooms: map[string]bool{}}
		i, p.Breaches = len(p.Breaches), append(p.Breaches, first)
	}
	known := p.Breaches[i]
	known.Count += b.Count
	maps.Copy(known.Rooms, b.Rooms)
	known.All = append(known.All, b.All[:min(len(b.All), maxListed-len(known.All))]...)
	all := slices.Concat(known.Examples, b.Examples)
	slices.SortStableFunc(all, func(a, b report.Example) int { return cmp.Compare(a.At, b.At) })
	known.Examples = nil
	for _, e := range all {
		sameRoom := func(kept report.Example) bool { return kept.Room == e.Room && e.Room != "" }
		if len(known.Examples) < keptExamples && !slices.ContainsFunc(known.Examples, sameRoom) {
			known.Examples = append(known.Examples, e)
		}
	}
}

func (v verdicts) merge(other verdicts) {
	for promise, p := range other {
		v.of(promise).Checked += p.Checked
		v.of(promise).Excused += p.Excused
		for _, b := range p.Breaches {
			v.add(promise, b)
		}
	}
}

// overP99 reports whether so many of total miss a limit that the 99th percentile, by nearest rank, misses it too.
func overP99(missed, total int) bool { return missed*100 > total }

func seconds(d time.Duration) float64 { return d.Round(time.Millisecond).Seconds() }

func milliseconds(d time.Duration) float64 { return float64(d.Round(time.Millisecond).Milliseconds()) }

// brief rounds a duration for an example.
func brief(d time.Duration) string {
	if d > record.Never/2 {
		return "for ever"
	}
	return d.Round(time.Millisecond).String()
}
