package relay

import (
	"fmt"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// stall has the guest's link hold all packets for some time, and then deliver them in order.
func (g *guest) stall(d time.Duration) {
	g.up.stalledTo, g.down.stalledTo = g.cell.now.Add(d), g.cell.now.Add(d)
}

// bothSources returns a subscriber that gets what speakers send to either relay.
func (c *cell) bothSources() *testSubscriber {
	first := c.relays[primary].testSubscriber(trunk.Local, c.now)
	c.relays[standby].testSubscriber(trunk.Local, c.now).deliver = first.deliver
	return first
}

func TestAllThatAStalledLinkDeliversReachesTheMixer(t *testing.T) {
	for _, stall := range []time.Duration{8 * time.Second, 25 * time.Second} {
		for to, name := range relayNames {
			t.Run(fmt.Sprint(stall, " to the ", name), func(t *testing.T) {
				c, guests := start(t, clean, clean)
				c.run(2 * time.Second)
				g, mixer, since := guests[1], c.bothSources(), c.now
				g.stall(stall)
				c.run(300 * ms)
				g.move(to)
				c.run(stall + 5*time.Second)
				mixer.expectAll(since, c.now.Add(-time.Second), guests...)
				if heard := guests[0].share(g, false, c.now.Add(-4*time.Second), c.now.Add(-time.Second), 400*ms); heard < 1 {
					t.Errorf("afterwards a listener gets %.0f%%", 100*heard)
				}
			})
		}
	}
}

func TestARepairReachesTheMixerAndTheStandbyOnceHoweverLate(t *testing.T) {
	for _, late := range []time.Duration{1500 * ms, 25 * time.Second} {
		c, guests := start(t, clean, clean)
		g, since := guests[1], c.now
		mixers := []*testSubscriber{c.bothSources(), c.relays[standby].testSubscriber(trunk.Copies, since)}
		var lost []rtc.Header
		withheld := map[rtc.Header]bool{}
		g.active.withheld = func(key rtc.Header) bool {
			if c.now.Sub(since) < 4*time.Second && key.Seq%4 != 0 && !withheld[key] {
				lost, withheld[key] = append(lost, key), true
			}
			return withheld[key]
		}
		c.run(4*time.Second + late)
		for _, key := range append(lost, lost...) {
			g.active.send(g.active.sent[key])
			c.run(2 * ms)
		}
		c.run(time.Second)
		for _, mixer := range mixers {
			mixer.expectAll(since, since.Add(4*time.Second), g)
		}
		seen := map[frameTag]bool{}
		for _, p := range mixers[0].got {
			if seen[p.frameTag] {
				t.Fatalf("%+v came twice", p.frameTag)
			}
			seen[p.frameTag] = true
		}
	}
}

// A sender's SRTP guesses its rollover counter as the relay's does, so to both a jump of 40,000 is one of -25,536.
func TestARelayTakesAStreamWhoseNumbersRanOnAtTheOther(t *testing.T) {
	for _, jump := range []rtc.Seq{20_000, 40_000, 65_530} {
		c, guests := start(t, clean, clean)
		g := guests[1]
		g.move(standby)
		c.run(2 * time.Second)
		g.move(primary)
		c.run(25 * time.Second)
		for kind, seq := range g.ends[standby].seq {
			if g.ends[standby].seq[kind] = seq.Widen(uint16(seq + jump)); g.ends[standby].seq[kind] < 0 {
				g.ends[standby].seq[kind] = seq + jump
			}
		}
		mixer, since := c.bothSources(), c.now.Add(ms)
		g.move(standby)
		c.run(3 * time.Second)
		mixer.expectAll(since, c.now.Add(-time.Second), g)
		c.expectAll(since.Add(time.Second), 200*ms, guests...)
	}
}

func TestSimulcastThatReachesTheOldRelayLateReachesTheMixer(t *testing.T) {
	for phase := time.Duration(0); phase < exportEvery; phase += 20 * ms {
		c, cam, _ := startSimulcast(t, clean, 1)
		mixer, since := c.relays[primary].tile(trunk.Local, c.now, high), c.now
		c.run(time.Second + phase)
		cam.guest.stall(2 * time.Second)
		c.run(300 * ms)
		moved := c.now
		cam.guest.move(standby)
		c.run(3 * time.Second)
		if frames := mixer.decodable(high); moved.Sub(frames[len(frames)-1].Captured) > 40*ms {
			t.Errorf("of %v, the mixer has %v", moved.Sub(since), frames[len(frames)-1].Captured.Sub(since))
		}
	}
}

func TestASlotsTimestampsRunOnAfterAStall(t *testing.T) {
	c, guests := start(t, clean, clean)
	guests[1].stall(3 * time.Second)
	c.run(300 * ms)
	guests[1].move(standby)
	c.run(5 * time.Second)
	guests[1].move(primary)
	c.run(time.Second)
	packets := guests[0].ends[primary].got[rtc.Audio]
	for i, p := range packets[1:] {
		if back := int32(packets[i].Time - p.Time); p.Seq > packets[i].Seq && back >= 0 {
			t.Errorf("they step back by %d ticks", back)
		}
	}
	if heard := guests[0].share(guests[1], false, c.now.Add(-2500*ms), c.now.Add(-400*ms), 400*ms); heard < 1 {
		t.Errorf("afterwards a listener gets %.0f%%", 100*heard)
	}
}

func TestAllThatATricklingLinkDeliversAtLastReachesTheMixer(t *testing.T) {
	c, guests := start(t, clean, clean)
	c.run(2 * time.Second)
	g, mixer, since := guests[1], c.bothSources(), c.now
	const lasts, slower = 20 * time.Second, 5
	for age := time.Duration(0); age < lasts; age += ms {
		g.up.delay = clean.delay + min(slower*age, lasts) - age
		c.run(ms)
	}
	g.up = clean
	c.run(5 * time.Second)
	mixer.expectAll(since, c.now.Add(-time.Second), guests...)
}

func TestARelayThatLosesARoomWaitsOnlyForASpeakerWhoseLinkHasStalled(t *testing.T) {
	for _, stall := range []time.Duration{0, 10 * time.Second} {
		c, guests := start(t, clean, clean)
		g, mixer, since, told := guests[1], c.bothSources(), c.now, guests
		if g.stall(stall); stall > 0 {
			c.after(300*ms, func() { g.move(standby) })
			c.after(stall+100*ms, func() { g.move(primary); g.ends[standby].hangUp() })
			told = guests[:1]
		}
		c.run(2 * time.Second)
		lostAt := c.now
		if waited := c.takeRoomFrom(standby, told...).Sub(lostAt); waited > stall+room.MoveTime {
			t.Errorf("with a stall of %v, it waits for %v", stall, waited)
		}
		c.run(stall + time.Second)
		mixer.expectAll(since, c.now.Add(-time.Second), g)
	}
}

func TestVideoThatFollowsALongStallIsHandedInWithItsKeyframe(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*cell, *guest){
		"nothing":         func(*cell, *guest) {},
		"commits overdue": func(c *cell, _ *guest) { c.run(2 * time.Second) },
		"a mute":          func(c *cell, g *guest) { c.change(room.Mute, g.id) },
	} {
		t.Run(name, func(t *testing.T) { handInAfterAStall(t, meanwhile) })
	}
}

