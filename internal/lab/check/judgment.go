package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/report"
	"kiteline.dev/kiteline/internal/rtc"
)

// A judgment is the second of the two steps of judging. It holds a whole run's tally to the promises, less what the
// faults excuse.
type judgment struct {
	*sums
	verdicts
	excuses
	run    record.Run
	judged record.Span

	audiences   map[string][]*record.Audience     // by room
	paths       pathSums                          // by group
	roomPaths   pathSums                          // by room
	brokenAlone map[string]bool                   // the rooms that break a promise if each is judged alone
	routeShares map[record.Route][rtc.Kinds]share // between good links
	report      *report.Report
}

// maxReadings bounds how often a run is judged. It allows every choice for eight caps on bandwidth.
const maxReadings = 1 << 8

// Judge returns the verdict on the run, given its faults.
//
// The one excuse of a degrade with a cap may count from the fault or from when the cap filled, for all rooms together.
// The run is judged under each choice until one keeps every promise, or else under the one that breaks least.
func (t *Tally) Judge(run record.Run) *report.Report {
	t.mu.Lock()
	defer t.mu.Unlock()
	run.Faults = slices.SortedStableFunc(slices.Values(run.Faults), func(a, b record.Fault) int {
		return cmp.Compare(a.At, b.At)
	})
	var best *report.Report
	for choice := range maxReadings {
		e := newExcuses(run)
		if !e.countFromFilling(choice) || best != nil && breaches(best) == 0 {
			break
		}
		if r := t.judge(run, e); best == nil || breaches(r) < breaches(best) {
			best = r
		}
	}
	return best
}

// countFromFilling moves the excuses of some caps to when they filled. Bit n of choice stands for the n-th cap that
// did. It reports false if choice names more caps than that.
func (e excuses) countFromFilling(choice int) bool {
	for i := range e.faults {
		if f := &e.faults[i]; f.Filled > f.At {
			if choice&1 != 0 {
				f.late = f.Filled - f.At
			}
			choice >>= 1
		}
	}
	return choice == 0
}

func breaches(r *report.Report) (count int) {
	for _, p := range r.Promises {
		count += p.Broken
	}
	return count
}

func (t *Tally) judge(run record.Run, e excuses) *report.Report {
	j := &judgment{
		sums: t.sums, verdicts: verdicts{}, excuses: e, run: run, judged: record.Span{To: run.Scenario.Duration},
		audiences: map[string][]*record.Audience{}, paths: pathSums{}, roomPaths: pathSums{}, brokenAlone: map[string]bool{},
		routeShares: map[record.Route][rtc.Kinds]share{},
	}
	j.merge(j.Verdicts)
	for _, a := range j.Audiences {
		j.audiences[a.Room] = append(j.audiences[a.Room], a)
	}
	j.report = j.figures()

	j.savedShared()
	j.seatOrder()
	if run.Scenario.Backbone == nil {
		j.absent()
		j.speakerDelay()
		j.mixComplete()
		j.kept()
		j.live()
		j.hold()
		j.calm()
	}
	j.capacity()
	j.validity()
	j.countRoomsKept()
	return j.conclude()
}

func (j *judgment) conclude() *report.Report {
	r := j.report
	r.Failures = slices.Concat(j.run.Crashes, j.growth())
	r.OK = r.Valid && len(r.Failures) == 0
	for _, key := range promisesOf(j.run.Scenario) {
		p := j.of(key)
		p.OK = p.Broken == 0
		r.OK, r.Promises[key] = r.OK && p.OK, p
		slices.SortFunc(p.Breaches, func(a, b *report.Breach) int { return cmp.Compare(a.Clause, b.Clause) })
		for _, b := range p.Breaches {
			for _, examples := range [][]report.Example{b.Examples, b.All} {
				for i := range examples {
					examples[i].Fault = j.nearestFault(record.Time(examples[i].At * float64(time.Second)))
				}
			}
		}
	}
	return r
}

// nearestFault describes the fault or undoing that last came before t, or that came just after it.
func (j *judgment) nearestFault(t record.Time) (description string) {
	const justAfter = 2 * time.Second // A frame can be spoilt by a fault that comes this long after its capture.
	nearest := record.Never
	consider := func(at record.Time, what string) {
		if since := t - at; since > -justAfter && since.Abs() < nearest {
			nearest, description = since.Abs(), fmt.Sprintf("%+.1fs from %s", since.Seconds(), what)
		}
	}
	for _, f := range j.faults {
		consider(f.At, "the "+f.String())
		consider(f.Undone, "undoing the "+f.String())
	}
	return description
}
