package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A feed that starts at go_live has no margin of its own, so it relies on this. So does the simulation's model of a relay.
func TestAPacketGoesOnAirByTheLowerBoundOfItsCaptureTime(t *testing.T) {
	c := newCell(t)
	talker := c.join(clean)
	c.run(3 * time.Second)
	conn := c.relays[primary].core.byAddr[talker.ends[primary].addr]
	for video, ssrc := range map[bool]uint32{false: rtc.AudioSSRC, true: rtc.VideoSSRC} {
		for _, doubt := range []time.Duration{0, 40 * ms, 5 * time.Second} {
			p := trunk.Packet{Video: video, Bounds: capture.Bounds{Capture: c.now.Add(-doubt), Error: doubt}}
			if unstalled, earliest := conn.earliest(&p, ssrc); max(unstalled, earliest) > p.Earliest() {
				t.Errorf("with an error of %v, a packet is dated %v after its bound (video: %v)", doubt, unstalled.Sub(p.Earliest()), video)
			}
		}
	}
}
