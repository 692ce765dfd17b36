package relay

import (
	"testing"
	"time"
)

// The guest sends as a Go speaker with an epoch does: muxed, with no stated delay, and with reports of its capture clock.
func TestVideoThatItsReportsDateGoesOnAirFromAnUnmuteHoweverLateItIsWritten(t *testing.T) {
	t.Parallel()
	for _, late := range []time.Duration{0, 100 * ms, 700 * ms, 2500 * ms} {
		c, g := behindAnEdge(t)
		g.encoding, c.relays[primary].core.byAddr[g.ends[primary].addr].encoding = late, 0
		mixer := c.bothSources()
		c.run(5 * time.Second)
		muted, unmuted := c.muteFor(g, 4*time.Second)
		c.run(late)
		for _, video := range []bool{false, true} {
			leaked, _ := mixer.share(g, video, muted, unmuted)
			if got, _ := mixer.share(g, video, unmuted.Add(200*ms), unmuted.Add(2*time.Second)); leaked > 0 || got < 1 {
				t.Errorf("%v late, the mixer has %.2f of the mute, and %.2f of the rest (video: %v)", late, leaked, got, video)
			}
		}
	}
}
