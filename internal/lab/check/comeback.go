package check

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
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

// comebackFrames is how many frames a speaker whose video does not count must have sent, for their absence to show anything.
// A link may lose one or two that end a talk spurt, and no later packet then shows them missing.
const comebackFrames = 3

// shownBy returns the time in which one of a speaker's frames must arrive, given the 3 s after an outage.
//
// That is those 3 s, unless the speaker's video is muted and they are silent towards the end of them. The time then lasts
// until their next words have had time to arrive. It has no end if they never speak again.
func (s *study) shownBy(index int, due record.Span) record.Span {
	if !s.room.Speakers[index].Dark.Touches(due) {
		return due
	}
	var captured []record.Time
	for kind := range s.due[index] {
		for _, at := range s.due[index][kind].All() {
			if at >= due.To-poorDelay {
				captured = append(captured, at)
			}
		}
	}
	if len(captured) < comebackFrames {
		return record.Span{From: due.From, To: record.Never}
	}
	slices.Sort(captured)
	return record.Span{From: due.From, To: max(due.To, captured[comebackFrames-1]+goodDelay)}
}

// missing reports whether none of a sender's frames arrived in time after an outage of a link, which is theirs or their listener's.
// The listener may be theFeed. A silence that lasts into the next outage, or until either of them goes off air, shows nothing.
func (s *study) missing(f flow, arrived *record.Tracks, due record.Span, outage scenario.Outage) bool {
	waited := s.shownBy(f.From, due)
	listens := f.To == theFeed || s.room.Speakers[f.To].onAir(waited, s.judged)
	undisturbed := waited == due || waited.Length() < outage.Every-outage.For
	return undisturbed && listens && s.room.Speakers[f.From].onAir(waited, s.judged) && !arrivedIn(arrived, waited)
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