func handInAfterAStall(t *testing.T, meanwhile func(*cell, *guest)) {
	c, guests := withStores(t, 1<<30)
	g, r := guests[0], c.relays[primary]
	mixer := r.mixer(1, c.now)
	c.keepUp(3*time.Second, 500*ms, mixer)
	stalled := c.now
	g.keyEvery = 0
	g.stall(12 * time.Second)
	c.keepUp(3*time.Second, 500*ms, mixer)
	meanwhile(c, g)
	c.keepUp(11*time.Second-c.now.Sub(stalled), 500*ms, mixer)
	c.run(6 * time.Second)
	r.core.store.End(testRoom, r.core.roomsByID[testRoom].log.Offsets())
	for _, run := range r.core.store.Late(1).Logs[0].Runs {
		for p := range run.Packets() {
			if run.Speaker == g.id && p.Key && readFrameTag(p.Payload).Captured <= stalled {
				return
			}
		}
	}
	t.Error("the upload has no keyframe from before the stall")
}

func TestABacklogThatIsReorderedLongAfterAnUnmuteReachesTheMixer(t *testing.T) {
	c, g := withoutRTCP(t, false, clean)
	c.run(time.Second)
	c.change(room.Mute, g.id)
	c.run(time.Second)
	c.change(room.Unmute, g.id)
	c.run(20 * time.Second)
	mixer, since := c.bothSources(), c.now
	g.stall(3500 * ms)
	c.run(300 * ms)
	g.move(standby)
	c.run(3100 * ms)
	g.up.stalledTo = 0 // The last packets overtake the backlog.
	c.run(9 * time.Second)
	mixer.expectAll(since, c.now.Add(-time.Second), g)
}

func TestAnswersToOurNACKsCostNoFreshMedia(t *testing.T) {
	c, guests := start(t, clean, wire{delay: 5 * ms})
	g := guests[1]
	for range 4 {
		c.run(7 * time.Second)
		g.up.loss = 1
		c.run(800 * ms)
		g.up.loss = 0
		mixer, since := c.bothSources(), c.now
		c.run(80 * ms)
		g.up.stalledTo = c.now.Add(time.Second)
		c.run(4 * time.Second)
		mixer.expectAll(since, c.now.Add(-time.Second), g)
	}
}
