package relay

import (
	"fmt"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// calmShow returns a show whose link loses nothing, and which has run for some seconds.
func calmShow(t *testing.T, seed uint64) *savedShow {
	s := newShow(t, seed, offerRTX).saved()
	s.guest.up.loss, s.guest.down.loss = 0, 0
	s.play(5 * time.Second)
	return s
}

// revoke mutes or kicks the guest.
func (s *savedShow) revoke(op room.Op) {
	s.write(func() { s.change(op, s.guest.id); s.made[room.Mute] = true; s.noteAudience() })
}

// end fails the show for each frame that it has lost or let out.
func (s *savedShow) end() {
	s.expectNothingLost()
	s.cut(false)
	s.cut(true)
	s.judge()
	s.show.judge()
}

func TestNoSendersClockDatesLaterSpeechBeforeAMuteOrAKick(t *testing.T) {
	t.Parallel()
	tricks := map[string]func(*savedShow){
		"a jump after a hiccup": func(s *savedShow) {
			s.guest.up.stalledTo = s.now.Add(400 * ms)
			s.play(600 * ms)
			s.guest.ahead = [rtc.Kinds]time.Duration{4 * time.Second, 4 * time.Second}
		},
		"a jump within a stall": func(s *savedShow) {
			s.guest.stall(3 * time.Second)
			s.play(time.Second)
			s.guest.ahead = [rtc.Kinds]time.Duration{2 * time.Second, 2 * time.Second}
		},
		"reports that are ahead": func(s *savedShow) {
			for i := range time.Duration(200) {
				s.after(i*20*ms, func() { s.guest.reportBothKindsAhead(5 * time.Second) })
			}
		},
	}
	for name, trick := range tricks {
		for _, op := range []room.Op{room.Mute, room.Kick} {
			t.Run(fmt.Sprint(name, ", ", op), func(t *testing.T) {
				t.Parallel()
				s := calmShow(t, 0)
				s.revoke(op)
				s.play(300 * ms)
				trick(s)
				s.play(8 * time.Second)
				s.end()
			})
		}
	}
}

// The stall begins under the mute, and ends after the unmute.
func TestAJumpWithinAStallDatesNoMutedSpeechAfterTheUnmute(t *testing.T) {
	t.Parallel()
	s := calmShow(t, 0)
	s.revoke(room.Mute)
	s.play(2 * time.Second)
	s.guest.stall(5 * time.Second)
	s.play(time.Second)
	s.guest.ahead = [rtc.Kinds]time.Duration{2 * time.Second, 2 * time.Second}
	s.play(2 * time.Second)
	s.unmute()
	s.play(8 * time.Second)
	s.end()
}

// likeFFmpeg returns a show whose guest is an encoder that answers no checks. Its first half second comes in a burst.
func likeFFmpeg(t *testing.T) *savedShow {
	c, g := withoutRTCP(t, true, clean)
	g.deaf, g.up.stalledTo = true, c.now.Add(700*ms)
	c.offer = func() *rtc.Offer { return testOffer }
	s := &show{cell: c, kind: senderKinds[3], guest: g, listener: c.join(clean), mixer: c.bothSources(), made: map[room.Op]bool{}}
	s.sent, s.delivered = map[string]packetID{}, map[packetID]bool{}
	s.tap(g.ends[primary])
	s.noteAudience()
	return s.saved()
}

func (s *savedShow) unmute() clock.Time {
	s.write(func() { s.toggle(room.Mute, room.Unmute, s.guest) })
	return s.now
}

// expectHeard fails the test unless the listener has promptly got all that the guest has said since a time, but for the last second.
func (s *show) expectHeard(since clock.Time) {
	s.Helper()
	if heard := s.listener.share(s.guest, false, since, s.now.Add(-time.Second), 400*ms); heard < 1 {
		s.Errorf("a listener has heard %.2f of what followed the unmute", heard)
	}
}

func TestAnEncoderThatRunsFastIsMutedAndUnmutedLikeAnyOther(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]*savedShow{"one that answers checks": calmShow(t, 3), "FFmpeg": likeFFmpeg(t)} {
		t.Log(name)
		s.runFast()
		s.play(8 * time.Second)
		s.revoke(room.Mute)
		muted := s.now
		s.play(33 * time.Second)
		unmuted := s.unmute()
		s.play(3 * time.Second)
		s.expectHeard(unmuted.Add(500 * ms))
		s.end()
		for id := range s.inQuarantine {
			if at := s.guest.captured[id]; id.speaker == s.guest.id && at.Sub(muted) > time.Second && unmuted.Sub(at) > time.Second {
				t.Fatalf("the quarantine has a frame from %v into the mute", at.Sub(muted))
			}
		}
	}
}

// No round trip tells the outage from a stall, but the pace of what follows does.
func TestAnEncoderThatAnswersNoChecksIsHeardAfterAnOutageAndAnUnmute(t *testing.T) {
	t.Parallel()
	s := likeFFmpeg(t)
	s.play(8 * time.Second)
	s.revoke(room.Mute)
	s.guest.up.loss = 1
	s.play(16 * time.Second)
	s.guest.up.loss = 0
	s.play(time.Second)
	unmuted := s.unmute()
	s.play(4 * time.Second)
	s.expectHeard(unmuted.Add(500 * ms))
	s.end()
}

