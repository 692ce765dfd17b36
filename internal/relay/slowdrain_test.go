package relay

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/room"
)

var drainSeeds = flag.Uint64("drains", 24, "how many slow drains to play")

// A slowDrain is a muted guest whose link stalls, and drains in order at little over real time as they are unmuted.
// The stall takes them to the standby, which they have used before, and they return to the primary a little later.
type slowDrain struct {
	guest                 *guest
	mixer                 *testSubscriber
	muted, unmuted, until clock.Time
}

func playSlowDrain(t *testing.T, seed uint64) slowDrain {
	random := rand.New(rand.NewPCG(seed, 0))
	between := func(least, most int) time.Duration { return time.Duration(least+random.IntN(most-least)) * ms }
	c, guests := start(t, clean, wire{delay: between(30, 100)})
	g := guests[1]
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
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			d := playSlowDrain(t, seed)
			for _, video := range []bool{false, true} {
				leaked, _ := d.mixer.share(d.guest, video, d.muted.Add(ms), d.unmuted)
				if _, off := d.mixer.share(d.guest, video, d.unmuted, d.until); leaked > 0 {
					t.Errorf("the mixer has %.2f of the mute, and what followed is %v off (video: %v)", leaked, off, video)
				}
			}
			if got, _ := d.mixer.share(d.guest, false, d.unmuted.Add(400*ms), d.until); got < 1 {
				t.Errorf("the mixer misses %.2f of the speech after %v", 1-got, d.unmuted.Sub(epoch))
			}
		})
	}
}
