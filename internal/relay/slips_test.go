package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

func TestAQueueThatFormsInASenderLetsOutNothingFromUnderAMute(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"WHIP", "a client"} {
		c, g := senders[name](t)
		mixer := c.bothSources()
		c.run(2 * time.Second)
		g.queueInside(1500*ms, never)
		c.run(5 * time.Second)
		muted, unmuted := c.muteFor(g, 3*time.Second)
		for _, video := range []bool{false, true} {
			leaked, _ := mixer.share(g, video, muted.Add(ms), unmuted)
			if got, _ := mixer.share(g, video, unmuted.Add(200*ms), c.now.Add(-2*time.Second)); leaked > 0 || got < 1 {
				t.Errorf("of %s, the mixer has %.2f of the mute, and %.2f of what followed (video: %v)", name, leaked, got, video)
			}
		}
	}
}

func TestASenderWhoseTimestampsStandStillInEachMuteIsHeardAfterIt(t *testing.T) {
	t.Parallel()
	for name, wait := range map[string]time.Duration{"WHIP": 400 * ms, "a client": 200 * ms} {
		c, g := senders[name](t)
		mixer := c.bothSources()
		c.run(2 * time.Second)
		for _, obeys := range []time.Duration{3 * time.Second, 3 * time.Second, 0} {
			c.after(100*ms, func() { g.silent = true })
			c.after(100*ms+obeys, func() { g.silent, g.slept = false, g.slept+obeys })
			_, unmuted := c.muteFor(g, 3*time.Second)
			heard := c.guests[0].share(g, false, unmuted.Add(wait), c.now.Add(-time.Second), 400*ms)
			if got, _ := mixer.share(g, false, unmuted.Add(wait), c.now.Add(-time.Second)); got < 1 || heard < 1 {
				t.Errorf("after %s was silent for %v, the mixer has %.2f, and a listener %.2f", name, obeys, got, heard)
			}
		}
	}
}

func TestAnEncoderWithASlowClockGoesOnAirInItsUsualTime(t *testing.T) {
	t.Parallel()
	c, g := senders["WHIP"](t)
	mixer := c.bothSources()
	for range 40 {
		c.run(time.Second)
		g.slept += 30 * ms
		g.reportAudio(g.audioTime())
	}
	muted, unmuted := c.muteFor(g, time.Second)
	leaked, _ := mixer.share(g, false, muted.Add(ms), unmuted)
	if got, _ := mixer.share(g, false, unmuted.Add(250*ms), c.now.Add(-time.Second)); got < 1 || leaked > 0 {
		t.Errorf("the mixer has %.2f of the mute, and %.2f of what followed", leaked, got)
	}
}

func TestAnEncoderThatWasIdleGoesOnAirInItsUsualTime(t *testing.T) {
	t.Parallel()
	for idle, reports := range map[time.Duration]bool{2 * time.Second: true, 11 * time.Second: true, 12 * time.Second: false} {
		c, g := senders["WHIP"](t)
		mixer := c.bothSources()
		talk := func() {
			if c.run(time.Second); reports {
				g.reportAudio(g.audioTime())
			}
			c.run(time.Second)
		}
		c.change(room.Backstage, g.id)
		talk()
		g.silent = true
		c.run(idle)
		g.silent, g.slept = false, idle
		talk()
		c.change(room.OnStage, g.id)
		since := c.now
		c.run(3 * time.Second)
		if got, _ := mixer.share(g, false, since.Add(200*ms), c.now.Add(-time.Second)); got < 1 {
			t.Errorf("after %v, the mixer has %.2f of what was said on stage", idle, got)
		}
	}
}

// reportAudio sends a sender report that ties a timestamp of the audio to the present.
func (g *guest) reportAudio(timestamp uint32) {
	reading := rtc.Reading{NTP: rtc.NTPAt(g.cell.now), Time: timestamp}
	g.active.send(g.active.cipher.SealRTCP(nil, rtc.AppendSenderReport(nil, rtc.AudioSSRC, reading)))
}

func TestADelayThatAnEncodersReportsShowOutlastsAHiccup(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ delay, growth time.Duration }{{2 * time.Second, 0}, {4 * time.Second, 0}, {2 * time.Second, 600 * ms}} {
		c, g := senders["WHIP"](t)
		e, mixer, delay := g.ends[primary], c.bothSources(), test.delay
		stalledUntil := c.now
		e.withheld = func(key rtc.Header) bool {
			data := e.sent[key]
			c.after(delay, func() { c.after(max(0, stalledUntil.Sub(c.now)), func() { e.send(data) }) })
			return true
		}
		for range 8 {
			c.run(time.Second)
			g.reportAudio(g.audioTime())
		}
		c.after(time.Second, func() { delay += test.growth })
		for _, at := range []time.Duration{5600 * ms, 6600 * ms} {
			c.after(at, func() { stalledUntil = c.now.Add(250 * ms) })
		}
		muted, unmuted := c.muteFor(g, 6*time.Second)
		until := c.now
		c.run(delay + time.Second)
		leaked, _ := mixer.share(g, false, muted.Add(ms), unmuted)
		if got, _ := mixer.share(g, false, unmuted.Add(400*ms), until); leaked > 0 || got < 1 {
			t.Errorf("with a delay of %v, the mixer has %.2f of the mute, and %.2f of what followed", delay, leaked, got)
		}
	}
}

