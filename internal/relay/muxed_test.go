package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const muxedEncoding = 2 * time.Second

// behindAnEdge returns a guest that sends as an RTMP encoder's edge does: its reports run on, however late its media is.
func behindAnEdge(t *testing.T) (*cell, *guest) {
	c, talker := withoutRTCP(t, true, wire{delay: 10 * ms})
	for _, e := range talker.ends {
		conn := e.relay.core.byAddr[e.addr]
		conn.encoding, conn.muxed = muxedEncoding, true
	}
	var report func()
	report = func() {
		if e := talker.active; e != nil {
			for kind, ssrc := range [rtc.Kinds]uint32{rtc.Audio: rtc.AudioSSRC, rtc.Video: rtc.VideoSSRC} {
				reading := rtc.Reading{NTP: rtc.NTPAt(c.now), Time: uint32(rtc.SpeakerFormats.Codec(rtc.Kind(kind)).Ticks(c.now))}
				e.send(e.cipher.SealRTCP(nil, rtc.AppendSenderReport(nil, ssrc, reading)))
			}
		}
		c.after(time.Second, report)
	}
	report()
	return c, talker
}

func TestAnEncodersMutedBacklogStaysOffAirAtANewRelay(t *testing.T) {
	c, talker := behindAnEdge(t)
	mixer := c.relays[standby].testSubscriber(trunk.Local, c.now)
	c.run(3 * time.Second)
	c.change(room.Mute, talker.id)
	c.run(4 * time.Second)
	talker.silent = true
	c.run(3 * time.Second)
	c.change(room.Unmute, talker.id)
	c.run(4 * time.Second)
	talker.move(standby)
	talker.silent, talker.slept = false, 7*time.Second
	resumed, due := c.now, c.now.Add(3*time.Second+muxedEncoding)
	c.run(10 * time.Second)
	leaked, _ := mixer.share(talker, false, resumed, due)
	heard, _ := mixer.share(talker, false, due.Add(200*ms), c.now.Add(-time.Second))
	if leaked > 0 || heard < 1 {
		t.Errorf("the mixer has %.2f of the audio that may be muted, and %.2f of the rest", leaked, heard)
	}
}

// What an RTMP encoder's edge sends just after an unmute was said before it.
func TestMuxedAudioGoesOnAirAnEncodingTimeAfterAnUnmute(t *testing.T) {
	c, talker := behindAnEdge(t)
	mixer := c.relays[primary].testSubscriber(trunk.Local, c.now)
	c.run(5 * time.Second)
	c.change(room.Mute, talker.id)
	muted := c.now
	c.run(3 * time.Second)
	c.change(room.Unmute, talker.id)
	due := c.now.Add(muxedEncoding)
	c.run(6 * time.Second)
	leaked, _ := mixer.share(talker, false, muted, due)
	heard, _ := mixer.share(talker, false, due.Add(200*ms), c.now.Add(-time.Second))
	if leaked > 0 || heard < 1 {
		t.Errorf("the mixer has %.2f of the audio that may be muted, and %.2f of the rest", leaked, heard)
	}
}

func TestPromptAudioGoesOnAirAtAnUnmuteUnlessItIsABacklog(t *testing.T) {
	for _, backlog := range []time.Duration{0, 3 * time.Second} {
		c, talker := behindAnEdge(t)
		c.relays[primary].core.byAddr[talker.ends[primary].addr].prompt = true
		mixer := c.relays[primary].testSubscriber(trunk.Local, c.now)
		c.run(5 * time.Second)
		c.change(room.Mute, talker.id)
		muted := c.now
		talker.silent = backlog > 0
		c.run(3 * time.Second)
		c.change(room.Unmute, talker.id)
		talker.silent, talker.slept = false, backlog
		due := c.now.Add(backlog)
		c.run(8 * time.Second)
		leaked, _ := mixer.share(talker, false, muted, due)
		if heard, _ := mixer.share(talker, false, due.Add(200*ms), c.now.Add(-time.Second)); leaked > 0 || heard < 1 {
			t.Errorf("%v behind, the mixer has %.2f of the muted audio, and %.2f of the rest", backlog, leaked, heard)
		}
	}
}

