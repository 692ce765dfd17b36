package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
)

// Such a connection may close before any round trip has bounded the age of its packets.
func TestAGuestWhoIsKickedAsTheyConnectLeavesLittleInTheQuarantine(t *testing.T) {
	t.Parallel()
	for after := time.Duration(0); after <= 400*ms; after += 20 * ms {
		c, _ := start(t, clean)
		mixer, g := c.bothSources(), c.join(clean)
		g.noRTCP = true // The guest answers checks.
		c.run(after)
		c.change(room.Kick, g.id)
		kicked := c.now
		c.run(10 * time.Second)
		c.endRoom()
		c.run(consentLife)
		for _, p := range mixer.quarantined {
			if late := p.Captured.Sub(kicked); p.Speaker == g.id && late > time.Second {
				t.Errorf("after a kick %v after the join, the quarantine has a frame from %v later", after, late)
				break
			}
		}
	}
}
