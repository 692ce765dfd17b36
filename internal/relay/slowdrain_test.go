package relay

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/mixer/leftover"
	saved "kiteline.dev/kiteline/internal/recording/track"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

var drainSeeds = flag.Uint64("drains", 24, "how many slow drains to play")

// A slowDrain is a muted guest whose link stalls, and drains in order at little over real time as they are unmuted.
// The stall takes them to the standby, which they have used before, and they return to the primary a little later.
type slowDrain struct {
	guest                 *guest
	mixer                 *testSubscriber
	muted, unmuted, until clock.Time
}

func playSlowDrain(t *testing.T, seed uint64, client string) slowDrain {
	random := rand.New(rand.NewPCG(seed, 0))
	between := func(least, most int) time.Duration { return time.Duration(least+random.IntN(most-least)) * ms }
	c, guests := start(t, clean, wire{delay: between(30, 100)})
	g := guests[1]
	g.nameClient(client)
	d := slowDrain{guest: g, mixer: c.bothSources()}
	g.onReportRequest = func() {
		g.reportAudio(g.audioTime())
		g.active.report(c.now)
	}
	for at := between(0, 1000); at < 30*time.Second; at += time.Second {
		c.after(at, g.onReportRequest)
	}
	stall, away := between(800, 2200), between(200, 1000)
	g.up.gap = between(75, 110) / 10
	stallAndMove := func() {
		g.stall(stall)
		c.after(300*ms, func() { g.move(standby) })
		c.after(stall+away, func() { g.move(primary) })
	}
	stallAndMove()
	c.run(5 * time.Second)
	gap := g.up.gap
	g.up.gap = ms
	c.run(4 * time.Second)
	g.up.gap = gap
	c.change(room.Mute, g.id)
	d.muted = c.now
	c.run(400 * ms)
	stallAndMove()
	c.run(stall + between(-400, 300))
	c.change(room.Unmute, g.id)
	d.unmuted, d.until = c.now, c.now.Add(8*time.Second)
	c.run(8 * time.Second)
	g.up.gap = ms
	c.run(7 * time.Second)
	return d
}

func TestALinkThatDrainsSlowlyAcrossAnUnmuteLetsOutNothingFromBeforeIt(t *testing.T) {
	t.Parallel()
	for seed := range *drainSeeds {
		for _, client := range []string{"", "named"} {
			t.Run(fmt.Sprint(seed, client), func(t *testing.T) {
				t.Parallel()
				d := playSlowDrain(t, seed, client)
				for _, video := range []bool{false, true} {
					leaked, _ := d.mixer.share(d.guest, video, d.muted.Add(ms), d.unmuted)
					if _, off := d.mixer.share(d.guest, video, d.unmuted, d.until); leaked > 0 {
						t.Errorf("the mixer has %.2f of the mute, and what followed is %v off (video: %v)", leaked, off, video)
					}
				}
				if got, _ := d.mixer.share(d.guest, false, d.unmuted.Add(400*ms), d.until); got < 1 && client != "" {
					t.Errorf("the mixer misses %.2f of the speech after %v", 1-got, d.unmuted.Sub(epoch))
				}
				d.mixer.expectSaved(d.guest, false, d.unmuted.Add(ms), d.until)
			})
		}
	}
}

func TestAQueueInTheLinkCountsOnceAfterAReturnFromTheStandby(t *testing.T) {
	t.Parallel()
	c, guests := start(t, clean, clean)
	g, mixer := guests[1], c.bothSources()
	for i := range time.Duration(20) {
		c.after(i*time.Second, func() { g.reportAudio(g.audioTime()) })
	}
	c.run(2 * time.Second)
	g.move(standby)
	c.run(time.Second)
	c.change(room.Mute, g.id)
	muted := c.now
	g.up.delay = 1500 * ms
	c.run(2 * time.Second)
	c.change(room.Unmute, g.id)
	unmuted := c.now
	g.move(primary)
	c.run(10 * time.Second)
	leaked, _ := mixer.share(g, false, muted.Add(ms), unmuted)
	if got, _ := mixer.share(g, false, unmuted.Add(400*ms), c.now.Add(-2*time.Second)); got < 1 || leaked > 0 {
		t.Errorf("the mixer has %.2f of the mute, and %.2f of what followed", leaked, got)
	}
}

