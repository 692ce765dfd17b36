package check

import (
	"fmt"
	"strings"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/report"
)

const (
	// maxSteal is the share of a server's cores that the host may take in one second: the slack that servers must leave.
	maxSteal = 0.25
	// stealReach is how long before a run's first breach the host's steal may be its cause.
	stealReach = 5 * time.Second
)

// AddSteal applies the steal of every machine to the verdict on all cells together, since the rule is about the first
// breach of the whole run. The caller must work out Valid and OK again.
func AddSteal(r *report.Report, steal []record.Steal, crashed bool) {
	addSteal(r, r.Promises, steal, crashed)
}

// addSteal reports the host's steal. It makes a run invalid, rather than failed, if the run missed only time limits and
// the host had just taken more of a server's cores than servers must tolerate.
func addSteal(r *report.Report, v verdicts, steal []record.Steal, crashed bool) {
	first, blameless := v.firstBreach()
	blameless = blameless && !crashed
	for _, s := range steal {
		shown := report.Steal{Machine: s.Machine, Nodes: s.Nodes, Cores: s.Cores, From: seconds(s.From)}
		for i, share := range s.PerSecond {
			shown.PerSecond, r.StealMax = append(shown.PerSecond, rounded(share, 3)), max(r.StealMax, rounded(share, 3))
			from := s.From + time.Duration(i)*time.Second
			if blameless && share > maxSteal && from <= first && first-stealReach < from+time.Second {
				blameless = false // One reason is enough.
				r.Invalid = append(r.Invalid, fmt.Sprintf(
					"the host stole %.0f%% of the cores of %s in the second from %v, and the first breach was at %s; run it again",
					100*share, strings.Join(s.Nodes, ", "), from, brief(first)))
			}
		}
		r.Steal = append(r.Steal, shown)
	}
}

// firstBreach returns when a promise was first broken, or Never, and whether a lack of CPU could explain all that failed.
func (v verdicts) firstBreach() (first record.Time, timingOnly bool) {
	first, timingOnly = record.Never, true
	for _, p := range v {
		for _, b := range p.Breaches {
			timingOnly = timingOnly && !b.NeverExcused
			first = min(first, record.Time(b.Examples[0].At*float64(time.Second)))
		}
	}
	return first, timingOnly
}
