package relay

import (
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
)

// The silence before the spurt may have been a stall, which only a round trip from after the mute rules out. The relay's regular
// sender reports are a second apart, and here one or two of them are lost.
func TestAShortTalkSpurtSoonAfterAMuteIsNotQuarantinedIfReportsAreLost(t *testing.T) {
	t.Parallel()
	for _, hasCamera := range []bool{true, false} {
		for phase := range time.Duration(4) {
			c, guests := start(t, clean, clean)
			g, mixer := guests[1], c.bothSources()
			if g.checked = true; !hasCamera {
				g.camera = &camera{guest: g}
			}
			for i := range time.Duration(15) {
				c.after(i*time.Second, g.reportBothKinds)
			}
			c.run(2 * time.Second)
			g.silent = true
			c.run(5*time.Second + phase*250*ms)
			c.change(room.Mute, g.id)
			muted := c.now
			c.run(300 * ms)
			g.down.loss = 1
			c.run(1100 * ms)
			g.silent = false
			c.run(360 * ms)
			g.silent, g.down.loss = true, 0
			c.run(2 * time.Second)
			c.endRoom()
			c.run(4 * time.Second)
			mixer.expectNoneOnAir(g, muted.Add(ms), c.now)
			wellOffAir := func(p receivedPacket) bool { return p.Speaker == g.id && p.Captured.Sub(muted) > time.Second }
			if slices.ContainsFunc(mixer.quarantined, wellOffAir) {
				t.Errorf("the quarantine has speech from 1.4 s after the mute (camera: %v, phase: %d)", hasCamera, phase)
			}
		}
	}
}
