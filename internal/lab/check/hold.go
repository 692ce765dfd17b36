package check

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/rtc"
)

var (
	holdNone    = clause{"hold", "no viewer's picture holds still outside a failover"}
	holdShort   = clause{"hold", "no viewer's picture holds still for more than 3 s in all during a failover"}
	holdForward = clause{"hold", "no viewer's picture goes backward or skips"}
)

const (
	maxHold = 3 * time.Second
	// settleTime is how long a speaker must have been showing before the feed has to move for it.
	settleTime = 2 * time.Second
)

// stillLimit returns how long a feed may go without any speaker moving.
func (s *study) stillLimit() time.Duration {
	if s.profile == feed.Thin {
		return 3 * s.frameTime()
	}
	return 500 * time.Millisecond
}

// freezes finds the times in which the feed should have moved and did not, and notes when the probe showed each.
func (s *study) freezes() {
	if len(s.record.Feed) == 0 {
		return
	}
	var moves []record.Time
	for _, mixed := range s.mixed {
		for _, at := range mixed[rtc.Video].All() {
			moves = append(moves, at)
		}
	}
	slices.Sort(moves)
	moves = append(moves, s.record.Feed[len(s.record.Feed)-1].Captured.To)
	lively := s.lively()
	// Times are rounded to the millisecond, and a thin feed's limit is a whole number of frames.
	limit := s.stillLimit() + time.Millisecond
	for i := 1; i < len(moves); i++ {
		if moves[i]-moves[i-1] <= limit {
			continue
		}
		for _, still := range lively.And(record.Spans{{From: moves[i-1], To: moves[i]}}) {
			if still.Length() > limit {
				s.room.Freezes = append(s.room.Freezes, s.shown(still))
			}
		}
	}
}

// shown returns when the probe showed a freeze. The result is always as long as the freeze.
//
// In an outage the probe may come to a freeze late, and jump over it. The freeze then ends when the probe was past it.
func (s *study) shown(freeze record.Span) record.Span {
	from, past := s.shownAt(freeze.From), s.shownAt(freeze.To)
	// A viewer plays at most 1.2 times as fast, and the parts that it never reached are dated by their download.
	if jumped := past-from < freeze.Length()*5/6-record.MaxBehind; jumped {
		from = past - freeze.Length()
	}
	return record.Span{From: from, To: from + freeze.Length()}
}

// lively returns the times in the feed at which a speaker on a good link, showing and unmuted for 2 s, is sending.
//
// A kick or mute takes a speaker out of every part that is not yet announced, so the speaker counts as showing up
// to its last picture or, at the least, until shortly before the change.
func (s *study) lively() record.Spans {
	var spans, parts []record.Span
	for _, f := range s.room.Mixes {
		who := s.record.Speakers[f.From]
		if who.Link.Class() != scenario.Good {
			continue
		}
		cutOff := parted(s.scenario, s.room.route(&f))
		for i, on := range s.room.Speakers[f.From].Intervals {
			span := record.Span{From: f.Shown[i] + settleTime, To: min(on.To-beforeLeaving, on.Announced)}
			span.To = max(span.To, s.lastPicture(who, on.Span))
			for run := range s.room.Speakers[f.From].Sent[rtc.Video].runs() {
				spans = append(spans, record.Spans{span.Within(record.Span{From: run.first, To: run.last})}.Without(cutOff...)...)
			}
		}
	}
	// Time that a new anchor leaves out of the feed is a jump, not a freeze. Dates are rounded, hence the overlap.
	for _, part := range s.record.Feed {
		parts = append(parts, record.Span{From: part.Captured.From, To: part.Captured.To + 2*time.Millisecond})
	}
	return record.Union(spans...).And(record.Union(parts...))
}

// lastPicture returns the last time in span at which the feed shows the speaker, held or not.
func (s *study) lastPicture(who *record.Speaker, span record.Span) record.Time {
	for _, part := range slices.Backward(s.record.Feed) {
		for _, in := range slices.Backward(part.Pictures) {
			if at := part.Captured.From + in.At; in.Speaker == who.ID && span.Has(at) {
				return at
			}
		}
	}
	return span.From
}

