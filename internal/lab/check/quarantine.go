package check

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/rtc"
)

// This file has what absent says of the quarantine, which may hold media from off air.

var (
	absentPrivate = clause{"absent", "only the operator's token gets the quarantine"}
	absentBounded = clause{"absent", "on a good link with no fault, the quarantine has no frame from over 1 s outside an on-air interval"}
	absentOptOut  = clause{"absent", "a room that was opened without a quarantine has none"}
)

// quarantineReach is how far outside an on-air interval a quarantined frame from a good link may have been captured.
const quarantineReach = time.Second

// linkSlack is how much later than its link's settings allow the lab may deliver a frame, for the link still to count as good.
const linkSlack = 5 * record.MaxLag

// farOffAir is the frames of one kind that a speaker on a good link captured in a ban, and over quarantineReach from both its ends.
type farOffAir struct {
	Ban  ban
	Kind rtc.Kind
	record.Range
	Captured record.Span  // the first and the last of them
	Lagged   record.Spans // see study.lagged
}

// capturedAt returns when one of the frames was captured. A speaker's frames are numbered by time.
func (f farOffAir) capturedAt(number uint32) record.Time {
	return f.Captured.From + f.Captured.Length()/record.Time(max(1, f.Last-f.First))*record.Time(number-f.First)
}

func (s *study) noteFarOffAir(b ban, sender *record.Speaker) {
	if sender.Link.Class() != scenario.Good {
		return
	}
	far := record.Span{From: b.From + quarantineReach + 1, To: b.To - quarantineReach}
	lagged := s.lagged(sender, far)
	for kind := range rtc.Kind(rtc.Kinds) {
		if frames, found := capturedIn(sender, kind, func(_ uint32, at record.Time) bool { return b.covers(kind) && far.Has(at) }); found {
			captured := record.Span{From: sender.Captured[kind].At(frames.First), To: sender.Captured[kind].At(frames.Last)}
			s.room.FarOffAir = append(s.room.FarOffAir, farOffAir{b, kind, frames, captured, lagged})
		}
	}
}

// lagged returns the times near a span in which a good link was not good in fact, because the lab held its frames up.
// Each lasts from datingTime before such a frame's capture until as long after its arrival.
func (s *study) lagged(who *record.Speaker, span record.Span) record.Spans {
	longest := who.Link.Delay + who.Link.Jitter + s.farthestRelay(who, span) + linkSlack
	var spans []record.Span
	for _, frames := range who.Deliveries {
		for number, at := range frames[rtc.Video].All() { // A speaker's camera never pauses.
			captured := who.Captured[rtc.Video].At(number)
			if near := (record.Span{From: captured - datingTime, To: at + datingTime}); at-captured > longest && near.Touches(span) {
				spans = append(spans, near)
			}
		}
	}
	return record.Union(spans...)
}

func (j *judgment) absentFromQuarantine(r *roomTally, saved *record.SavedTracks) {
	closed := min(r.Closed, j.judged.To)
	if j.checked(absentPrivate, 1); saved.Exposed != "" {
		j.broken(absentPrivate, r.Name, closed, "%s", saved.Exposed)
	}
	for _, who := range r.Speakers {
		if held := saved.Of(who.ID).Quarantined; r.NoQuarantine && len(held[rtc.Audio])+len(held[rtc.Video]) > 0 {
			j.broken(absentOptOut, r.Name, closed, "it has frames of speaker %d", who.ID)
		}
	}
	for _, far := range r.FarOffAir {
		j.checked(absentBounded, 1)
		j.judgeFarOffAir(r, far, saved.Of(far.Ban.Speaker).Quarantined[far.Kind])
	}
}

// judgeFarOffAir reports the first of the frames that is in the quarantine with no fault or lag near it.
func (j *judgment) judgeFarOffAir(r *roomTally, far farOffAir, quarantined record.Numbers) {
	for _, run := range quarantined {
		for number := max(run.First, far.First); number <= min(run.Last, far.Last); number++ {
			if at := far.capturedAt(number); !j.faultNear(at) && !far.Lagged.Has(at) {
				j.broken(absentBounded, r.Name, at, "it has %v frames %d to %d of speaker %d, the first from %s after their %s",
					far.Kind, number, min(run.Last, far.Last), far.Ban.Speaker, brief(at-far.Ban.From), far.Ban.Op)
				return
			}
			j.excused(absentBounded, 1)
		}
	}
}

// faultNear reports whether any node had a fault, or was recovering from one, while a frame may have awaited its verdict.
func (j *judgment) faultNear(captured record.Time) bool {
	return slices.ContainsFunc(j.faults, func(f fault) bool {
		return f.lasts().Touches(record.Span{From: captured - recoveryTime, To: captured + verdictWithin})
	})
}
