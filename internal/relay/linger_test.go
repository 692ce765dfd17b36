package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// hangUp closes the connection as a WebRTC peer does, behind all that its link holds.
func (e *end) hangUp() {
	e.send(append([]byte{21, 0xfe, 0xfd}, make([]byte, 36)...))
	e.credentials = rtc.NewCredentials() // Its further checks are nobody's.
	delete(e.relay.ends, e.addr)
}

// takeRoomFrom takes the room from a relay, and runs until that lets it go, as [relay.sweep] would.
// The guests who are told hang up on it at once.
func (c *cell) takeRoomFrom(relay int, told ...*guest) (letGo clock.Time) {
	r, lost := c.relays[relay], c.now
	r.epoch, c.lead = 0, 1-relay
	c.announce()
	for _, g := range told {
		g.move(1 - relay)
		g.ends[relay].hangUp()
	}
	for s := r.core.roomsByID[testRoom]; !s.finished(c.now) || c.now.Sub(lost) < room.MoveTime; {
		if c.run(tidyEvery); c.now.Sub(lost) > room.MoveTime+room.LongestStall {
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
			c.after(drained, func() { g.move(primary); g.ends[standby].hangUp() })
			muted := since.Add(15 * time.Second)
			if mutes {
				c.after(muted.Sub(since)-ms, func() { c.change(room.Mute, g.id) })
			}
			c.run(lostAt)
			if waited := c.takeRoomFrom(standby, guests[0]).Sub(since) - drained; waited > time.Second {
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
	for _, former := range []int{primary, standby} {
		for _, stallsAt := range []time.Duration{200 * ms, 700 * ms, 1200 * ms, 1800 * ms, 4 * time.Second} {
			for _, stall := range []time.Duration{2 * time.Second, 25 * time.Second} {
				c, guests := start(t, clean, clean)
				g, mixer, since := guests[1], c.bothSources(), c.now
				c.after(stallsAt, func() { g.stall(stall) })
				c.after(stallsAt+300*ms, func() { g.move(standby) })
				c.after(stallsAt+stall+100*ms, func() { g.move(1 - former); g.ends[former].hangUp() })
				if waited := c.takeRoomFrom(former, guests[0]).Sub(since) - stallsAt - stall; waited > room.MoveTime+time.Second {
					t.Errorf("the %s waits for %v after the stall", relayNames[former], waited)
				}
				c.run(5 * time.Second)
				mixer.expectAll(since, c.now.Add(-time.Second), g)
			}
		}
	}
}

func TestAFormerRelayAnswersNothingAndLogsFor30Seconds(t *testing.T) {
	t.Parallel()
	c, guests := start(t, clean, wire{delay: 40 * ms, loss: 0.05})
	r, mixer, since := c.relays[primary], c.bothSources(), c.now
	var trips int
	c.after(room.MoveTime+tidyEvery, func() { trips = r.trips })
	letGo := c.takeRoomFrom(primary)
	if waited := letGo.Sub(since); waited < room.MoveTime+room.LongestStall || trips == 0 || r.trips != trips {
		t.Errorf("it waits for %v, and sends %d datagrams after the time for a move", waited, r.trips-trips)
	}
	mixer.expectAll(since, letGo.Add(-stallSign), guests[0])
}

func TestARelayThatGetsItsRoomBackAnswersAgain(t *testing.T) {
	c, guests := start(t, clean, clean)
	for _, epoch := range []uint64{0, firstEpoch + 1} {
		c.relays[primary].epoch = epoch
		c.announce()
		c.run(5 * time.Second)
	}
	c.expectAll(c.now.Add(-time.Second), 400*ms, guests...)
}

func TestAnAlertOnAConnectionThatGoesOnEndsNoWait(t *testing.T) {
	t.Parallel()
	c, guests := start(t, clean, clean)
	g, since := guests[1], c.now
	alert := *g.ends[standby]
	alert.hangUp()
	c.relays[standby].ends[alert.addr] = g.ends[standby]
	c.run(3 * time.Second)
	c.expectAll(since, 400*ms, guests...)
	if lost := c.now; c.takeRoomFrom(standby, guests[0]).Sub(lost) < room.LongestStall {
		t.Error("the relay takes the connection for closed")
	}
}

func TestARelayKeepsAnEndedRoomForALinkThatHasStalled(t *testing.T) {
	t.Parallel()
	const stall = 15 * time.Second
	c, guests := start(t, clean, clean)
	c.run(time.Second)
	g, r, mixer, since := guests[1], c.relays[primary], c.bothSources(), c.now
	g.stall(stall)
	c.run(5 * time.Second)
	s, ended := r.core.roomsByID[testRoom], c.now
	spec := s.spec
	spec.seats, spec.ended = [room.MaxSeats]room.Seat{}, true
	r.core.carry(c.now, spec)
	guests[0].active = nil
	guests[0].ends[primary].hangUp()
	c.after(stall-4*time.Second, func() { g.active = nil; g.ends[primary].hangUp() })
	c.run(room.MoveTime)
	r.core.carry(c.now, roomSpec{room: testRoom, logOnly: true})
	for !s.finished(c.now) {
		c.run(tidyEvery)
	}
	if waited := c.now.Sub(since) - stall; waited > room.MoveTime+2*time.Second {
		t.Errorf("it waits for %v after the stall", waited)
	}
	r.core.drop(c.now, testRoom)
	c.run(time.Second)
	mixer.expectAll(since, ended.Add(-1500*ms), g)
}

func TestALoopThatHasStoodStillSinceARoomWasLostKeepsTheRoom(t *testing.T) {
	r := &relay{ctx: t.Context(), node: &node.Node{Clock: clock.New()}}
	l := &loop{relay: r, mailbox: make(chan func(clock.Time), 1), booked: map[string]int{}}
	held := &heldRoom{loop: l, expires: r.node.Clock.Now().Add(-time.Hour)}
	r.rooms = map[room.ID]*heldRoom{testRoom: held}
	for _, finished := range []bool{false, true} {
		if finished {
			l.finished.Store(&map[room.ID]bool{testRoom: true})
		}
		if r.sweep(); held.logOnly != finished {
			t.Errorf("the loop has reported that the room is finished: %v; the relay lets it go: %v", finished, held.logOnly)
		}
	}
}

// The speaker leaves the primary early in a stall, and is muted. Their hang-up comes right behind the few packets that it gets.
func TestAFormerRelayWaitsToDateTheLastPacketsBeforeAHangUp(t *testing.T) {
	t.Parallel()
	c, guests := start(t, clean, clean)
	c.run(2 * time.Second)
	g, mixer, since := guests[1], c.bothSources(), c.now
	g.stall(10 * time.Second)
	c.run(300 * ms)
	g.move(standby)
	c.run(3 * time.Second)
	muted := c.now
	c.change(room.Mute, g.id)
	c.takeRoomFrom(primary, guests...)
	c.relays[primary].core.drop(c.now, testRoom)
	c.run(5 * time.Second)
	mixer.expectAll(since, muted.Add(-1500*ms), g)
}
