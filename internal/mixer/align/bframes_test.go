package align

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// The relay stamps each frame with its time of decoding, and leaves it its own timestamp.
func TestBFramesArePlacedInTheOrderOfTheirDecoding(t *testing.T) {
	var in inbox
	start := capture.Bounds{Capture: clock.Time(time.Hour), Error: time.Millisecond, Sender: 1000}
	for seq, shown := range []int64{0, 4, 2, 1, 3, 8, 6, 5, 7, 12} {
		stamp := start.After(time.Duration(seq) * time.Second / 25)
		in.add(&trunk.Packet{
			Video: true, Seq: int64(seq), Time: shown * media.VideoClockRate / 25, Bounds: stamp, Payload: []byte{1},
		}, start.Capture)
	}
	in.place(new(capture.Estimator), fit{tolerance: maxDoubt}, notDue)
	for _, p := range in.packets {
		if off := p.placed.Capture.Sub(p.Capture); off.Abs() > 2*time.Millisecond || p.placed.Unbounded {
			t.Errorf("frame %d is placed %v from its stamp: %+v", p.Seq, off, p.placed)
		}
	}
}
