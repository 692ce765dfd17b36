package relay

import (
	"math/rand/v2"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// seeded returns a cell and its second guest, who makes keyframes only on request and at a move.
func seeded(t *testing.T, seed uint64, link wire) (*cell, *guest) {
	c := newCell(t)
	c.random = rand.New(rand.NewPCG(seed, 3))
	c.join(clean).silent = true
	g := c.join(link)
	g.keyEvery, g.silent = 0, seed%2 == 0
	c.run(4 * time.Second)
	return c, g
}

func (c *cell) upTo(d time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(d/ms))) * ms
}

// restart gives a relay a new core, and each guest a new connection to it.
func (c *cell) restart(relay int) {
	r := c.relays[relay]
	r.core, r.dead = newCore(r, 0, trunk.Stream(c.now.Sub(epoch)/ms)<<16), false
	r.core.lead, r.epoch = roomLead, r.epoch+1
	c.appoint(relay, false, relayNames[1-relay])
	for _, g := range c.guests {
		g.connect(relay)
	}
}

// Both relays want a keyframe, all the time or in fits. Each hears of swaps late or never.
func TestNoMovesSwapsOrRestartsBringFourRequestsInThreeSeconds(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		c, g := seeded(t, seed, []wire{clean, lossy, {delay: 90 * ms, jitter: 80 * ms}}[seed%3])
		g.obeys = seed%4 < 2
		at, muted := primary, false
		for range 30 {
			switch relay := c.random.IntN(2); c.random.IntN(8) {
			case 0, 1:
				c.appoint(relay, c.random.IntN(3) > 0, []string{relayNames[1-relay], ""}[c.random.IntN(2)])
			case 2:
				c.restart(1 - at)
			case 3:
				c.change(room.Mute, g.id)
				muted = true
			default:
				at = 1 - at
				g.move(at)
			}
			stay := 350*ms + c.upTo([]time.Duration{400 * ms, 2 * time.Second, 5 * time.Second}[c.random.IntN(3)])
			rest := c.upTo(stay) * time.Duration(c.random.IntN(2))
			if c.run(rest); muted {
				c.change(room.Unmute, g.id)
				muted = false
			}
			c.insist(stay-rest, primary, standby)
		}
		if len(g.keyRequests) < 5 {
			t.Fatalf("seed %d: only %d requests reached the speaker", seed, len(g.keyRequests))
		}
		c.expectCalm(g.keyRequests)
	}
}

// drain swaps the relays' assignments. The guests follow as they hear of it, and 2 s later the old primary is let go.
func (c *cell) drain() {
	c.lead = standby
	c.announce()
	for _, g := range c.guests {
		c.after(g.down.delay+c.upTo(200*ms), func() { g.move(standby) })
	}
	c.after(2*time.Second, func() {
		c.alone, c.relays[primary].dead = true, true
		c.announce()
	})
}

// unmuteWait returns how long the last of some unmutes took to show, with a drain from 3 s before it to 1 s after.
func unmuteWait(t *testing.T, seed uint64, link wire, unmutes int) time.Duration {
	c, g := seeded(t, seed, link)
	g.obeys = seed%4 < 2
	c.change(room.Mute, g.id)
	spell := 200*ms + c.upTo(400*ms)
	last := 3*time.Second + time.Duration(unmutes-1)*2*spell + c.upTo(time.Second)
	c.after(last-3*time.Second+c.upTo(4*time.Second), c.drain)
	c.run(last - time.Duration(unmutes-1)*2*spell)
	for range unmutes - 1 {
		c.change(room.Unmute, g.id)
		c.run(spell)
		c.change(room.Mute, g.id)
		c.run(spell)
	}
	c.change(room.Unmute, g.id)
	asked, shown := c.now, c.now.Add(time.Hour)
	c.run(5 * time.Second)
	for id, at := range c.guests[0].whole {
		if id.speaker == g.id && id.video && g.captured[id] > asked {
			shown = min(shown, at)
		}
	}
	if len(g.keyRequests) > 3 {
		c.expectCalm(g.keyRequests)
	}
	return shown.Sub(asked)
}

func TestAnUnmuteShowsInTimeAroundADrain(t *testing.T) {
	const seeds = 200
	for name, tt := range map[string]struct {
		link          wire
		unmutes, late int
	}{
		"one": {clean, 1, 0}, "the last of a flurry": {clean, 5, 0},
		"one, with loss": {lossy, 1, 0}, "the last of a flurry, with loss": {lossy, 5, seeds / 100},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var late []uint64
			for seed := range uint64(seeds) {
				if wait := unmuteWait(t, seed, tt.link, tt.unmutes); wait > 5*time.Second {
					t.Errorf("with seed %d it never showed", seed)
				} else if wait > 2*time.Second {
					late = append(late, seed)
				}
			}
			if len(late) > tt.late {
				t.Errorf("it took over 2 s with the seeds %v", late)
			}
		})
	}
}

