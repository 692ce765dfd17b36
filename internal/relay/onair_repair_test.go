package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// The last packet of a mute is lost. A queue then drains at once, which looks like a jump of the timestamps, so the repair has no bounds.
func TestTheLastPacketOfAMuteStaysOffAirIfItIsRepairedAfterAQueueHasDrained(t *testing.T) {
	c := newCell(t)
	talker := c.join(clean)
	mixer := c.relays[primary].testSubscriber(trunk.Local, c.now)
	c.run(5 * time.Second)
	c.change(room.Mute, talker.id)
	c.run(time.Second)
	muted, e := c.now, talker.ends[primary]
	lost := map[rtc.Header]bool{}
	e.withheld = func(key rtc.Header) bool { return lost[key] }
	loseNext := func(packets rtc.Seq) rtc.Header {
		for i := range packets {
			lost[rtc.Header{SSRC: rtc.AudioSSRC, Seq: e.seq[rtc.Audio] + i}] = true
		}
		return rtc.Header{SSRC: rtc.AudioSSRC, Seq: e.seq[rtc.Audio]}
	}
	underMute := loseNext(10) // The other nine stand for a silence.
	c.run(20 * ms)
	unmuted := c.now
	c.change(room.Unmute, talker.id)
	c.run(400 * ms)
	spoken, onAir := c.now, loseNext(1)
	talker.up.delay += 200 * ms
	c.run(500 * ms)
	talker.up = clean
	c.run(100 * ms)
	e.send(e.sent[underMute])
	e.send(e.sent[onAir])
	c.run(time.Second)
	if got, _ := mixer.share(talker, false, muted, unmuted); got > 0 {
		t.Error("the mixer has the muted speech")
	}
	if got, _ := mixer.share(talker, false, spoken, spoken.Add(20*ms)); got < 1 {
		t.Error("the mixer lacks speech from after the unmute that was repaired as late")
	}
}

// The last packet of a muted speaker's visit to the standby is lost. Only their next visit shows that, long after the unmute.
func TestTheLastPacketOfAMuteStaysOffAirIfItIsRepairedMinutesLater(t *testing.T) {
	c := newCell(t)
	talker := c.join(clean)
	mixer := c.relays[standby].testSubscriber(trunk.Local, c.now)
	c.run(5 * time.Second)
	c.change(room.Mute, talker.id)
	muted, e := c.now, talker.ends[standby]
	talker.move(standby)
	c.run(2 * time.Second)
	lost := rtc.Header{SSRC: rtc.AudioSSRC, Seq: e.seq[rtc.Audio]}
	e.withheld = func(key rtc.Header) bool { return key == lost }
	c.run(20 * ms)
	talker.move(primary)
	c.run(time.Second)
	unmuted := c.now
	c.change(room.Unmute, talker.id)
	c.run(3 * consentLife)
	e.withheld = nil
	talker.move(standby)
	c.run(time.Second)
	if got, _ := mixer.share(talker, false, muted, unmuted); got > 0 {
		t.Error("the mixer has the muted speech")
	}
}
