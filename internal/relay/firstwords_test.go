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

// This file is about audio that is a repair, and has no packet just before it.

// silentShow is a show whose guest sends RED and has not spoken to the standby. Its timestamps stand still only if it is a browser.
func silentShow(t *testing.T, kind uint64) *savedShow {
	s := calmShow(t, kind)
	s.guest.up.jitter = 0
	s.repairByAllMeans()
	return s
}

// speakAndLoseOne has the guest begin to speak, and returns when. Their first packet comes only in the RED of the second.
func (s *savedShow) speakAndLoseOne() clock.Time {
	spoke, e := s.now, s.guest.active
	first, tapped := rtc.Header{SSRC: rtc.AudioSSRC, Seq: e.seq[rtc.Audio]}, e.withheld
	e.withheld = func(key rtc.Header) bool { return key == first || tapped(key) }
	s.guest.silent = false
	s.play(2 * time.Second)
	s.guest.silent = true
	s.play(5 * time.Second)
	s.end()
	return spoke.Add(ms)
}

// quarantinedSince counts the audio packets from after a time that are in the quarantine, and not in the track.
func (s *savedShow) quarantinedSince(since clock.Time) (packets int) {
	for id, at := range s.guest.captured {
		if !id.video && at >= since && s.inQuarantine[id] != 0 && s.inTrack[id] == 0 {
			packets++
		}
	}
	return packets
}

// The guest has been at the standby for some seconds, and has sent it video and sender reports.
func TestASenderReportDatesAFirstPacketThatIsRepaired(t *testing.T) {
	t.Parallel()
	for _, kind := range []uint64{1, 2} {
		for _, unmuted := range []bool{false, true} {
			t.Run(fmt.Sprint(senderKinds[kind].name, unmuted), func(t *testing.T) {
				t.Parallel()
				s := silentShow(t, kind)
				s.guest.silent = true
				s.move()
				s.play(time.Second)
				s.revoke(room.Mute)
				if s.play(time.Second); unmuted {
					s.unmute()
				}
				s.play(3 * time.Second)
				spoke := s.speakAndLoseOne()
				if n := s.quarantinedSince(spoke); n > 0 {
					t.Errorf("%d packets are in the quarantine", n)
				}
				if in, out := s.tracked(spoke, spoke.Add(time.Second)); unmuted && out > 0 {
					t.Errorf("the track lacks %d of the first %d frames", out, in+out)
				}
			})
		}
	}
}

// The guest's last change of seat is from before their connection, as at a relay that has taken their room over.
func TestTheStartOfItsConnectionDatesAFirstPacketThatIsRepaired(t *testing.T) {
	t.Parallel()
	s := &newsShow{savedShow: silentShow(t, 0)}
	s.guest.wrap, s.guest.resend = nil, nil
	s.revoke(room.Mute)
	s.play(time.Second)
	s.unmute()
	s.play(time.Second)
	s.offer(standby)
	s.repairByAllMeans()
	s.play(time.Second)
	s.move()
	spoke := s.speakAndLoseOne()
	if in, out := s.tracked(spoke, spoke.Add(time.Second)); out > 0 {
		t.Errorf("the track lacks %d of the first %d frames", out, in+out)
	}
}

// The visit under the mute is lost whole, and the timestamps stand still from its end to the next visit, whose RED brings its last packets.
func TestNoSenderReportDatesAVisitThatWasLostUnderAMuteAsOnAir(t *testing.T) {
	t.Parallel()
	for _, reportsFirst := range []bool{false, true} {
		s := silentShow(t, 1)
		s.revoke(room.Mute)
		s.play(time.Second)
		s.guest.silent = true
		s.move()
		s.play(1500 * ms)
		s.guest.silent, s.guest.up.loss = false, 1
		s.play(100 * ms)
		s.move()
		s.guest.up.loss = 0
		s.play(time.Second)
		s.unmute()
		s.play(5 * time.Second)
		if s.move(); reportsFirst {
			s.report()
		}
		s.play(5 * time.Second)
		s.end()
	}
}

// A browser sends a relay no sender report before its first packet.
func TestAMutedSpeakersFirstPacketAtTheStandbyIsDroppedIfItIsRepaired(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "A browser's first packet to its standby can go to the quarantine after any mute")
	s := silentShow(t, 1)
	s.revoke(room.Mute)
	s.play(3100 * ms)
	s.move()
	bug.Measure("packets from 3 s into a mute in the quarantine", float64(s.quarantinedSince(s.speakAndLoseOne())), 0, 1)
}

// The standby has guessed at a lost tail, and the next stall begins before a round trip has ruled that out.
func TestTheFirstPacketsOfAReturnWithinAStallAreInTheirTrack(t *testing.T) {
	t.Parallel()
	for _, kind := range []uint64{0, 2} {
		for away := 600 * ms; away <= 1400*ms; away += 400 * ms {
			t.Run(fmt.Sprint(senderKinds[kind].name, away), func(t *testing.T) {
				t.Parallel()
				s := calmShow(t, kind)
				s.revoke(room.Mute)
				s.move()
				s.play(2 * time.Second)
				s.move()
				s.play(100 * ms)
				s.unmute()
				s.play(away)
				s.guest.stall(2 * time.Second)
				s.play(300 * ms)
				returned := s.now
				s.move()
				s.play(6 * time.Second)
				s.end()
				if in, out := s.tracked(returned.Add(ms), returned.Add(time.Second)); out > 0 {
					t.Errorf("the track lacks %d of the return's first %d frames", out, in+out)
				}
			})
		}
	}
}