func TestSoundThatIsAlwaysBehindItsPictureGoesOnAirNoLaterForThat(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ from, behind, onAir time.Duration }{
		"within the offer's time": {0, 1500 * ms, muxedEncoding - 1500*ms},
		"beyond it":               {0, 3 * time.Second, muxedEncoding},
		"only of late":            {3 * time.Second, 1500 * ms, muxedEncoding},
	} {
		c, g := behindAnEdge(t)
		e, mixer := g.ends[primary], c.bothSources()
		c.run(test.from)
		e.withheld = func(key rtc.Header) bool {
			if key.SSRC == rtc.AudioSSRC {
				c.after(test.behind, func() { e.send(e.sent[key]) })
			}
			return key.SSRC == rtc.AudioSSRC
		}
		c.run(8 * time.Second)
		muted, unmuted := c.muteFor(g, 4*time.Second)
		c.run(2 * time.Second)
		leaked, _ := mixer.share(g, false, muted, unmuted.Add(test.onAir-50*ms))
		if heard, _ := mixer.share(g, false, unmuted.Add(test.onAir+200*ms), unmuted.Add(3*time.Second)); leaked > 0 || heard < 1 {
			t.Errorf("%s: the mixer has %.2f of the audio that may be muted, and %.2f of the rest", name, leaked, heard)
		}
	}
}

func TestMutedSoundThatWaitsForItsPictureInAWHIPMuxerStaysOffAir(t *testing.T) {
	c := newCell(t)
	c.join(clean)
	c.offer = func() *rtc.Offer { return &rtc.Offer{Formats: rtc.SpeakerFormats, Interleaved: true} }
	g := c.join(clean)
	g.noRTCP, c.relays[primary].core.byAddr[g.ends[primary].addr].encoding = true, time.Second
	g.queueInside(900*ms, never)
	mixer := c.bothSources()
	c.run(4 * time.Second)
	muted, unmuted := c.muteFor(g, 3*time.Second)
	leaked, _ := mixer.share(g, false, muted, unmuted)
	if heard, _ := mixer.share(g, false, unmuted.Add(300*ms), unmuted.Add(3*time.Second)); leaked > 0 || heard < 1 {
		t.Errorf("the mixer has %.2f of the mute, and %.2f of what followed", leaked, heard)
	}
}

func TestPromptSoundFromAWHIPMuxerIsSavedFromAnUnmuteOn(t *testing.T) {
	c := newCell(t)
	c.join(clean)
	c.offer = func() *rtc.Offer { return &rtc.Offer{Formats: rtc.SpeakerFormats, Interleaved: true} }
	g := c.join(clean)
	g.noRTCP, c.relays[primary].core.byAddr[g.ends[primary].addr].encoding = true, time.Second
	mixer := c.bothSources()
	c.run(2 * time.Second)
	muted, unmuted := c.muteFor(g, 3*time.Second)
	leaked, _ := mixer.share(g, false, muted.Add(ms), unmuted)
	if heard, _ := mixer.share(g, false, unmuted.Add(1200*ms), c.now.Add(-time.Second)); leaked > 0 || heard < 1 {
		t.Errorf("the mixer has %.2f of the mute, and %.2f of what is a second later", leaked, heard)
	}
	mixer.expectSaved(g, false, unmuted.Add(ms), unmuted.Add(1200*ms))
}

func TestAnEncoderWhoseSourceOnceStoodStillLosesNothingAtAnUnmute(t *testing.T) {
	c, g := behindAnEdge(t)
	mixer := c.bothSources()
	c.run(2 * time.Second)
	g.slept = 1500 * ms
	c.run(4 * time.Second)
	muted, unmuted := c.muteFor(g, 3*time.Second)
	usual, until := unmuted.Add(muxedEncoding+200*ms), c.now.Add(-500*ms)
	leaked, _ := mixer.share(g, false, muted, unmuted)
	if heard, _ := mixer.share(g, false, usual.Add(g.slept), until); leaked > 0 || heard < 1 {
		t.Errorf("the mixer has %.2f of the mute, and %.2f of what is surely later", leaked, heard)
	}
	mixer.expectSaved(g, false, unmuted.Add(ms), until)
}

func TestANewStandbyRefusesAClientThatThePrimaryHasSeenReplaced(t *testing.T) {
	c, guests := start(t, clean, clean)
	core, who := c.relays[standby].core, guests[1].id
	core.close(core.byAddr[guests[1].ends[standby].addr])
	core.noteRival(c.now, trunk.Claim{Room: testRoom, Speaker: who, Client: "later", Began: c.now.Add(-time.Second)})
	for client, replaced := range map[string]bool{"earlier": true, "later": false} {
		o := trunk.Offer{Room: testRoom, Speaker: who, Key: client, Client: client, Age: time.Minute}
		if _, err := core.admit(c.now, o, &rtc.Offer{Formats: rtc.SpeakerFormats}, rtc.Credentials{}); (err != nil) != replaced {
			t.Errorf("the %s client's offer gets %v", client, err)
		}
	}
}

// Control holds such an offer back for only 5 s, and only if it can read the ledger.
