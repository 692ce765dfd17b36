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
//
// The model's relays have no queue, and so quarantine nothing. What the real mixers quarantine is checked.

// beforeLeaving is how much of a speaker's last speech on air may be in the quarantine instead, as in a scenario.
const beforeLeaving = 1500 * time.Millisecond

// A receipt says when a source took in a packet of audio, under which [room.Seat.Since].
type receipt struct {
	source, since uint64
	at            clock.Time
}

// witnessTracks notes what a part that is announced has in the speakers' tracks, and in the quarantine.
func (s *show) witnessTracks(part feed.Ref) {
	c := s.cell
	for _, t := range must(feed.Tracks(part, c.read)) {
		if t.Kind != feed.SpeakerMedia && t.Kind != feed.Quarantine {
			continue
		}
		for _, p := range must(savedtrack.Decode(must(c.read(t.Ref)))) {
			if f := lookUp(c.frames, p.Payload); t.Kind == feed.SpeakerMedia {
				f.tracked = true
			} else {
				f.quarantined = true
				c.result.Quarantined++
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
			ended := s.endAsked(sp.id, r)
			onAir, atTheEdge := s.versions[r.since].at <= f.captured && f.captured < ended, r.at.Add(beforeLeaving) >= ended
			// A trial asks only whether a packet was committed. A control node's wrong clock can put any packet in the quarantine.
			if onAir && (!f.quarantined || !atTheEdge && s.cell.trial == nil) {
				s.cell.breach(Kept, "room %s: speaker %d's audio %d, of %v, is not saved", s.id, sp.id, f.number, f.captured.Sub(startTime))
			}
		}
	}
}

// endAsked returns when the change that ended a receipt's on-air interval was asked for, or room.Never.
func (s *show) endAsked(who room.Speaker, r receipt) clock.Time {
	n := slices.IndexFunc(s.versions[r.since:], func(v version) bool {
		i := v.Find(who)
		return i < 0 || !v.Seat[i].Live() || v.Seat[i].Since != r.since
	})
	if n < 0 {
		return room.Never
	}
	end := &s.versions[int(r.since)+n]
	asked := end.at
	for _, a := range s.asks {
		if slices.ContainsFunc(a.answers, func(r *control.Request) bool { return r.Refusal == nil && r.Event.Version == end.Version }) {
			asked = min(asked, a.asked)
		}
	}
	return asked
}

// forgetLostSources stops judging what reached a relay under an appointment that a cold start has lost. That is for a ledger
// that has gone back to before its last cold start. It skips the same versions again, and so may give a source's number out twice.
func (s *show) forgetLostSources() {
	var latest uint64
	for _, source := range s.placement.Sources {
		latest = max(latest, source.ID)
	}
	for _, sp := range s.speakers {
		for _, f := range sp.sent[media.Audio] {
			if f.receipt.source > latest {
				f.receipt = receipt{}
			}
		}
	}
}