// Its frames show the queue, and so do its reports, which have no wall clock.
// Its timestamps stand still while it obeys the mute, and no report follows that.
func TestAQueueThatAnEncoderShowsInTwoWaysCountsOnce(t *testing.T) {
	t.Parallel()
	c, g := senders["WHIP"](t)
	mixer := c.bothSources()
	c.run(2 * time.Second)
	g.queueInside(700*ms, never)
	for range 4 {
		c.run(time.Second)
		g.active.send(g.active.cipher.SealRTCP(nil, rtc.AppendSenderReport(nil, rtc.AudioSSRC, rtc.Reading{Time: g.audioTime()})))
	}
	c.run(100 * ms)
	g.silent = true
	c.after(3*time.Second, func() { g.silent, g.slept = false, 3*time.Second })
	_, unmuted := c.muteFor(g, 3*time.Second)
	if got, _ := mixer.share(g, false, unmuted.Add(400*ms), c.now.Add(-time.Second)); got < 1 {
		t.Errorf("the mixer has %.2f of what followed the mute", got)
	}
}

// Like pion, it counts its timestamps and reports once a second. It falls behind between a move and its next report.
func TestASenderThatStumblesAfterAMoveLosesNothingThenOrAtAnUnmute(t *testing.T) {
	t.Parallel()
	for _, visits := range []int{1, 3} {
		c, g := senders["a client"](t)
		mixer := c.bothSources()
		for i := range time.Duration(30) {
			c.after(i*time.Second+950*ms, func() { g.reportAudio(g.audioTime()) })
		}
		var slept [2]time.Duration
		for i := range visits {
			c.after(time.Second, func() { c.change(room.Mute, g.id) })
			c.after(2*time.Second, func() { c.change(room.Unmute, g.id) })
			c.run(3 * time.Second)
			to := 1 - i%2
			slept[to] += 3 * time.Second
			g.slept = slept[to]
			g.move(to)
		}
		moved := c.now.Add(ms)
		c.run(400 * ms)
		g.silent = true
		c.run(400 * ms)
		g.silent, g.slept = false, g.slept+400*ms
		c.run(3 * time.Second)
		muted, unmuted := c.muteFor(g, 3*time.Second)
		before, _ := mixer.share(g, false, moved, muted.Add(-100*ms))
		leaked, _ := mixer.share(g, false, muted.Add(ms), unmuted)
		if after, off := mixer.share(g, false, unmuted.Add(200*ms), c.now.Add(-time.Second)); before+after < 2 || leaked > 0 || off > 50*ms {
			t.Errorf("after %d moves, the mixer has %.2f before the mute, %.2f of it, and %.2f after it, %v off", visits, before, leaked, after, off)
		}
	}
}

// laggingUnderAMute returns a guest who has been muted for 3 s, and since when. Their media waits for a time that their reports show,
// and what is waiting for a relay that they leave is discarded.
func laggingUnderAMute(t *testing.T, queue, reportEvery time.Duration) (*cell, *guest, *testSubscriber, clock.Time) {
	c, g := senders["a client"](t)
	g.nameClient("a page")
	mixer := c.bothSources()
	c.run(2 * time.Second)
	for _, e := range g.ends {
		e.withheld = func(key rtc.Header) bool {
			c.after(queue, func() {
				if e == g.active {
					e.send(e.sent[key])
				}
			})
			return true
		}
	}
	for at := time.Duration(0); at < 14*time.Second; at += reportEvery {
		c.after(at, func() { g.reportAudio(g.audioTime()) })
	}
	c.run(4 * time.Second)
	c.change(room.Mute, g.id)
	muted := c.now
	c.run(3 * time.Second)
	return c, g, mixer, muted
}

func TestAMoveJustAfterAnUnmuteLetsOutNothingThatALaggingSenderQueuedUnderIt(t *testing.T) {
	t.Parallel()
	const queue = time.Second
	for _, after := range []time.Duration{300 * ms, 600 * ms, 900 * ms} {
		c, g, mixer, muted := laggingUnderAMute(t, queue, 500*ms)
		c.change(room.Unmute, g.id)
		unmuted := c.now
		c.run(after)
		g.move(standby)
		c.run(6 * time.Second)
		for _, video := range []bool{false, true} {
			leaked, _ := mixer.share(g, video, muted.Add(ms), unmuted)
			if got, _ := mixer.share(g, video, unmuted.Add(3*time.Second), c.now.Add(-2*queue)); leaked > 0 || got < 1 {
				t.Errorf("moved after %v: the mixer has %.2f of the mute, and %.2f of what followed (video: %v)", after, leaked, got, video)
			}
		}
	}
}

func TestAStandbyLetsOutNothingThatALaggingSenderQueuedUnderAMute(t *testing.T) {
	t.Parallel()
	const queue = time.Second
	c, g, mixer, muted := laggingUnderAMute(t, queue, 500*ms)
	g.stall(1800 * ms)
	g.up.gap = 7 * ms
	c.run(300 * ms)
	g.move(standby)
	c.run(100 * ms)
	c.change(room.Unmute, g.id)
	unmuted := c.now
	c.run(6 * time.Second)
	older, _ := mixer.share(g, false, muted.Add(ms), unmuted.Add(-queue))
	if got, _ := mixer.share(g, false, unmuted.Add(3*time.Second), c.now.Add(-2*queue)); older > 0 || got < 1 {
		t.Errorf("the mixer has %.2f of what is older than the queue, and %.2f of what followed", older, got)
	} else if leaked, _ := mixer.share(g, false, muted.Add(ms), unmuted); leaked > 0 {
		t.Errorf("the mixer has %.2f of the mute", leaked)
	}
}
