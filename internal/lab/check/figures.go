package check

import (
	"math"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/report"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

// figures begins the report with all that is measured rather than judged.
func (j *judgment) figures() *report.Report {
	s := j.run.Scenario
	r := &report.Report{
		Name: s.Name, Seed: s.Seed, Promises: map[string]*report.Promise{}, ClockError: milliseconds(j.run.ClockError),
		SpeakerGapMax: milliseconds(j.SpeakerGaps.Max(j.judged)), AnnounceGapMax: milliseconds(j.AnnounceGaps.Max(j.judged)),
		Faults: j.faultFigures(), Gauges: j.run.Gauges, RoomsMoved: j.run.Moves,
	}
	for _, g := range s.Rooms {
		r.Groups = append(r.Groups, report.Group{Name: g.Name})
	}
	for _, outage := range j.outages {
		r.Outages = append(r.Outages, report.Outage{From: seconds(outage.From), To: seconds(min(outage.To, j.judged.To))})
	}
	r.Plots.Duration = seconds(j.judged.To)
	r.Plots.Gaps = []report.Series{
		peaksSeries("between announcements", j.AnnounceGaps), peaksSeries("in a speaker's video", j.SpeakerGaps),
	}
	r.Plots.Arrivals = j.Arrivals.series()
	j.averages(r)
	j.costs(r)
	return r
}

func (j *judgment) averages(r *report.Report) {
	var rooms, speakers, viewers time.Duration
	for _, room := range j.Rooms {
		if room.Opening.Outcome == record.Done {
			rooms += record.Span{From: room.Opening.Answered, To: room.Closed}.Within(j.judged).Length()
		}
		for _, s := range room.Speakers {
			speakers += s.Seated.Within(j.judged).Length()
		}
	}
	for _, a := range j.Audiences {
		viewers += a.Watched
	}
	average := func(total time.Duration) float64 { return rounded(float64(total)/float64(j.judged.Length()), 1) }
	r.Rooms, r.Speakers, r.Viewers = average(rooms), average(speakers), average(viewers)
}

func (j *judgment) costs(r *report.Report) {
	r.Cores, r.RSSMB = map[string]float64{}, map[string]float64{}
	for _, role := range report.Roles {
		usage := j.run.Usage[role]
		r.Cores[role], r.RSSMB[role] = rounded(usage.Cores, 3), rounded(usage.RSSMB, 0)
		line := report.Series{Name: role, Y: usage.PerSecond}
		for second := range line.Y {
			line.X = append(line.X, float64(second)+0.5)
		}
		r.Plots.Cores = append(r.Plots.Cores, line)
	}
	if cores := j.run.Scenario.Cores(); cores > 0 {
		r.RoomsPerCore = new(rounded(r.Rooms/float64(cores), 2))
	}
}

func (j *judgment) faultFigures() (figures []report.Fault) {
	for _, f := range j.faults {
		// A gap is filed under the second in which it begins, which is just before the fault.
		near := record.Span{From: f.onset() - time.Second, To: f.failover().To}
		if next := f.index + 1; next < len(j.faults) && j.faults[next].At > f.onset()+time.Second {
			near.To = min(near.To, j.faults[next].At-time.Second)
		}
		one := report.Fault{
			What: f.String(), At: seconds(f.At), ExcusedFrom: seconds(f.onset()),
			AnnounceGapMax: milliseconds(j.AnnounceGaps.Max(near)), SpeakerGapMax: milliseconds(j.SpeakerGaps.Max(near)),
		}
		one.InTime, one.InFeed = j.Arrivals.during(f.lasts()), j.inFeedDuring(f.lasts())
		if f.Undone < j.judged.To && f.Do != scenario.Corrupt {
			one.Undone = new(seconds(f.Undone))
		}
		for _, r := range j.Rooms {
			if r.Opening.Outcome == record.Done && r.Opening.Answered < f.At && f.At < r.Closed && f.stalls(r) {
				one.Rooms++
			}
		}
		figures = append(figures, one)
	}
	return figures
}

func rounded(x float64, digits int) float64 {
	return math.Round(x*math.Pow10(digits)) / math.Pow10(digits)
}

func spread(h record.Histogram) report.Spread {
	return report.Spread{P50: milliseconds(h.Quantile(0.5)), P99: milliseconds(h.Quantile(0.99))}
}

// tail returns the share of the durations that are longer than each number of milliseconds.
func tail(name string, h record.Histogram) report.Series {
	line, total := report.Series{Name: name}, h.Total()
	longer := total
	for bucket, n := range h.Counts {
		longer -= n
		if n > 0 {
			line.X, line.Y = append(line.X, float64(bucket)), append(line.Y, float64(longer)/float64(total))
		}
	}
	return line
}

func peaksSeries(name string, peaks record.Peaks) report.Series {
	line := report.Series{Name: name}
	for second, d := range peaks {
		if d > 0 {
			line.X, line.Y = append(line.X, float64(second)+0.5), append(line.Y, seconds(d))
		}
	}
	return line
}
