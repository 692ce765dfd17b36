package align

import (
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/trunk"
)

const (
	// A bearing lasts until a sender's clock, at 500 ppm, may have drifted by what
	// the relay's doubt and our own slack leave of the 300 ms.
	soundBearingLife, pictureBearingLife = 20 * time.Second, 10 * time.Second
	// A queue makes a relay guess late, never early. So a bearing moves a packet later only by
	// what two relays may differ, and earlier by no more than is safe if the sender's clock has stepped.
	mostLater, mostEarlier = 40 * time.Millisecond, 170 * time.Millisecond
)

// A bearing ties a sender's own clock to the room's, by the last packet of a track
// that a relay was sure of.
//
// After a move, the new relay is unsure until it has seen the path without a queue. When
// thousands move at once, that can take seconds. But the sender's clock is the same in all
// their streams, so what the last relay knew of it places their packets meanwhile.
type bearing struct {
	stream  trunk.Stream
	capture clock.Time
	spoken  uint32
}

func (b *bearing) take(from trunk.Stream, p *trunk.Packet) {
	if !p.Unsure && p.Spoken != 0 && len(p.Payload) > 0 {
		*b = bearing{from, p.Capture, p.Spoken}
	}
}

// guideSound places the unsure sound of a stream whose relay has never been sure of any. Once it
// has, it knows as much as we do, and may be unsure because the sender's times have jumped.
// The pictures help too: a first word may be over before the relay has had its first echo.
func (s *speaker) guideSound(st *stream) {
	if s.soundBearing.stream != st.id {
		s.guide(&s.soundBearing, st, &st.audio, soundBearingLife)
		s.guide(&s.pictureBearing, st, &st.audio, pictureBearingLife)
	}
}

func (s *speaker) guidePictures(st *stream) {
	if s.pictureBearing.stream != st.id {
		s.guide(&s.pictureBearing, st, &st.video, pictureBearingLife)
	}
}

// falseStart reports whether a speaker left a stream for the next at once, before its relay was sure of anything.
// Nothing could then show the order of the two, so to mix its few packets would cost the next one's first 600 ms.
func falseStart(st, next *stream) bool {
	if next == nil || next == st || st.sure.spoken != 0 {
		return false
	}
	lasted := spokenSince(next.opened, st.opened)
	return 0 <= lasted && lasted < disagreement/2
}

func (s *speaker) guide(b *bearing, st *stream, in *inbox, life time.Duration) {
	if b.spoken == 0 {
		return
	}
	next := s.find(b.stream)
	fled := falseStart(st, next)
	for i := range in.packets {
		p := &in.packets[i]
		if fled && spokenSince(p.Spoken, next.opened) < interleaving { // A later return is no part of it.
			continue
		}
		since := spokenSince(p.Spoken, b.spoken)
		move := b.capture.Add(since).Sub(p.Capture)
		if p.Unsure && p.Spoken != 0 && since.Abs() <= life && move <= mostLater && -move <= mostEarlier {
			p.Capture, p.Unsure = p.Capture.Add(move), false
		}
	}
}
