package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// drainStandby takes the room from the standby, and runs until that lets it go, as [relay.sweep] would.
func (c *cell) drainStandby() (letGo clock.Time) {
	r, lost := c.relays[standby], c.now
	r.epoch = 0
	c.announce()
	for s := r.core.roomsByID[testRoom]; s.awaitsStalledLink(c.now, true) || c.now.Sub(lost) < room.MoveTime; {
		if c.run(tidyEvery); c.now.Sub(lost) > room.LongestStall {
			c.Fatal("the relay does not let the room go")
		}
	}
	r.core.carry(c.now, roomSpec{room: testRoom, logOnly: true})
	return c.now
}

func TestARelayThatLosesARoomTakesTheRestOfABacklogAndNothingFromUnderAMute(t *testing.T) {
	t.Parallel()
	const stall, drained, speed = 12 * time.Second, 16 * time.Second, 4
	for _, lostAt := range []time.Duration{stall - 700*ms, stall + 500*ms} {
		for _, mutes := range []bool{false, true} {
			c, guests := start(t, clean, clean)
			g, mixer, since := guests[1], c.bothSources(), c.now
			for age := time.Duration(0); age <= drained; age += ms {
				c.after(age, func() { g.up.delay = clean.delay + stall + age/speed - age })
			}
			c.after(300*ms, func() { g.move(standby) })
			c.after(drained, func() { g.move(primary) })
			muted := since.Add(15 * time.Second)
			if mutes {
				c.after(muted.Sub(since)-ms, func() { c.change(room.Mute, g.id) })
			}
			c.run(lostAt)
			if waited := c.drainStandby().Sub(since) - drained; waited > time.Second {
				t.Errorf("it waits for %v after the backlog", waited)
			}
			c.run(5 * time.Second)
			if !mutes {
				mixer.expectAll(since, c.now.Add(-time.Second), g)
				continue
			}
			for _, video := range []bool{false, true} {
				leaked, _ := mixer.share(g, video, muted, c.now)
				if got, _ := mixer.share(g, video, since, muted.Add(-1500*ms)); got < 1 || leaked > 0 {
					t.Errorf("the mixer has %.2f from before the mute, and %.2f from under it (video: %v)", got, leaked, video)
				}
			}
		}
	}
}

func TestWhatASpeakerWhoWasNotToldSendsToAFormerRelayIsSaved(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "Speech is lost at a relay that has let its room go")
	const stallsAt, stall = 700 * ms, 2 * time.Second
	c, guests := start(t, clean, clean)
	g, mixer, since := guests[1], c.bothSources(), c.now
	came, left := c.now.Add(stallsAt+300*ms), c.now.Add(stallsAt+stall+100*ms)
	c.after(stallsAt, func() { g.stall(stall) })
	c.after(came.Sub(c.now)-ms, func() { g.move(standby) })
	c.after(left.Sub(c.now)-ms, func() { g.move(primary) })
	letGo := c.drainStandby()
	c.run(5 * time.Second)
	mixer.expectAll(since, letGo.Add(-stallSign), g)
	mixer.expectAll(left, c.now.Add(-time.Second), g)
	if got, _ := mixer.share(g, false, came, left); got < 1 {
		bug.Errorf("the mixer has %.2f of what was sent there", got)
	}
}
