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

func TestWhatFollowsABacklogOnAConnectionThatItsOwnClientReplacesIsSaved(t *testing.T) {
	t.Parallel()
	replaceBehindABacklog(t, "a page")
	replaceBehindABacklog(t, "")
}

func TestABacklogThatCameJustBeforeARoomsEndIsLoggedAtOnce(t *testing.T) {
	t.Parallel()
	c, guests := start(t, clean, clean)
	g, mixer, since := guests[1], c.bothSources(), c.now
	g.stall(4 * time.Second)
	c.run(2 * time.Second)
	c.change(room.Backstage, g.id)
	left := c.now
	c.run(2100 * ms)
	g.up.loss = 1
	core := c.relays[primary].core
	ended := core.roomsByID[testRoom].spec
	ended.ended, ended.seats = true, [room.MaxSeats]room.Seat{}
	core.carry(c.now, ended)
	c.run(700 * ms)
	leaked, _ := mixer.share(g, false, left.Add(ms), c.now)
	if got, _ := mixer.share(g, false, since, left.Add(-100*ms)); got < 1 || leaked > 0 {
		t.Errorf("the log has %.2f from on air, and %.2f from backstage", got, leaked)
	}
}

func replaceBehindABacklog(t *testing.T, client string) {
	c, guests := start(t, clean, clean)
	g, mixer, since := guests[1], c.bothSources(), c.now
	c.relays[primary].core.byAddr[g.active.addr].client = client
	g.stall(4 * time.Second)
	c.run(4100 * ms)
	g.client, g.port = client, 100
	g.connect(primary)
	old := g.active
	g.move(primary)
	c.run(500 * ms)
	g.active = old // These stand for packets that the new connection's first have overtaken.
	c.run(100 * ms)
	g.move(primary)
	c.run(time.Second)
	g.active = old
	c.change(room.Kick, g.id)
	kicked := c.now
	c.run(3 * time.Second)
	leaked, _ := mixer.share(g, false, kicked.Add(ms), c.now)
	if got, _ := mixer.share(g, false, since, kicked.Add(-100*ms)); got < 1 || leaked > 0 {
		t.Errorf("the mixer has %.3f from on air, and %.2f from after the kick", got, leaked)
	}
}
