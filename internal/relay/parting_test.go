package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
)

func TestWhatALinkStillHoldsAtAKickOrALeaveIsSavedAndNothingLater(t *testing.T) {
	t.Parallel()
	for _, op := range []room.Op{room.Kick, room.Leave} {
		for to, name := range relayNames {
			c, guests := start(t, clean, clean)
			g, mixer, since := guests[1], c.bothSources(), c.now
			c.run(time.Second)
			stalled := c.now.Add(ms)
			g.stall(4 * time.Second)
			c.run(300 * ms)
			g.move(to)
			c.run(2700 * ms)
			c.changeBy(map[room.Op]room.Speaker{room.Kick: room.Host, room.Leave: g.id}[op], op, g.id)
			gone := c.now
			successor := c.join(clean)
			c.run(5 * time.Second)
			for _, video := range []bool{false, true} {
				leaked, _ := mixer.share(g, video, gone, c.now)
				if got, _ := mixer.share(g, video, since, gone.Add(-100*ms)); got < 1 || leaked > 0 {
					t.Errorf("%s at the %s: the mixer has %.2f from before, and %.2f from after (video: %v)", op, name, got, leaked, video)
				}
				if heard := guests[0].share(g, video, stalled, c.now, time.Minute); heard > 0 {
					t.Errorf("%s at the %s: a listener got %.2f of it (video: %v)", op, name, heard, video)
				}
				if heard := g.share(guests[0], video, gone.Add(ms), c.now, time.Minute); heard > 0 {
					t.Errorf("%s at the %s: the guest still got %.2f of the room (video: %v)", op, name, heard, video)
				}
			}
			c.expectAll(gone.Add(time.Second), 400*ms, guests[0], successor)
			if c.run(consentLife); c.relays[to].core.byAddr[g.active.addr] != nil {
				t.Errorf("%s: the %s still keeps the connection", op, name)
			}
		}
	}
}

func TestWhatALinkStillHoldsWhenItsConnectionIsReplacedIsSaved(t *testing.T) {
	t.Parallel()
	c, guests := start(t, clean, clean)
	g, mixer, since := guests[1], c.bothSources(), c.now
	g.stall(4 * time.Second)
	c.run(3 * time.Second)
	replaced := c.now
	g.client, g.port = "a phone", 100
	g.connect(primary) // The first device goes on sending.
	c.run(5 * time.Second)
	leaked, _ := mixer.share(g, false, replaced, c.now)
	if got, _ := mixer.share(g, false, since, replaced.Add(-100*ms)); got < 1 || leaked > 0 {
		t.Errorf("the mixer has %.2f from before, and %.2f from after", got, leaked)
	}
}
