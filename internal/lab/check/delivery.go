package check

import (
	"fmt"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/report"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/rtc"
)

// This file holds what speaker_delay and mix_complete share: which frames count, and how the misses add up.

const (
	// These do not count against delivery.
	afterRebind   = 2 * time.Second
	beforeLeaving = 1500 * time.Millisecond
	// longestJoin is how long a join or an unmute may take between good links, and how long one that never shows
	// is waited for on any. From then on, frames count.
	longestJoin = 5 * time.Second

	// floorFrames is how many frames a floor needs before it applies.
	floorFrames = 200
)

// Percentages of the frames that count, which must get through.
var (
	groupShare   = [rtc.Kinds]int{99, 99}
	speakerShare = [rtc.Kinds]int{95, 95}
	poorShare    = [rtc.Kinds]int{rtc.Audio: 80, rtc.Video: 50}
)

var kindNames = [rtc.Kinds]string{rtc.Audio: "audio", rtc.Video: "video"}

// A flow is one speaker's media on its way to one listener, or to the feed.
type flow struct {
	From, To int // among the room's speakers; To may be theFeed
	// Shown holds, for each of the flow's spells, when the first picture that was captured in it arrived, or Never.
	Shown []record.Time
	// Missed holds the frames that would count if no fault excused them, and that came late or not at all.
	Missed [rtc.Kinds]frames
}

const theFeed = -1

// spells returns the times in which both ends of a flow are on air. The feed always is.
func (r *roomTally) spells(f *flow) []spell {
	if f.To == theFeed {
		return r.Speakers[f.From].Spells
	}
	var both []spell
	for _, a := range r.Speakers[f.From].Spells {
		for _, b := range r.Speakers[f.To].Spells {
			s := spell{a.Within(b.Span), max(a.Clear, b.Clear), a.Announced}
			if b.To < a.To {
				s.Announced = b.Announced
			}
			if s.Length() > 0 {
				both = append(both, s)
			}
		}
	}
	return both
}

// show fills in when each of the flow's spells showed, given when each picture was captured and when it arrived.
func (r *roomTally) show(f *flow, captured, arrived *record.Timeline) {
	for _, s := range r.spells(f) {
		shown := record.Never
		for number, at := range arrived.All() {
			if c := captured.At(number); s.Clear <= c && c < s.To {
				shown = min(shown, at)
			}
		}
		f.Shown = append(f.Shown, shown)
	}
}

// counts returns the capture times that count against a flow's delivery. Failovers and outages only take times
// away: they give a join longer to show, and carry an ending back to the last announced part.
func (r *roomTally) counts(f *flow, judged record.Span, troubles record.Spans) record.Spans {
	var spans, holes []record.Span
	good := r.Speakers[f.From].Class == scenario.Good && (f.To == theFeed || r.Speakers[f.To].Class == scenario.Good)
	for i, s := range r.spells(f) {
		span := record.Span{From: f.Shown[i], To: s.To - beforeLeaving}
		if span.From == record.Never || good {
			span.From = min(span.From, showsBy(s.From, troubles))
		}
		if troubles.Has(s.To) {
			span.To = min(span.To, s.Announced)
		}
		spans = append(spans, span.Within(judged))
	}
	for _, end := range []int{f.From, f.To} {
		if end == theFeed {
			continue
		}
		for _, at := range r.Speakers[end].Rebinds {
			holes = append(holes, record.Span{From: at, To: at + afterRebind})
		}
	}
	return record.Union(spans...).Without(holes...)
}

// showsBy returns when a join or an unmute has had its time to show, which begins anew after any trouble that it meets.
func showsBy(asked record.Time, troubles record.Spans) record.Time {
	by := asked + longestJoin
	for _, trouble := range troubles {
		if trouble.Touches(record.Span{From: asked, To: by}) {
			by = trouble.To + longestJoin
		}
	}
	return by
}

// A share counts the frames of one kind that were due somewhere, and those that missed.
type share struct {
	due, missed, excused int
	// worst is the longest run of misses, to start looking from.
	worst struct {
		record.Span
		room *roomTally
		flow *flow
	}
}

func (s *share) add(other share) {
	if other.missed > 0 && (s.missed == 0 || other.worst.Length() > s.worst.Length()) {
		s.worst = other.worst
	}
	s.due, s.missed, s.excused = s.due+other.due, s.missed+other.missed, s.excused+other.excused
}

func (s share) under(percent int) bool { return (s.due-s.missed)*100 < s.due*percent }

func (s share) String() string {
	to := "the feed"
	r, f := s.worst.room, s.worst.flow
	if f.To != theFeed {
		to = fmt.Sprint("speaker ", r.Speakers[f.To].ID)
	}
	return fmt.Sprintf("%d of %d missed (%.2f%% got through); the longest run was %s from speaker %d to %s in %s",
		s.missed, s.due, 100-100*float64(s.missed)/float64(s.due), brief(s.worst.Length()), r.Speakers[f.From].ID, to, r.Name)
}

