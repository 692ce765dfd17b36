package align

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

func TestAudioThatMayBeFreshWaitsToBePlaced(t *testing.T) {
	for _, slept := range []time.Duration{0, 7 * second} {
		var in inbox
		receive := func(seq int64, later time.Duration, mayBeFresh bool) {
			sent := trunk.Packet{Seq: seq, Time: seq * 160, MayBeFresh: mayBeFresh}
			sent.Bounds = capture.Bounds{Capture: origin.Add(time.Duration(seq)*20*ms + later), Error: 40 * ms}
			var p trunk.Packet
			p.Read(sent.Append(nil))
			in.add(&p, origin)
			in.place(new(capture.Estimator), audioFit, origin.Add(second))
		}
		for seq := range int64(10) {
			receive(seq, 0, seq > 1)
		}
		if due := in.due(origin.Add(time.Minute)); due != 2 {
			t.Errorf("%d packets are due before their age is known, want 2", due)
		}
		receive(10, slept, false)
		receive(11, slept+time.Minute, false) // after another sleep
		for _, p := range in.packets[:10] {
			want := p.Capture
			if p.MayBeFresh {
				want = want.Add(slept)
			}
			if p.placed.Unbounded || p.placed.Capture.Sub(want).Abs() > 5*ms {
				t.Errorf("after a sleep of %v, packet %d is placed %v from its capture: %+v", slept, p.Seq, p.placed.Capture.Sub(want), p.placed)
			}
		}
	}
}
