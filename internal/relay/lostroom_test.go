package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
)

// The guest of a random show is never told that a relay has lost the room, and goes on using both.
func TestNoRandomShowLosesOrLeaksAtARelayThatHasLostItsRoom(t *testing.T) {
	t.Parallel()
	for n := range *showSeeds / 2 {
		seed, former := 200_000+n, int(n/5%2)
		t.Run(fmt.Sprint(senderKinds[seed%uint64(len(senderKinds))].name, seed), func(t *testing.T) {
			t.Parallel()
			s := newShow(t, seed)
			s.guest.nameClient([]string{"", "named"}[n/10%2])
			for i := range 40 {
				if i == 10 {
					s.relays[former].epoch, s.lead = 0, 1-former
					s.announce()
				}
				s.act()
				s.play(s.between(20*ms, time.Second))
			}
			s.drainAt, s.drain = 0, max(s.drain, 3*ms)
			s.play(4 * time.Second)
			s.expectNothingLost()
			s.judge()
		})
	}
}

// The speaker is muted again, so the other relay passes on nothing that could date the backlog.
func TestAFormerRelayStillAsksForTheReportsThatDateABacklog(t *testing.T) {
	t.Parallel()
	c, g := withoutRTCP(t, false, clean)
	mixer := c.bothSources()
	c.run(2 * time.Second)
	c.change(room.Mute, g.id)
	g.stall(8 * time.Second)
	g.move(standby)
	g.answersRequests(g.active)
	c.relays[standby].epoch = 0
	c.run(2 * time.Second)
	c.change(room.Unmute, g.id)
	unmuted := c.now
	c.run(3 * time.Second)
	c.change(room.Mute, g.id)
	muted := c.now
	c.run(time.Second)
	g.move(primary)
	c.run(8 * time.Second)
	if got, _ := mixer.share(g, false, unmuted.Add(300*ms), muted.Add(-300*ms)); got < 1 {
		t.Errorf("the mixer has %.2f from on air", got)
	}
}

func TestWhatWaitsAsARelayLetsItsRoomGoOutlivesTheProcess(t *testing.T) {
	t.Parallel()
	c, guests := withStores(t, 1<<30)
	g, r := guests[1], c.relays[primary]
	c.change(room.Mute, g.id)
	c.run(time.Second)
	g.down.loss, g.noRTCP = 1, true
	c.change(room.Unmute, g.id)
	unmuted := c.now
	c.run(200 * ms)
	left := c.now
	c.takeRoomFrom(primary, guests...)
	r.core.drop(c.now, testRoom)
	c.run(time.Second)
	c.relays[standby].dead = true
	r.restart()
	mixer := r.mixer(2, unmuted.Add(-time.Second))
	mixer.catchUp()
	mixer.expectSaved(g, false, unmuted, left)
}

// Only what may follow an unmute that the relay has missed belongs in the quarantine.
func TestARelayThatStopsHearingOfItsRoomQuarantinesNoMutedSpeechFromLongBefore(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct {
		cause func(*cell)
		reach time.Duration
	}{
		"is cut off": {(*cell).loseTouch, 3500 * ms},
		"lets it go": {func(c *cell) {
			c.relays[primary].epoch = 0
			c.announce()
			c.run(room.MoveTime)
			c.relays[primary].core.carry(c.now, roomSpec{room: testRoom, logOnly: true})
		}, 600 * ms},
	} {
		c, g := senders["WHIP"](t)
		c.change(room.Mute, g.id)
		c.run(5 * time.Second)
		mixer, since := c.bothSources(), c.now
		c.run(10 * time.Second)
		fault.cause(c)
		deafAt := c.now
		c.run(time.Second)
		c.relays[primary].core.flushLogs(c.now)
		c.run(200 * ms)
		tooOld := func(p receivedPacket) bool { return p.Captured > since && deafAt.Sub(p.Captured) > fault.reach }
		if slices.ContainsFunc(mixer.quarantined, tooOld) {
			t.Errorf("a relay that %s quarantines muted speech from over %v before", name, fault.reach)
		}
		mixer.expectSaved(g, false, deafAt.Add(-300*ms), deafAt.Add(-100*ms))
	}
}

func TestManyLeavesDoNotEndTheWaitForALinkThatAKickOvertook(t *testing.T) {
	t.Parallel()
	c, guests := start(t, clean, clean)
	g, mixer, since := guests[1], c.bothSources(), c.now
	g.stall(12 * time.Second)
	c.run(3 * time.Second)
	c.change(room.Kick, g.id)
	kicked := c.now
	for range maxClosing + 1 {
		visitor := c.join(clean)
		c.run(500 * ms)
		c.change(room.Kick, visitor.id)
		c.run(100 * ms)
		visitor.active = nil
	}
	c.run(6 * time.Second)
	mixer.expectSaved(g, false, since, kicked)
}
