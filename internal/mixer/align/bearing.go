package align

import (
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/trunk"
)

// bearingLife is how long a sender's clock takes to drift by 10 ms, at 500 ppm.
const bearingLife = 20 * time.Second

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

// guide places the unsure packets of another stream. Within its own, the relay
// knew as much as we do, and may be unsure because the sender's times have jumped.
func (b *bearing) guide(of trunk.Stream, in *inbox) {
	if b.stream == of || b.spoken == 0 {
		return
	}
	for i := range in.packets {
		p := &in.packets[i]
		since := time.Duration(int32(p.Spoken-b.spoken)) * time.Millisecond
		if p.Unsure && p.Spoken != 0 && since.Abs() <= bearingLife {
			p.correct(b.capture.Add(since))
		}
	}
}