// shownAt returns when the probe showed a time in the feed.
func (s *study) shownAt(t record.Time) record.Time {
	for _, part := range slices.Backward(s.record.Feed) {
		if part.Captured.From <= t {
			return part.Played + t - part.Captured.From
		}
	}
	return t
}

func (j *judgment) hold() {
	for _, r := range j.Rooms {
		// A freeze is in the feed, so it holds every viewer. This one stands for those that met no other trouble.
		j.holds(r, "every viewer", &record.Viewer{Stay: j.judged})
		for _, a := range j.audiences[r.Name] {
			j.checked(holdNone, a.Viewers)
			for i := range a.Troubled {
				v := &a.Troubled[i]
				j.jumps(r, v)
				if len(v.Stalls) > 0 {
					j.holds(r, viewerName(v), v)
				}
			}
		}
	}
}

func (j *judgment) jumps(r *roomTally, v *record.Viewer) {
	for _, jump := range v.Jumps {
		switch {
		case !j.judged.Has(jump.At):
		case j.outages.Has(jump.At):
			j.excused(holdForward, 1)
		default:
			j.broken(holdForward, r.Name, jump.At, "the picture of %s jumped by %s", viewerName(v), brief(jump.By))
		}
	}
}

// A stillness is how long a viewer's picture was held, and for how much of that it had nothing to play.
type stillness struct{ held, stalled time.Duration }

func (s stillness) plus(hold record.Span, stall bool) stillness {
	s.held += hold.Length()
	if stall {
		s.stalled += hold.Length()
	}
	return s
}

// raise makes the report's figures no less than s.
func (s stillness) raise(holdMax, stallMax *float64) {
	*holdMax, *stallMax = max(*holdMax, milliseconds(s.held)), max(*stallMax, milliseconds(s.stalled))
}

// holds charges each of a viewer's stalls, and each freeze that it sat through, to a failover of its own.
func (j *judgment) holds(r *roomTally, who string, v *record.Viewer) {
	charged := make([]stillness, len(j.faults))
	for i, hold := range slices.Concat(v.Stalls, r.Freezes) {
		hold, stall := hold.Within(v.Stay).Within(j.judged), i < len(v.Stalls)
		if hold.Length() == 0 {
			continue
		}
		stillness{}.plus(hold, stall).raise(&j.report.HoldMax, &j.report.PlayerStallMax)
		rest := record.Spans{hold}.Without(j.outages...)
		if len(rest) == 0 {
			j.excused(holdNone, 1)
		}
		for _, hold := range rest {
			if f := j.failoverOf(r, v, hold, charged); f >= 0 {
				charged[f] = charged[f].plus(hold, stall)
			} else {
				j.broken(holdNone, r.Name, hold.From, "%s %s", who, describeHold(hold, stall, v))
			}
		}
	}
	for f, total := range charged {
		total.raise(&j.report.HoldMax, &j.report.PlayerStallMax)
		total.raise(&j.report.Faults[f].HoldMax, &j.report.Faults[f].PlayerStallMax)
		if total.held > maxHold {
			j.broken(holdShort, r.Name, j.faults[f].onset(), "%s was held for %s, %s of it with nothing to play%s",
				who, brief(total.held), brief(total.stalled), lastFailure(v.Failure))
		} else if total.held > 0 {
			j.excused(holdNone, 1)
		}
	}
}

// failoverOf returns the fault that excuses a hold, or -1. Among several, it picks the one that has excused least.
func (j *judgment) failoverOf(r *roomTally, v *record.Viewer, hold record.Span, charged []stillness) int {
	best := -1
	for i, f := range j.faults {
		onItsEdge := f.strikes(v.Visits, record.Span{From: f.At, To: min(f.Undone, hold.To)})
		explains := f.failover().Covers(hold) && (f.stalls(r) || onItsEdge)
		if explains && (best < 0 || charged[i].held < charged[best].held) {
			best = i
		}
	}
	return best
}

func describeHold(hold record.Span, stall bool, v *record.Viewer) string {
	if stall {
		return "had nothing to play for " + brief(hold.Length()) + lastFailure(v.Failure)
	}
	return "saw no speaker move for " + brief(hold.Length())
}
