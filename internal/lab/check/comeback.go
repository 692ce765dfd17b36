package check

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
)

// A noShow is a speaker that was not back within 3 s of an outage of its link, or of going on air.
type noShow struct {
	Speaker int
	At      record.Time // when those 3 s began
	Where   string
}

// backWithin is how soon after an outage of its link a speaker must be back.
const backWithin = 3 * time.Second

// comebackTimes returns the time after each outage of a speaker's link in which it must be back.
func comebackTimes(s *record.Speaker, judged record.Span) (spans []record.Span) {
	outage := s.Link.Break()
	for at := s.FirstOutage + outage.For; at < judged.To && outage.Every > 0; at += outage.Every {
		spans = append(spans, record.Span{From: at, To: at + backWithin})
	}
	return spans
}

// onAir reports whether all of span would count for the speaker, had its join shown at once.
func (s *speakerTally) onAir(span, judged record.Span) bool {
	rebound := slices.ContainsFunc(s.rebinding(), span.Touches)
	return judged.Covers(span) && !rebound && slices.ContainsFunc(s.Intervals, func(on onAirInterval) bool {
		return on.From+longestJoin <= span.From && span.To <= on.To-beforeLeaving
	})
}

// arrivedIn reports whether any frame of either kind has a time in span.
func arrivedIn(tracks *record.Tracks, span record.Span) bool {
	return lastIn(tracks, span) != record.Never
}

func (j *judgment) judgeComebacks(c clause, r *roomTally, missing []noShow, excused record.Spans) {
	for _, late := range missing {
		if excused.Touches(record.Span{From: late.At, To: late.At + backWithin}) {
			j.excused(c, 1)
		} else {
			j.broken(c, r.Name, late.At, "speaker %d was not back %s", r.Speakers[late.Speaker].ID, late.Where)
		}
	}
}