// returnInAStall has a speaker move to the standby 300 ms into a stall of 2 s, and return after some time. Their audio's timestamps stand
// still on the connection that is not in use, as a browser's do, and their packets have no dates.
// It returns how much of their speech to the primary a mixer saves in the wrong place.
func returnInAStall(t *testing.T, away time.Duration, standbyStalls bool) (misplaced time.Duration) {
	c, g := senders["a client"](t)
	g.onReportRequest = func() { g.reportAudio(g.audioTime()) }
	run, off := c.placeAudio(g, primary)
	run(3 * time.Second)
	stalled := c.now
	g.stall(2 * time.Second)
	run(300 * ms)
	left := c.now
	if g.move(standby); !standbyStalls {
		g.stall(0)
	}
	run(away)
	g.stall(stalled.Add(2 * time.Second).Sub(c.now))
	g.move(primary)
	g.slept = away
	returned := c.now.Add(ms)
	run(5 * time.Second)
	for id, captured := range g.captured {
		if id.video || captured < stalled || left <= captured && captured < returned || c.now.Sub(captured) < time.Second {
			continue
		}
		// The stall's last packet leaves the relay's own estimate up to 100 ms early.
		if d, ok := off[captured]; !ok || d.Abs() > away+50*ms || captured.Sub(returned) > time.Second && d.Abs() > 100*ms {
			t.Errorf("after %v away, the speech from %v after the return is saved: %v, and %v off", away, captured.Sub(returned), ok, d)
		} else if d.Abs() > 110*ms {
			misplaced += 20 * ms
		}
	}
	return misplaced
}

// As after a sleep, the first 40 ms may as well be the last from before the time away.
func TestSpeechAfterAReturnAtTheEndOfAStallLiesInItsPlace(t *testing.T) {
	t.Parallel()
	for away := 600 * ms; away <= 2600*ms; away += 100 * ms {
		for _, standbyStalls := range []bool{false, true} {
			if misplaced := returnInAStall(t, away, standbyStalls); misplaced > 40*ms {
				t.Errorf("after %v away, %v of speech lie early; the standby's path stalls too: %v", away, misplaced, standbyStalls)
			}
		}
	}
}

// placeAudio has a mixer, which mixes nothing, save what some relays get. It returns a function that runs the cell with that
// mixer, and how far from its capture each packet of a guest's audio is saved.
func (c *cell) placeAudio(g *guest, relays ...int) (run func(time.Duration), _ map[clock.Time]time.Duration) {
	keeper, off := new(leftover.Keeper), map[clock.Time]time.Duration{}
	keeper.Policy.NoQuarantine = true // Only a track counts.
	keeper.Seat(c.now.Add(roomLead), new(c.seats))
	for _, relay := range relays {
		c.relays[relay].testSubscriber(trunk.Local, c.now).deliver = func(run trunk.Run) { keeper.Receive(run) }
	}
	return func(d time.Duration) {
		for end := c.now.Add(d); c.now < end; {
			c.run(100 * ms)
			now := c.now.Add(roomLead)
			for _, chunk := range keeper.Cut(leftover.Cut{Now: now, Passed: now.Add(-340 * ms)}).Chunks {
				packets, _ := saved.Decode(chunk.Data)
				for _, p := range packets {
					if tag := readFrameTag(p.Payload); tag.Speaker == g.id && !tag.Video {
						off[tag.Captured] = p.Capture.Add(-roomLead).Sub(tag.Captured)
					}
				}
			}
		}
	}, off
}

// spurtInAStall has a speaker turn to the standby in a stall of 5 s, and fall silent some time before their first sender report there.
// Their link then drains with a gap between packets. It returns how far from its capture the worst packet of that talk spurt is saved.
func spurtInAStall(t *testing.T, firstReport, gap time.Duration) (worst time.Duration) {
	c, g := senders["a client"](t)
	run, off := c.placeAudio(g, primary, standby)
	for range 3 {
		run(time.Second)
		g.reportAudio(g.audioTime())
	}
	g.stall(5 * time.Second)
	g.up.gap = gap
	run(400 * ms)
	g.move(standby)
	moved := c.now
	run(500 * ms)
	g.silent = true
	run(firstReport)
	g.reportAudio(g.audioTime())
	run(time.Second)
	g.reportAudio(g.audioTime())
	run(3200*ms - firstReport)
	g.move(primary)
	run(5 * time.Second)
	for id, captured := range g.captured {
		if id.video || captured <= moved {
			continue
		}
		d, ok := off[captured]
		if !ok {
			t.Fatalf("with a report after %v, the speech from %v after the move is not saved", firstReport, captured.Sub(moved))
		}
		worst = max(worst, d.Abs())
	}
	return worst
}

func TestATalkSpurtThatEndsInAStallLiesInItsPlace(t *testing.T) {
	t.Parallel()
	for _, firstReport := range []time.Duration{100 * ms, 300 * ms, time.Second, 3 * time.Second} {
		if off := spurtInAStall(t, firstReport, 0); off > 100*ms {
			t.Errorf("with a report after %v, the speech is saved %v off", firstReport, off)
		}
	}
}

// The sender report waits behind the speaker's video, and the mixer must wait for it.
func TestATalkSpurtThatEndsInAStallLiesInItsPlaceAfterASlowDrain(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{2 * ms, 6 * ms, 10 * ms} {
		for _, firstReport := range []time.Duration{300 * ms, time.Second, 3 * time.Second} {
			if off := spurtInAStall(t, firstReport, gap); off > 100*ms {
				t.Errorf("with %v between packets and a report after %v, the speech is saved %v off", gap, firstReport, off)
			}
		}
	}
}
