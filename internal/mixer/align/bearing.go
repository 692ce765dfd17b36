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

// guide places the unsure packets of another stream. Within its own, the relay
// knew as much as we do, and may be unsure because the sender's times have jumped.
func (b *bearing) guide(of trunk.Stream, in *inbox, life time.Duration) {
	if b.stream == of || b.spoken == 0 {
		return
	}
	for i := range in.packets {
		p := &in.packets[i]
		since := time.Duration(int32(p.Spoken-b.spoken)) * time.Millisecond
		move := b.capture.Add(since).Sub(p.Capture)
		if p.Unsure && p.Spoken != 0 && since.Abs() <= life && move <= mostLater && -move <= mostEarlier {
			p.Capture, p.Unsure = p.Capture.Add(move), false
		}
	}
}
