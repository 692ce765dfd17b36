package check

import (
	"fmt"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/report"
)

var (
	liveRuns    = clause{"live", "a feed is running within 5 s of its room's opening"}
	liveFirst   = clause{"live", "a viewer has its first picture within 2 s"}
	liveBehind  = clause{"live", "a viewer is never more than 4 s behind capture"}
	liveExcused = clause{"live", "where a fault excuses a hold, a viewer is at most 7 s behind"}
	liveAgain   = clause{"live", "where a fault excuses a hold, a viewer is under 4 s behind again within 20 s"}
)

const (
	runningWithin = 5 * time.Second
	excusedBehind = 7 * time.Second
	catchUpTime   = 20 * time.Second
)

func viewerName(v *record.Viewer) string {
	if v.Number == 0 {
		return "the probe"
	}
	return fmt.Sprint("viewer ", v.Number)
}

func lastFailure(failure string) string {
	if failure == "" {
		return ""
	}
	return "; its last error: " + failure
}

func (j *judgment) live() {
	for _, r := range j.Rooms {
		j.report.FeedDateSkewMax = max(j.report.FeedDateSkewMax, milliseconds(r.DateSkew.Abs()))
		allowed := j.catchUps(r)
		for _, a := range j.audiences[r.Name] {
			j.checked(liveBehind, a.Viewers)
			if a.Probed {
				j.running(r, a)
			}
			j.excursion(r, "a viewer", a.Peak, allowed)
			for i := range a.Troubled {
				v := &a.Troubled[i]
				j.firstPicture(r, v)
				for _, e := range v.Excursions {
					j.excursion(r, viewerName(v), e, allowed)
				}
			}
		}
	}
	j.report.FirstPicture = spread(j.FirstPictures)
	j.report.Plots.Behind = []report.Series{peaksSeries("the farthest viewer", j.Behind)}
}

// running judges a feed's start. A failover excuses viewers a hold, but no feed a late start.
func (j *judgment) running(r *roomTally, a *record.Audience) {
	wait := record.Span{From: r.Live, To: r.Live + runningWithin}
	j.checked(liveRuns, 1)
	switch {
	case a.Running <= wait.To || r.Closed <= wait.To:
	case j.outages.Touches(wait):
		j.excused(liveRuns, 1)
	default:
		j.broken(liveRuns, r.Name, wait.From, "the feed took %s to span its hold-back%s",
			brief(a.Running-wait.From), lastFailure(a.Failure))
	}
}

func (j *judgment) firstPicture(r *roomTally, v *record.Viewer) {
	wait := record.Span{From: max(v.Stay.From, j.judged.From), To: min(v.FirstPicture, v.Stay.To)}
	switch {
	case wait.Length() <= record.MaxFirstPicture || !j.judged.Has(wait.From):
	case j.outages.Touches(record.Span{From: wait.From, To: wait.From + record.MaxFirstPicture}):
		j.excused(liveFirst, 1)
	default:
		j.broken(liveFirst, r.Name, wait.From, "%s waited %s%s",
			viewerName(v), brief(wait.Length()), lastFailure(v.Failure))
	}
}

// catchUps returns the 20 s after each fault that excuses a hold for any viewer of the room.
func (j *judgment) catchUps(r *roomTally) record.Spans {
	var spans []record.Span
	for _, f := range j.faults {
		onEdge := f.excuses() && slices.ContainsFunc(j.audiences[r.Name], func(a *record.Audience) bool {
			return slices.ContainsFunc(f.Nodes, func(edge string) bool { return a.Used[edge].Touches(f.lasts().Within(f.failover())) })
		})
		if onEdge || f.stalls(r) {
			spans = append(spans, record.Span{From: f.onset(), To: f.onset() + catchUpTime})
		}
	}
	for _, outage := range j.outages {
		spans = append(spans, record.Span{From: outage.From, To: max(outage.To, outage.From+catchUpTime)})
	}
	return record.Union(spans...)
}

func (j *judgment) excursion(r *roomTally, who string, e record.Excursion, allowed record.Spans) {
	if e.Behind == 0 || !e.Touches(j.judged) {
		return
	}
	// Viewers go by the playlist's dates, which the probe has compared with the true times of capture.
	span, behind := e.Within(j.judged), e.Behind+r.DateSkew
	j.report.BehindLiveMax = max(j.report.BehindLiveMax, milliseconds(behind))
	switch {
	case behind <= record.MaxBehind:
	case !allowed.Has(span.From):
		j.broken(liveBehind, r.Name, span.From, "%s was up to %s behind, for %s", who, brief(behind), brief(span.Length()))
	case behind > excusedBehind && !j.outages.Touches(span):
		j.broken(liveExcused, r.Name, span.From, "%s was up to %s behind", who, brief(behind))
	case !allowed.Covers(span):
		j.broken(liveAgain, r.Name, span.From, "%s was over 4 s behind until %s, and %s at worst",
			who, brief(span.To), brief(behind))
	default:
		j.excused(liveBehind, 1)
	}
}