func TestARequestIsThreeFIRsOrOnePLI(t *testing.T) {
	for _, delay := range []time.Duration{2 * ms, 40 * ms, 150 * ms} {
		for fir, datagrams := range map[bool]int{true: firCopies, false: 1} {
			c, g := seeded(t, 1, wire{delay: delay})
			c.relays[primary].core.rooms[0].seats[1].conn.formats.FIR, g.keyRequests = fir, nil
			c.insist(20*ms, primary)
			c.run(time.Second)
			if got := g.active; len(g.keyRequests) != 1 || got.firCopies != datagrams || (got.firSeq != 0) != fir {
				t.Errorf("with %v each way and FIR %v: %d requests, the last in %d datagrams", delay, fir, len(g.keyRequests), got.firCopies)
			}
		}
	}
}

func TestAfterASwapALostRequestIsMadeGoodWithinASecond(t *testing.T) {
	for _, before := range []time.Duration{0, 200 * ms, time.Second, 1650 * ms} {
		c, guests := start(t, clean, clean)
		c.run(4 * time.Second)
		g := guests[1]
		c.insist(before, primary)
		c.appoint(primary, false, relayNames[standby])
		c.appoint(standby, true, relayNames[primary])
		g.move(standby)
		swapped := c.now
		for g.down.loss = 1; c.relays[standby].core.counts[countKeyframeAsked] == 0; {
			c.insist(ms, standby)
		}
		g.down.loss, g.keyRequests = 0, nil
		if c.insist(time.Second-c.now.Sub(swapped), standby); len(g.keyRequests) == 0 || g.active.firCopies == firCopies {
			t.Errorf("after %v of requests by the old primary, %d of the new one's reached the speaker, in %d datagrams",
				before, len(g.keyRequests), g.active.firCopies)
		}
	}
}

func TestAfterASwapASecondRequestTakesUnderASecond(t *testing.T) {
	bug := knownbug.Expect(t, "A second keyframe request waits 1.55 s")
	c, guests := start(t, clean, clean)
	c.run(4 * time.Second)
	g := guests[1]
	g.keyRequests = nil
	c.appoint(primary, false, relayNames[standby])
	c.appoint(standby, true, relayNames[primary])
	g.move(standby)
	swapped := c.now
	c.insist(4*time.Second, standby)
	if second := g.keyRequests[1].Sub(swapped); second > time.Second {
		bug.Errorf("the new primary's second request took %v", second)
	}
}

// The way down stands still for 7 s, and then delivers all that it held.
func TestAQueueDoesNotBunchKeyframeRequests(t *testing.T) {
	c, guests := start(t, clean, clean)
	g := guests[1]
	g.keyRequests = nil
	for left := 7 * time.Second; left > 0; left -= 10 * ms {
		g.down.delay = clean.delay + left
		c.insist(10*ms, primary)
	}
	c.run(time.Second)
	if asked := g.keyRequests; len(asked) > 3 && asked[3].Sub(asked[0]) <= 3*time.Second {
		t.Errorf("four requests came within %v", asked[3].Sub(asked[0]))
	}
}

// bunchedByStalls returns the seeds in which a speaker gets four requests in 3 s, while their way down stands still again and again.
func bunchedByStalls(t *testing.T, seeds uint64, moves bool) (bunched []uint64) {
	for seed := range seeds {
		c, g := seeded(t, seed, []wire{clean, lossy}[seed%2])
		for _, r := range c.relays {
			r.core.rooms[0].seats[1].conn.formats.FIR = seed%4 < 2
		}
		at, delay, movable := primary, g.down.delay, c.now
		for range 6 {
			flows := c.now.Add(c.upTo(7 * time.Second))
			for end := flows.Add(c.upTo(5 * time.Second)); c.now < end; c.insist(10*ms, primary, standby) {
				g.down.delay = delay + max(0, flows.Sub(c.now))
				if moves && c.now >= movable && c.random.IntN(200) == 0 {
					at, movable = 1-at, c.now.Add(350*ms)
					g.move(at)
				}
			}
		}
		asked := g.keyRequests
		if len(asked) < 4 {
			t.Fatalf("seed %d: only %d requests reached the speaker", seed, len(asked))
		}
		for i, fourth := range asked[3:] {
			if fourth.Sub(asked[i]) <= 3*time.Second {
				bunched = append(bunched, seed)
				break
			}
		}
	}
	return bunched
}

func TestNoStallsBunchOneRelaysRequests(t *testing.T) {
	t.Parallel()
	if seeds := bunchedByStalls(t, 30, false); len(seeds) > 0 {
		t.Errorf("four requests came within 3 s with the seeds %v", seeds)
	}
}

func TestNoStallsBunchTwoRelaysRequests(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "A speaker who changes relay on a queueing path can get four keyframe requests in 3 s")
	// One seed in nine shows it. Nearly all do if a request does not wait for a round trip.
	bug.Measure("the seeds of 90 with four requests in 3 s", float64(len(bunchedByStalls(t, 90, true))), 0, 15)
}

// The sender has echoed reports, and then answers nothing more.
func TestASenderThatStopsAnsweringIsWaitedForOnce(t *testing.T) {
	c, guests := start(t, clean, clean)
	g := guests[1]
	g.keyRequests = nil
	c.relays[primary].core.rooms[0].seats[1].conn.theirs.Password = "wrong"
	g.noRTCP = true
	if c.insist(deliveryLife+4*requestSpacing, primary); len(g.keyRequests) < 4 {
		t.Errorf("%d requests reached the speaker", len(g.keyRequests))
	}
}
