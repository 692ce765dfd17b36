package relay

import (
	"fmt"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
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

// expectNoneOut fails the test if the mixer or the host has got any speech that a guest captured between two times.
func (c *cell) expectNoneOut(mixer *testSubscriber, g *guest, muted, unmuted clock.Time) {
	c.Helper()
	mixed, _ := mixer.share(g, false, muted.Add(ms), unmuted)
	if heard := c.guests[0].share(g, false, muted.Add(ms), unmuted, time.Hour); mixed+heard > 0 {
		c.Errorf("of the muted speech, the mixer has %.3f as on air, and a listener has got %.3f", mixed, heard)
	}
}

// No later packet overtakes the lost one, and the other relay has forwarded the speaker since the unmute.
func TestTheLastPacketOfAStalledVisitStaysOffAirIfItIsResentAfterARoundTrip(t *testing.T) {
	c, talker := withoutRTCP(t, false, clean)
	mixer := c.bothSources()
	c.run(5 * time.Second)
	c.change(room.Mute, talker.id)
	c.run(time.Second)
	muted, e := c.now, talker.ends[standby]
	talker.up.delay = 4 * time.Second
	talker.move(standby)
	c.run(160 * ms)
	lost := rtc.Header{SSRC: rtc.AudioSSRC, Seq: e.seq[rtc.Audio]}
	talker.up.loss = 1
	c.run(20 * ms)
	talker.up = clean
	talker.move(primary)
	c.run(time.Second)
	unmuted := c.now
	c.relays[standby].ends[e.addr] = nil // The standby's downlink is dead until the backlog has come.
	c.change(room.Unmute, talker.id)
	c.run(3050 * ms)
	c.relays[standby].ends[e.addr] = e
	e.relay.core.byUfrag[e.credentials.Ufrag].sendCheck(c.now)
	c.run(100 * ms)
	e.send(e.sent[lost])
	c.run(time.Second)
	c.expectNoneOut(mixer, talker, muted, unmuted)
}

// returnAfterAnUnmute has a muted guest lose their last packets to the primary, and come back to it after an unmute.
func (c *cell) returnAfterAnUnmute(g *guest, lost time.Duration, sleeps bool) {
	c.Helper()
	g.nameClient("a page")
	mixer := c.bothSources()
	c.change(room.Mute, g.id)
	muted := c.now
	c.run(2 * time.Second)
	g.up.loss = 1
	c.run(lost)
	g.move(standby)
	left := c.now
	c.run(200 * ms)
	g.up.loss = 0
	c.run(800 * ms)
	c.change(room.Unmute, g.id)
	unmuted := c.now
	c.run(2 * time.Second)
	if g.move(primary); sleeps {
		g.slept = c.now.Sub(left)
	}
	c.run(5 * time.Second)
	c.expectNoneOut(mixer, g, muted, unmuted)
	if got, _ := mixer.share(g, false, unmuted.Add(300*ms), c.now.Add(-time.Second)); got < 1 {
		c.Errorf("the mixer has %.3f of what followed the unmute", got)
	}
}

func TestAMutedTailThatIsRepairedAtAReturnStaysOffAir(t *testing.T) {
	t.Parallel()
	for _, lost := range []time.Duration{20 * ms, 100 * ms, 300 * ms} {
		for _, sender := range []struct{ reports, sleeps bool }{{}, {true, false}, {false, true}, {true, true}} {
			t.Run(fmt.Sprintf("%v %+v", lost, sender), func(t *testing.T) {
				c, g := withoutRTCP(t, false, clean)
				if sender.reports {
					g.onReportRequest = func() { g.reportAudio(g.audioTime()) }
					for i := range time.Duration(20) {
						c.after(i*time.Second+900*ms, g.onReportRequest)
					}
				}
				c.run(5 * time.Second)
				c.returnAfterAnUnmute(g, lost, sender.sleeps)
			})
		}
	}
	t.Run("with abs-capture-time", func(t *testing.T) {
		s := newDatingShow(t)
		s.returnAfterAnUnmute(s.guest, 300*ms, true)
	})
}

// A browser's links go dark, so it visits the standby. The primary fetches the packets that it lost only at the browser's return, and the
// standby those that it lost at the start of the visit.
func TestSpeechThatIsLostAroundAMoveLiesInItsPlace(t *testing.T) {
	t.Parallel()
	for _, red := range []bool{false, true} {
		for _, dark := range []struct{ before, after time.Duration }{{300 * ms, 200 * ms}, {300 * ms, 0}, {0, 200 * ms}, {100 * ms, 100 * ms}} {
			t.Run(fmt.Sprintf("RED %v, %+v", red, dark), func(t *testing.T) {
				t.Parallel()
				s := calmShow(t, 1)
				if s.guest.nameClient("a page"); red {
					s.repairByAllMeans()
				}
				for range 4 {
					s.guest.up.loss, s.guest.down.loss = 1, 1
					s.play(dark.before)
					s.move()
					s.play(dark.after)
					s.guest.up.loss = 0
					s.play(500 * ms)
					s.guest.down.loss = 0
					s.play(2 * time.Second)
					s.move()
					s.play(3 * time.Second)
				}
				s.end()
				var wrong []time.Duration
				for id, off := range s.misplaced {
					if id.speaker == s.guest.id && off.Abs() > 300*ms {
						wrong = append(wrong, s.guest.captured[id].Sub(epoch), off)
					}
				}
				if len(wrong) > 0 {
					t.Errorf("%d frames lie out of place, captured at and off by: %v", len(wrong)/2, wrong)
				}
			})
		}
	}
}

// Nothing has come to the standby before, so the packets might be from a visit under the mute that was lost whole.
func TestSpeechThatIsResentAtAFirstVisitAfterAMuteIsInItsTrack(t *testing.T) {
	t.Parallel()
	const dark = 500 * ms
	bug := knownbug.Expect(t, "Speech that is lost as a first visit to a relay begins is only in the quarantine after any mute")
	s := calmShow(t, 1)
	s.revoke(room.Mute)
	s.play(2 * time.Second)
	s.unmute()
	s.play(5 * time.Second)
	moved := s.now
	s.guest.up.loss = 1
	s.move()
	s.play(dark)
	s.guest.up.loss = 0
	s.play(5 * time.Second)
	s.end()
	var withheld time.Duration
	for id, at := range s.guest.captured {
		if !id.video && at > moved && s.inQuarantine[id] != 0 && s.inTrack[id] == 0 {
			withheld += 20 * ms
		}
	}
	bug.Measure("seconds of speech that are only in the quarantine", withheld.Seconds(), 0, dark.Seconds())
}

// This is the twin of the show above. The standby sees the same silence at the primary, and then the same gap before its first packet.
func TestAVisitThatWasLostWholeUnderAMuteStaysOffAirWhenItIsResent(t *testing.T) {
	t.Parallel()
	const dark = 500 * ms
	s := calmShow(t, 1)
	s.revoke(room.Mute)
	muted := s.now
	s.play(500 * ms)
	s.guest.up.loss = 1
	s.move()
	s.play(dark)
	s.move()
	s.guest.up.loss = 0
	s.play(time.Second)
	unmuted := s.unmute()
	s.play(5 * time.Second)
	s.guest.up.loss = 1
	s.play(dark)
	s.relays[primary].ends[s.guest.active.addr] = nil // The guest leaves because that path is dead, so the primary gets no repairs.
	s.move()
	s.guest.up.loss = 0
	s.play(5 * time.Second)
	s.end()
	for id := range s.delivered {
		if at := s.guest.captured[id.frameID]; !id.video && at.Sub(muted) > dark && unmuted.Sub(at) > time.Second {
			return
		}
	}
	t.Error("the standby has not fetched the lost visit, so the show proves nothing")
}

// The standby guessed at a lost tail as the muted guest left it. Its check at the unmute came too soon to rule out an answer to that guess.
func TestTheFirstPacketOfAReturnAfterAnUnmuteIsInItsTrack(t *testing.T) {
	t.Parallel()
	for _, untilUnmute := range []time.Duration{500 * ms, 700 * ms, 900 * ms} {
		s := calmShow(t, 1)
		s.revoke(room.Mute)
		s.move()
		s.play(2 * time.Second)
		s.move()
		s.play(untilUnmute)
		s.unmute()
		s.play(6 * time.Second)
		returned := s.now
		s.move()
		s.play(5 * time.Second)
		s.end()
		if in, out := s.tracked(returned.Add(ms), returned.Add(time.Second)); out > 0 {
			t.Errorf("with an unmute %v after the visit, the track lacks %d of the return's first %d frames", untilUnmute, out, in+out)
		}
	}
}

// No round trip ends within the spurt, and no later speech dates it.
func TestAShortLastTalkSpurtUnderAMuteIsNotStored(t *testing.T) {
	t.Parallel()
	s := calmShow(t, 0)
	s.guest.silent, s.guest.deaf = true, true
	s.play(time.Second)
	s.revoke(room.Mute)
	s.play(1400 * ms)
	spoke := s.now
	s.guest.silent = false
	s.play(360 * ms)
	s.guest.silent = true
	s.play(5 * time.Second)
	s.end()
	for id := range s.inQuarantine {
		if at := s.guest.captured[id]; id.speaker == s.guest.id && at >= spoke {
			t.Fatalf("the quarantine has a frame from %v into the spurt", at.Sub(spoke))
		}
	}
}
