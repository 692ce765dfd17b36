package mixer

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/mixer/cut"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A source in another region is read through the copies of the room's primary, which has its streams anyway. Only while those
// copies stall or have a gap does the mixer subscribe at the source itself, and then the streams cross twice.

func (s *source) far() bool { return s.Site != "" }

// proxies reports whether a part needs the far streams that a reader's relay has.
func (in *intake) proxies(r *reader, part cut.Part) bool {
	return slices.ContainsFunc(in.sources, func(s source) bool { return s.far() && part.Needs(s.Source) }) &&
		slices.ContainsFunc(in.sources, func(s source) bool { return s.primary && s.reader == r })
}

// route decides, for each far source, whether it is read directly.
func (in *intake) route(now clock.Time, part cut.Part) {
	for i := range in.sources {
		s := &in.sources[i]
		if !s.far() {
			continue
		}
		// A subscription that waited out a cut would begin a replay from long ago, for which the room would stop.
		heard := s.relay != nil && !s.relay.silent()
		switch lag := in.copyLag(now, s); {
		case in.rewound || heard && (s.To != 0 || lag > cut.LiveGrace):
			s.reader = in.readerAt(s.relay, part.Since)
		case s.reader != nil && (s.To == 0 && lag < 2*cut.Silence || s.relay.quiet > failoverTime):
			in.release(s)
		}
		if s.reader != nil {
			s.reader.fillsGap.Store(!in.rewound && s.To == 0 && now.Sub(in.covered(s)) < 2*cut.Silence)
		}
	}
}

// copyLag returns by how much the whole copy of a far source is behind the relays that have been asked for it.
func (in *intake) copyLag(now clock.Time, s *source) time.Duration {
	if s.copiedTo == 0 {
		s.copiedTo = now // The first copies take a moment.
	}
	var sentTo clock.Time
	asked := false
	for _, holder := range in.readers {
		if holder.copies != nil && !holder.relay.far && !holder.relay.silent() {
			s.copiedTo = max(s.copiedTo, holder.copies.Watermark(s.ID))
			sentTo, asked = max(sentTo, holder.copies.UpTo()), true
		}
	}
	if !asked {
		sentTo = now
	}
	return sentTo.Sub(s.copiedTo)
}

// release stops reading a source directly.
func (in *intake) release(s *source) {
	r := s.reader
	if s.reader = nil; !slices.ContainsFunc(in.sources, func(other source) bool { return other.reader == r }) {
		r.close()
		in.readers = slices.DeleteFunc(in.readers, func(other *reader) bool { return other == r })
	}
}

// describeFar is describe for a far source, and also counts the round against it if it is behind.
func (in *intake) describeFar(now clock.Time, part cut.Part, s *source) cut.Source {
	if s.relay == nil {
		return cut.Source{Source: s.Source, Removed: true}
	}
	facts := cut.Source{Source: s.Source, Quiet: s.relay.quiet, Alive: s.relay.alive && s.relay.run == s.Run}
	if s.reader != nil {
		facts = in.describe(now, part, s)
	}
	switch facts.Watermark = max(facts.Watermark, in.covered(s)); {
	case facts.Watermark < part.Due:
		s.waited += round
	case facts.Watermark > now.Add(-2*cut.Silence) || part.CatchingUp:
		s.waited = 0
	}
	if facts.Late = s.waited; !part.CatchingUp {
		facts.Late = min(s.waited, now.Sub(part.Due))
	}
	// A source that has had its grace gets no second one while it catches up.
	behind := facts.Watermark < min(part.Due, now.Add(-2*cut.Silence))
	s.lapsed = behind && (s.lapsed || !facts.Alive || facts.Late > cut.LiveGrace)
	facts.Alive = facts.Alive && !s.lapsed
	return facts
}