// shares weighs a flow's frames, leaving out those captured at excused times.
func (j *judgment) shares(r *roomTally, f *flow, troubles record.Spans, excused []record.Span) (shares [rtc.Kinds]share) {
	judged := r.counts(f, j.judged, troubles).Without(excused...)
	for kind := range shares {
		s := &shares[kind]
		s.due, _ = r.Speakers[f.From].Sent[kind].within(judged)
		s.missed, s.worst.Span = f.Missed[kind].within(judged)
		all, _ := f.Missed[kind].within(record.Spans{j.judged})
		s.due, s.excused, s.worst.room, s.worst.flow = max(s.due, s.missed), all-s.missed, r, f
	}
	return shares
}

// A path is a kind of flow, whose frames are added up over a group.
type path struct {
	group    string
	from, to string
	kind     rtc.Kind
}

func (j *judgment) addToPath(r *roomTally, f *flow, shares [rtc.Kinds]share) {
	p := path{group: r.Group, from: r.Speakers[f.From].Class.String(), to: "feed"}
	if f.To != theFeed {
		p.to = r.Speakers[f.To].Class.String()
	}
	for kind, s := range shares {
		p.kind = rtc.Kind(kind)
		if j.paths[p] == nil {
			j.paths[p] = &share{}
		}
		j.paths[p].add(s)
	}
}

// judgePath holds every group's frames on a path to a percentage, if there are at least so many.
func (j *judgment) judgePath(c clause, from scenario.Class, to string, percent [rtc.Kinds]int, least int) {
	for i, g := range j.run.Scenario.Rooms {
		for kind, name := range kindNames {
			s := j.paths[path{g.Name, from.String(), to, rtc.Kind(kind)}]
			if s == nil {
				continue
			}
			j.report.Groups[i].Delivery = append(j.report.Groups[i].Delivery,
				report.Delivery{Path: fmt.Sprintf("%v to %s",
					from, to), Kind: name, Due: s.due, Missed: s.missed, Excused: s.excused})
			j.checked(c, 1)
			j.excused(c, s.excused)
			if s.due >= least && s.under(percent[kind]) {
				j.broken(c, "", s.worst.From, "group %s, %s from %v to %s: %v", g.Name, name, from, to, s)
			}
		}
	}
}

// judgeFloor holds one speaker's frames to a percentage.
func (j *judgment) judgeFloor(c clause, r *roomTally, speaker int, role string, shares [rtc.Kinds]share, percent [rtc.Kinds]int) {
	for kind, s := range shares {
		if s.due < floorFrames {
			continue
		}
		if j.checked(c, 1); s.under(percent[kind]) {
			j.broken(c, r.Name, s.worst.From, "speaker %d %s, %s: %v", r.Speakers[speaker].ID, role, kindNames[kind], s)
		}
	}
}

// A comeback is a speaker that was not back within 3 s of an outage of its link.
type comeback struct {
	Speaker int
	At      record.Time // the end of the outage
	Where   string
}

// backWithin is how soon after an outage of its link a speaker must be back.
const backWithin = 3 * time.Second

// chances returns the time after each outage of a speaker's link in which it must be back.
func chances(s *record.Speaker, judged record.Span) (spans []record.Span) {
	for at := s.FirstOutage + s.Link.Outage.For; at < judged.To && s.Link.Outage.Every > 0; at += s.Link.Outage.Every {
		spans = append(spans, record.Span{From: at, To: at + backWithin})
	}
	return spans
}

// onAir reports whether all of span would count for the speaker, had its join shown at once.
func (s *speakerTally) onAir(span, judged record.Span) bool {
	rebound := slices.ContainsFunc(s.Rebinds, func(at record.Time) bool {
		return span.Touches(record.Span{From: at, To: at + afterRebind})
	})
	return judged.Covers(span) && !rebound && slices.ContainsFunc(s.Spells, func(on spell) bool {
		return on.From+longestJoin <= span.From && span.To <= on.To-beforeLeaving
	})
}

// arrivedIn reports whether any frame of either kind has a time in span.
func arrivedIn(tracks *record.Tracks, span record.Span) bool {
	return lastIn(tracks, span) != record.Never
}

// lastIn returns the last time in span that any frame has, or Never.
func lastIn(tracks *record.Tracks, span record.Span) record.Time {
	last := record.Never
	for kind := range tracks {
		for _, at := range tracks[kind].All() {
			if span.Has(at) && (last == record.Never || at > last) {
				last = at
			}
		}
	}
	return last
}

func (j *judgment) judgeComebacks(c clause, r *roomTally, comebacks []comeback, excused record.Spans) {
	for _, late := range comebacks {
		if excused.Touches(record.Span{From: late.At, To: late.At + backWithin}) {
			j.excused(c, 1)
		} else {
			j.broken(c, r.Name, late.At, "speaker %d was not back %s", r.Speakers[late.Speaker].ID, late.Where)
		}
	}
}
