package sim

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/control"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
	savedtrack "kiteline.dev/kiteline/internal/recording/track"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A real relay keeps each packet until a committed offset passes it, and hands in what none does. The model has no log. So
// speech counts as lost when an offset passes it, and it is in neither the feed nor a track.

// beforeLeaving is how much a speaker may lose before they go off the air, as in a scenario.
const beforeLeaving = 1500 * time.Millisecond

// A receipt says when a source took in a packet of audio, under which [room.Seat.Since].
type receipt struct {
	source, since uint64
	at            clock.Time
}

// witnessTracks notes what a part that is announced has in the speakers' tracks.
func (s *show) witnessTracks(part feed.Ref) {
	c := s.cell
	for _, t := range must(feed.Tracks(part, c.read)) {
		if t.Kind == feed.SpeakerMedia {
			for _, p := range must(savedtrack.Decode(must(c.read(t.Ref)))) {
				lookUp(c.frames, p.Payload).tracked = true
			}
		}
	}
}

// checkKept checks that the head's offsets have passed no speech from on air that is not saved.
func (s *show) checkKept() {
	for _, sp := range s.speakers {
		for _, f := range sp.sent[media.Audio] {
			r := f.receipt
			if r.source == 0 || f.mixed || f.tracked || r.at >= s.head.Offsets.Of(r.source) {
				continue
			}
			if f.captured >= s.versions[r.since].at && !s.leaves(sp.id, r) {
				s.cell.breach(Kept, "room %s: speaker %d's audio %d, of %v, is saved nowhere", s.id, sp.id, f.number, f.captured.Sub(startTime))
			}
		}
	}
}

// leaves reports whether the change that ended a receipt's on-air interval was asked for before it, or within beforeLeaving.
func (s *show) leaves(who room.Speaker, r receipt) bool {
	n := slices.IndexFunc(s.versions[r.since:], func(v version) bool {
		i := v.Find(who)
		return i < 0 || !v.Seat[i].Live() || v.Seat[i].Since != r.since
	})
	if n < 0 {
		return false
	}
	end := &s.versions[int(r.since)+n]
	asked := end.at
	for _, a := range s.asks {
		if slices.ContainsFunc(a.answers, func(r *control.Request) bool { return r.Refusal == nil && r.Event.Version == end.Version }) {
			asked = min(asked, a.asked)
		}
	}
	return asked.Sub(r.at) <= beforeLeaving
}
