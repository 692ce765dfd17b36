package check

import (
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/report"
	"kiteline.dev/kiteline/internal/rtc"
)

// This file measures what got through while each fault lasted. It judges nothing, and applies no excuse.

// arrivals counts the frames between speakers on good links, by the second in which they were captured.
type arrivals [][rtc.Kinds]arrived

// arrived is how many frames were due, and how many of those were late or lost.
type arrived struct{ Due, Missed int }

func (a *arrived) add(other arrived) { a.Due, a.Missed = a.Due+other.Due, a.Missed+other.Missed }

func (a arrived) percent() float64 {
	return rounded(100-100*float64(a.Missed)/float64(max(1, a.Due)), 2)
}

func percents(sums [rtc.Kinds]arrived) report.Percent {
	return report.Percent{Audio: sums[rtc.Audio].percent(), Video: sums[rtc.Video].percent()}
}

func (a *arrivals) at(second int) *[rtc.Kinds]arrived {
	*a = append(*a, make(arrivals, max(0, second+1-len(*a)))...)
	return &(*a)[second]
}

// count adds the frames of one track that were captured at counted times. One that took over 1 s has missed.
func (a *arrivals) count(kind int, captured, played *record.Timeline, counted record.Spans) {
	for number, at := range captured.All() {
		if counted.Has(at) {
			sum := &a.at(int(at / time.Second))[kind]
			if sum.Due++; played.At(number)-at > poorDelay {
				sum.Missed++
			}
		}
	}
}

func (a *arrivals) merge(other arrivals) {
	for second, sums := range other {
		for kind, sum := range sums {
			a.at(second)[kind].add(sum)
		}
	}
}

// during sums the seconds that lie mostly within span, or else the one in which it begins.
func (a arrivals) during(span record.Span) report.Percent {
	var total [rtc.Kinds]arrived
	first, end := (span.From+time.Second/2)/time.Second, (span.To-time.Second/2)/time.Second+1
	if first >= end {
		first, end = span.From/time.Second, span.From/time.Second+1
	}
	for second := max(0, int(first)); second < min(int(end), len(a)); second++ {
		for kind, sum := range a[second] {
			total[kind].add(sum)
		}
	}
	return percents(total)
}

func (a arrivals) series() (lines []report.Series) {
	for kind := range rtc.Kind(rtc.Kinds) {
		line := report.Series{Name: kind.String()}
		for second, sums := range a {
			if sums[kind].Due > 0 {
				line.X, line.Y = append(line.X, float64(second)+0.5), append(line.Y, sums[kind].percent())
			}
		}
		lines = append(lines, line)
	}
	return lines
}

// inFeedDuring returns how much of what was captured on good links during span is in the feeds.
func (j *judgment) inFeedDuring(span record.Span) report.Percent {
	var total [rtc.Kinds]arrived
	others := record.Spans{j.judged}.Without(span)
	for _, r := range j.Rooms {
		troubles := j.troubles(r)
		for i := range r.Mixes {
			if f := &r.Mixes[i]; r.path(f) == goodToFeed {
				for kind, s := range j.shares(r, f, troubles, others) {
					total[kind].add(arrived{s.due, s.missed})
				}
			}
		}
	}
	return percents(total)
}
