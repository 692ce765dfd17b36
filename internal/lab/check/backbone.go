package check

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/report"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

// A backbone run has no speakers' media, so only these promises are judged. Of `hold`, that is the one clause below.
var backbonePromises = []string{"saved", "numbers", "seat_order", "hold", "capacity"}

var holdGaps = clause{"hold", "announcements are never over 3 s apart"}

const longestGap = 3 * time.Second

// promisesOf returns the keys of the promises that a scenario is held to.
func promisesOf(s *scenario.Scenario) []string {
	if s.Backbone != nil {
		return backbonePromises
	}
	return report.Promises
}

// gaps holds a followed room to an announcement every 3 s of the judged time, from its first until its end. No fault excuses a gap.
func (s *study) gaps() {
	if s.record.Opening.Outcome != record.Done || s.room.Unfollowed {
		return
	}
	times := []record.Time{s.room.Live + longestGap} // A feed has as long again to begin.
	for _, part := range s.record.Feed {
		times = append(times, part.Announced)
	}
	times = append(times, min(s.room.Closed, s.judged.To))
	s.checked(holdGaps, len(times)-1)
	for i, at := range times[1:] {
		if gap := (record.Span{From: times[i], To: at}); gap.Length() > longestGap && gap.Within(s.judged).Length() > 0 {
			s.breach(holdGaps, gap.From, "nothing was announced for %s", brief(gap.Length()))
		}
	}
}

// backboneValidity makes a run invalid that has rooms, and has followed none.
func (j *judgment) backboneValidity() {
	if len(j.Rooms) > 0 && !slices.ContainsFunc(j.Rooms, func(r *roomTally) bool { return !r.Unfollowed }) {
		j.report.Invalid = append(j.report.Invalid, "no probe followed any room; raise backbone.followed")
	}
}
