package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
)

// loseTouch has the relays notice a cut from control, whose clocks they have read until then.
func (c *cell) loseTouch() {
	c.clockError = clockMargin
	for _, r := range c.relays {
		r.core.outOfTouch = true
	}
}

func TestARelayThatMissesOnlyAReturnToTheAirSavesWhatFollowedOnceItHears(t *testing.T) {
	t.Parallel()
	for off, on := range map[room.Op]room.Op{room.Mute: room.Unmute, room.Backstage: room.OnStage, room.MuteVideo: room.UnmuteVideo} {
		for _, name := range []string{"WHIP", "a client"} {
			c, g := senders[name](t)
			mixer, core := c.bothSources(), c.relays[primary].core
			c.run(time.Second)
			c.change(off, g.id)
			left := c.now.Add(ms)
			c.loseTouch()
			c.run(2 * time.Second)
			returned := c.now
			seats, _, _ := c.seats.Apply(room.Change{Op: on, Speaker: g.id, By: room.Host})
			seats.Date(&c.seats, returned.Add(roomLead-clockMargin)) // Control's clock is as far behind as it may be.
			c.run(10 * time.Second)
			c.seats, core.outOfTouch = seats, false
			c.announce()
			c.run(4 * time.Second)
			for _, video := range []bool{off == room.MuteVideo, true} {
				leaked, _ := mixer.share(g, video, left, returned)
				if got, _ := mixer.share(g, video, returned.Add(300*ms), c.now.Add(-time.Second)); got < 1 || leaked > 0 {
					t.Errorf("%s of %s: the mixer has %.2f from before, and %.2f from after (video: %v)", on, name, leaked, got, video)
				}
			}
			if c.run(consentLife); !core.byAddr[g.active.addr].queue.Empty() {
				t.Errorf("%s of %s: the relay still keeps %d bytes", on, name, core.byAddr[g.active.addr].queue.Bytes())
			}
		}
	}
}
