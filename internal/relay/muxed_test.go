package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/trunk"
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
