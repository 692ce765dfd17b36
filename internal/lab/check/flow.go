package check

import (
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/rtc"
)

// This file says which frames count against delivery, for speaker_delay and mix_complete alike.

const (
	// These do not count against delivery.
	afterRebind   = 2 * time.Second
	beforeLeaving = 1500 * time.Millisecond
	// longestJoin is how long a join or an unmute may take between good links, and how long one that never shows
	// is waited for on any. From then on, frames count.
	longestJoin = 5 * time.Second
)

// A flow is one speaker's media on its way to one listener, or to the feed.
type flow struct {
	From, To int // among the room's speakers; To may be theFeed
	// Shown holds, for each of the flow's on-air intervals, when the first picture that was captured in it arrived, or Never.
	Shown []record.Time
	// Missed holds the frames that would count if no fault excused them, and that came late or not at all.
	Missed [rtc.Kinds]frames
	// Cuts holds those of its missed frames that are in the feed as far as the last announced part reaches.
	Cuts [rtc.Kinds][]cut
}

// A cut is a frame that the end of an on-air interval's last announced part divides. If the interval ends in a failover, only what
// belongs in that part counts.
type cut struct {
	Around record.Span // its time of capture, and no other frame's
	Ended  record.Time // the on-air interval
}

const theFeed = -1

// intervals returns the times in which a flow is due: its sender is on air for the feed, or speaks where its unmuted listener hears them.
func (r *roomTally) intervals(f *flow) []onAirInterval {
	if f.To == theFeed {
		return r.Speakers[f.From].Intervals
	}
	var both []onAirInterval
	for _, a := range r.Speakers[f.From].talks() {
		for _, b := range r.Speakers[f.To].talks() {
			s := onAirInterval{
				Span: a.Within(b.Span), ShowsFrom: max(a.ShowsFrom, b.ShowsFrom), Announced: a.Announced, Granted: max(a.Granted, b.Granted),
			}
			if b.To < a.To {
				s.Announced = b.Announced
			}
			if hears := !a.Backstage || b.Backstage || r.Speakers[f.To].Hosts; hears && s.Length() > 0 {
				both = append(both, s)
			}
		}
	}
	return both
}

// findShown fills in when each of the flow's on-air intervals showed, given when each frame was captured and when it arrived.
// That takes a picture, unless the sender's video is muted.
func (r *roomTally) findShown(f *flow, captured, arrived *record.Tracks) {
	for _, s := range r.intervals(f) {
		shown, kind := record.Never, rtc.Video
		if r.Speakers[f.From].Dark.Touches(record.Span{From: s.From, To: s.From + longestJoin}) {
			kind = rtc.Audio
		}
		for number, at := range arrived[kind].All() {
			if c := captured[kind].At(number); s.ShowsFrom <= c && c < s.To {
				shown = min(shown, at)
			}
		}
		f.Shown = append(f.Shown, shown)
	}
}

// counted returns the capture times that count against a flow's delivery. Failovers and outages only take times
// away: they give a join longer to show, and carry an ending back to the last announced part.
func (r *roomTally) counted(f *flow, judged record.Span, troubles record.Spans) record.Spans {
	var spans []record.Span
	good := r.path(f) == goodToGood || r.path(f) == goodToFeed
	for i, s := range r.intervals(f) {
		span := record.Span{From: f.Shown[i], To: s.To - beforeLeaving}
		if span.From == record.Never || good {
			span.From = min(span.From, showsBy(s.From, troubles))
		}
		if troubles.Has(s.To) {
			span.To = min(span.To, s.Announced)
		}
		spans = append(spans, span.Within(judged))
	}
	rebinding := r.Speakers[f.From].rebinding()
	if f.To != theFeed {
		rebinding = append(rebinding, r.Speakers[f.To].rebinding()...)
	}
	return record.Union(spans...).Without(rebinding...)
}

// forgiven returns the capture times of the flow's missed frames of a kind that lack only what does not count.
func (f *flow) forgiven(kind int, troubles record.Spans) (spans []record.Span) {
	for _, c := range f.Cuts[kind] {
		if troubles.Has(c.Ended) {
			spans = append(spans, c.Around)
		}
	}
	return spans
}

// rebinding returns the times after the speaker's changes of port.
func (s *speakerTally) rebinding() (spans []record.Span) {
	for _, at := range s.Rebinds {
		spans = append(spans, record.Span{From: at, To: at + afterRebind})
	}
	return spans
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
