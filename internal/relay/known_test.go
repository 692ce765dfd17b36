package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

// muteFor mutes a guest for some time, runs on, and returns when that began and ended.
func (c *cell) muteFor(g *guest, d time.Duration) (muted, unmuted clock.Time) {
	c.change(room.Mute, g.id)
	muted = c.now
	c.run(d)
	c.change(room.Unmute, g.id)
	c.run(5 * time.Second)
	return muted, muted.Add(d)
}

func TestAQueueThatStandsInASenderLetsOutNothingFromUnderAMute(t *testing.T) {
	bug := knownbug.Expect(t, "A delay inside a sender that looks like a late start lets the end of a mute out")
	const queue = time.Second
	c, g := withoutRTCP(t, false, clean)
	e, mixer := g.ends[primary], c.bothSources()
	e.withheld = func(key rtc.Header) bool {
		c.after(queue-ms, func() { e.send(e.sent[key]) })
		return true
	}
	c.run(5 * time.Second)
	muted, unmuted := c.muteFor(g, 3*time.Second)
	for _, video := range []bool{false, true} {
		if leaked, _ := mixer.share(g, video, muted, unmuted.Add(-queue)); leaked > 0 {
			t.Errorf("the mixer has %.2f of what is older than the queue (video: %v)", leaked, video)
		} else if leaked, _ := mixer.share(g, video, muted, unmuted); leaked > 0 {
			bug.Errorf("the mixer has %.2f of the mute (video: %v)", leaked, video)
		}
	}
}

func TestTheFirstSoundAfterAnUnmuteIsSaved(t *testing.T) {
	c, guests := start(t, clean, clean)
	g, mixer := guests[1], c.bothSources()
	muted, unmuted := c.muteFor(g, 3*time.Second)
	leaked, _ := mixer.share(g, false, muted.Add(ms), unmuted)
	if got, _ := mixer.share(g, false, unmuted.Add(2*clean.delay+captureError), c.now.Add(-time.Second)); got < 1 || leaked > 0 {
		t.Errorf("the mixer has %.2f of the mute, and %.2f of what is a round trip later", leaked, got)
	}
	mixer.expectSaved(g, false, unmuted.Add(ms), unmuted.Add(time.Second))
}

func TestVideoThatIsOverItsRoomsAllowanceIsSaved(t *testing.T) {
	bug := knownbug.Expect(t, "Video that a relay sheds is in no track")
	c, guests := start(t, clean, clean)
	mixer, since := c.bothSources(), c.now
	for range 2000 {
		c.relays[primary].core.roomsByID[testRoom].cutback = allVideo
		c.run(ms)
	}
	until := c.now
	c.run(3 * time.Second)
	speech, _ := mixer.share(guests[1], false, since, until)
	if later, _ := mixer.share(guests[1], true, until.Add(tidyEvery), c.now.Add(-time.Second)); speech < 1 || later < 1 {
		t.Errorf("the mixer has %.2f of the speech, and %.2f of the video afterwards", speech, later)
	} else if got, _ := mixer.share(guests[1], true, since, until); got < 1 {
		bug.Errorf("the mixer has %.2f of it", got)
	}
}

func TestAGoSpeakerThatStatesNoDelayLosesNothingAtAnUnmute(t *testing.T) {
	c, g := behindAnEdge(t)
	c.relays[primary].core.byAddr[g.ends[primary].addr].encoding = api.DefaultEncoding
	mixer := c.bothSources()
	c.run(3 * time.Second)
	muted, unmuted := c.muteFor(g, 3*time.Second)
	leaked, _ := mixer.share(g, false, muted, unmuted)
	if got, _ := mixer.share(g, false, unmuted.Add(api.DefaultEncoding+200*ms), c.now.Add(-time.Second)); got < 1 || leaked > 0 {
		t.Errorf("the mixer has %.2f of the mute, and %.2f of what is a second later", leaked, got)
	}
	mixer.expectSaved(g, false, unmuted.Add(ms), unmuted.Add(api.DefaultEncoding+200*ms))
}

func TestAWHIPSenderWhoseTimestampsStoodStillOnAirLosesNothingAtAnUnmute(t *testing.T) {
	t.Parallel()
	const stood = 1500 * ms
	c, g := senders["WHIP"](t)
	mixer := c.bothSources()
	c.run(2 * time.Second)
	g.silent = true
	c.run(stood)
	g.silent, g.slept = false, stood
	c.run(4 * time.Second)
	muted, unmuted := c.muteFor(g, 3*time.Second)
	usual, until := unmuted.Add(400*ms), c.now.Add(-time.Second)
	leaked, _ := mixer.share(g, false, muted.Add(ms), unmuted)
	if heard, _ := mixer.share(g, false, usual.Add(stood), until); leaked > 0 || heard < 1 {
		t.Errorf("the mixer has %.2f of the mute, and %.2f of what is surely later", leaked, heard)
	}
	mixer.expectSaved(g, false, unmuted.Add(ms), until)
}

func TestAQueueThatAnEncodersReportsShowAsAPauseLetsOutNothingFromUnderAMute(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "A delay inside a sender that looks like a late start lets the end of a mute out")
	const queue = time.Second
	c, g := senders["WHIP"](t)
	mixer := c.bothSources()
	talk := func(behind time.Duration) {
		for range 4 {
			c.run(time.Second)
			reading := rtc.Reading{NTP: rtc.NTPAt(c.now), Time: uint32(rtc.SpeakerFormats.Codec(rtc.Audio).Ticks(c.now.Add(-behind)))}
			g.active.send(g.active.cipher.SealRTCP(nil, rtc.AppendSenderReport(nil, rtc.AudioSSRC, reading)))
		}
	}
	talk(0)
	g.queueInside(queue, never)
	talk(queue)
	muted, unmuted := c.muteFor(g, 3*time.Second)
	if leaked, _ := mixer.share(g, false, muted.Add(ms), unmuted.Add(-queue)); leaked > 0 {
		t.Errorf("the mixer has %.2f of what was sent under the mute", leaked)
	} else if leaked, _ := mixer.share(g, false, muted.Add(ms), unmuted); leaked > 0 {
		bug.Errorf("the mixer has %.2f of the mute", leaked)
	}
}

func TestTheFirstWordsAfterAPauseThatSpansAnUnmuteAreSaved(t *testing.T) {
	t.Parallel()
	for name, stumble := range map[string]time.Duration{"WHIP": 0, "a client": 400 * ms} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const firstReport = 950 * ms
			c, g := senders[name](t)
			mixer := c.bothSources()
			for i := range time.Duration(17) {
				c.after(i*time.Second+firstReport, func() { g.reportAudio(g.audioTime()) })
			}
			c.run(2 * time.Second)
			g.silent = true
			c.run(2 * time.Second)
			c.muteFor(g, 3*time.Second)
			g.silent, g.slept = false, 10*time.Second
			resumed := c.now
			c.run(400 * ms)
			g.silent = true
			c.run(stumble)
			g.silent, g.slept = false, g.slept+stumble
			c.run(4 * time.Second)
			until := c.now.Add(-time.Second)
			if got, _ := mixer.share(g, false, resumed.Add(firstReport+200*ms), until); got < 1 {
				t.Errorf("the mixer has %.2f of what followed the first report", got)
			} else if got, _ := mixer.share(g, false, resumed, until); got < 1 && name != "WHIP" {
				t.Errorf("the mixer has %.2f of what followed the pause", got)
			}
			mixer.expectSaved(g, false, resumed, until)
		})
	}
}
