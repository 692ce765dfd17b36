package relay

import (
	"math/rand/v2"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

// A stall leaves 300 ms at the primary and the rest at the standby, and a mute overtakes both. The room ends as the link drains.
func TestABacklogThatDrainsAsItsRoomEndsIsInItsTrackAtItsOwnTime(t *testing.T) {
	t.Parallel()
	c, guests := start(t, clean, clean)
	g, mixer, stalled := guests[1], c.bothSources(), c.now
	g.answersRequests(g.ends[standby])
	g.up.gap = ms
	g.stall(15 * time.Second)
	c.run(300 * ms)
	g.move(standby)
	c.run(6 * time.Second)
	c.change(room.Mute, g.id)
	muted := c.now
	c.run(8750 * ms)
	g.move(primary)
	c.run(500 * ms)
	c.endRoom()
	c.run(consentLife)

	mixer.expectNoneOnAir(g, muted.Add(ms), c.now)
	until := muted.Add(-1500 * ms)
	mixer.expectSaved(g, false, stalled, until)
	inTrack, late := mixer.share(g, false, stalled, until)
	if inTrack < 1 || late > 300*ms {
		t.Errorf("%.2f of the backlog is in the track, up to %v late", inTrack, late)
	}
}

// Only a fresh sender report dates such a backlog from below. The cell may be stopped a second after the end.
func TestABacklogThatItsSpeakerLeavesAsItsRoomEndsIsInItsTrackWithinASecond(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		c, g := withoutRTCP(t, false, wire{delay: 30 * ms, jitter: 10 * ms})
		c.random = rand.New(rand.NewPCG(seed, 0))
		mixer := c.bothSources()
		c.run(3*time.Second + time.Duration(seed)*20*ms)
		if seed%2 == 0 { // Otherwise the speaker has been on air for longer than any stall.
			c.muteFor(g, time.Second)
		}
		g.answersRequests(g.ends[standby])
		g.ends[primary].withheld = func(rtc.Header) bool { return true } // So the primary asks for no reports.
		g.up.gap = ms / 2
		g.stall(20 * time.Second)
		c.run(300 * ms)
		g.move(standby)
		since := c.now.Add(ms)
		for i := range time.Duration(19) {
			c.after(i*time.Second+500*ms, func() { g.reportAudio(g.audioTime()) })
		}
		c.run(4 * time.Second)
		c.change(room.Mute, g.id)
		muted := c.now
		c.run(time.Second)
		c.change(room.Unmute, g.id)
		unmuted := c.now
		c.run(14700 * ms)
		g.move(primary)
		until := c.now
		c.run(time.Second)
		c.endRoom()
		c.run(time.Second)
		before, _ := mixer.share(g, false, since, muted.Add(-300*ms))
		if after, _ := mixer.share(g, false, unmuted.Add(time.Second), until); before < 1 || after < 1 {
			t.Errorf("with seed %d, the mixer has %.2f from before the mute, and %.2f from after the unmute", seed, before, after)
		}
		mixer.expectNoneOnAir(g, muted.Add(ms), unmuted)
		for _, p := range mixer.got { // Mixers and stores quarantine a late packet that is dated within 500 ms of the mute.
			wellOnAir := p.Speaker == g.id && !p.Video && p.Captured > since && p.Captured < muted.Add(-time.Second)
			if wellOnAir && p.capture > muted.Add(-500*ms) {
				t.Fatalf("with seed %d, a packet from %v before the mute is dated %v late", seed, muted.Sub(p.Captured), p.capture.Sub(p.Captured))
			}
		}
	}
}