// mutedSpeechSaved ends a show, and returns how many seconds of speech from after a mute are in the guest's track.
func (s *savedShow) mutedSpeechSaved(muted clock.Time) float64 {
	s.play(8 * time.Second)
	s.expectNothingLost()
	return (time.Duration(s.speechInTrack(muted.Add(ms), s.now)) * 20 * ms).Seconds()
}

func TestTimestampsThatFallBehindAndCatchUpDateNoMutedSpeechBeforeTheMute(t *testing.T) {
	t.Parallel()
	const stood = 2 * time.Second
	bug := knownbug.Expect(t, "Timestamps that go wrong just as a backlog would drain can date muted speech on air")
	s := calmShow(t, 3)
	s.guest.silent = true
	s.play(stood)
	s.guest.silent, s.guest.ahead[rtc.Audio] = false, -stood
	s.play(5 * time.Second)
	s.revoke(room.Mute)
	muted := s.now
	for range stood / (20 * ms) {
		s.play(20 * ms)
		s.guest.ahead[rtc.Audio] += 20 * ms
	}
	bug.Measure("seconds of muted speech in the track", s.mutedSpeechSaved(muted), 0, stood.Seconds())
}

func TestAJumpInAVisitThatBeginsInAStallDatesNoMutedSpeechBeforeTheMute(t *testing.T) {
	t.Parallel()
	const jump = time.Second
	bug := knownbug.Expect(t, "Timestamps that go wrong just as a backlog would drain can date muted speech on air")
	s := calmShow(t, 0)
	s.guest.stall(5 * time.Second)
	s.play(500 * ms)
	s.move()
	s.play(time.Second)
	s.revoke(room.Mute)
	muted := s.now
	s.play(2 * time.Second)
	s.guest.ahead[rtc.Audio] = jump
	bug.Measure("seconds of muted speech in the track", s.mutedSpeechSaved(muted), 0, jump.Seconds())
}

func TestAPauseInAVisitThatBeginsInAStallDatesNoMutedSpeechAfterTheUnmute(t *testing.T) {
	t.Parallel()
	const pause = time.Second
	bug := knownbug.Expect(t, "Timestamps that go wrong just as a backlog would drain can date muted speech on air")
	s := calmShow(t, 0)
	s.revoke(room.Mute)
	muted := s.now
	s.guest.stall(5 * time.Second)
	s.play(500 * ms)
	s.move()
	s.play(2 * time.Second)
	unmuted := s.unmute()
	s.guest.silent = true
	s.play(pause)
	s.guest.silent, s.guest.ahead[rtc.Audio] = false, -pause
	s.play(8 * time.Second)
	leaked := time.Duration(s.speechInTrack(muted.Add(ms), unmuted)) * 20 * ms
	bug.Measure("seconds of muted speech in the track", leaked.Seconds(), 0, pause.Seconds())
}

// The pause makes the forward date too early, and the reports claim too little for the last probe to refute them.
func TestReportsThatAreALittleAheadAfterAPauseDateNoMutedSpeechBeforeTheMute(t *testing.T) {
	t.Parallel()
	for _, phase := range []time.Duration{0, 300 * ms, 600 * ms} {
		s := calmShow(t, 0)
		s.guest.silent = true
		s.guest.stall(2 * time.Second) // That hides the pause from the relay.
		s.play(2 * time.Second)
		s.guest.silent, s.guest.ahead[rtc.Audio] = false, -2*time.Second
		s.play(5*time.Second + phase)
		s.revoke(room.Mute)
		for i := range time.Duration(100) {
			s.after(i*20*ms, func() { s.guest.reportBothKindsAhead(500 * ms) })
		}
		s.play(8 * time.Second)
		s.end()
	}
}

// The sender's FEC overtakes its queue. The frames that it rebuilds would leave a silence behind them, which a short mute would explain.
func TestFECThatOvertakesAQueueInItsSenderDoesNotHideThatQueue(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{0, 5, 10, 15} {
		s := calmShow(t, seed)
		s.repairByAllMeans()
		s.delay, s.drainAt = 600*ms, room.Never
		for _, mute := range []time.Duration{600 * ms, 700 * ms, 500 * ms, 3 * time.Second} {
			s.play(2 * time.Second)
			s.revoke(room.Mute)
			s.play(mute)
			s.unmute()
		}
		s.play(2 * time.Second)
		s.drainAt, s.drain = 0, 3*ms
		s.play(8 * time.Second)
		s.end()
	}
}

// The queue begins with a silence of over 3 s, so the relay takes it for a pause. It has only begun to drain when the verdicts are due.
func TestSpeechBehindAnUnseenQueueThatDrainsSlowlyIsSaved(t *testing.T) {
	t.Parallel()
	s := calmShow(t, 3)
	s.delay, s.drainAt = 4*time.Second, room.Never
	s.play(12 * time.Second)
	s.revoke(room.Mute)
	s.drainAt, s.drain = s.now, ms/10
	s.play(12 * time.Second)
	s.drain = 3 * ms
	s.play(8 * time.Second)
	s.end()
}
