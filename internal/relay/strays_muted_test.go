package relay

import (
	"fmt"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

// returnMuted has the guest leave the primary on air, and return to it muted, from a new port that has sent no check.
func (s *savedShow) returnMuted() {
	s.guest.resend = func(*end, rtc.Header) bool { return true }
	e := s.guest.active
	s.move()
	s.play(time.Second)
	s.revoke(room.Mute)
	s.play(1500 * ms)
	s.justChecked()
	e.rebind()
	s.move()
}

// Ending a show fails it if any muted speech is in a track or was heard.
func TestMutedSpeechFromANewPortAtAReturnIsDropped(t *testing.T) {
	t.Parallel()
	for _, unchecked := range []time.Duration{400 * ms, 1500 * ms} {
		t.Run(fmt.Sprint(unchecked), func(t *testing.T) {
			t.Parallel()
			s := calmShow(t, 1)
			s.returnMuted()
			returned, e := s.now, s.guest.active
			s.play(unchecked)
			e.send(e.check())
			s.play(5 * time.Second)
			s.end()
			if n := s.quarantinedSince(returned); n > 0 {
				t.Errorf("%d packets from within a mute are in the quarantine", n)
			}
		})
	}
}

func TestSpeechFromANewPortIsJudgedByItsArrivalIfTheSeatChangesBeforeItsCheck(t *testing.T) {
	t.Parallel()
	for kind := range uint64(3) {
		t.Run("an unmute/"+senderKinds[kind].name, func(t *testing.T) {
			t.Parallel()
			s := calmShow(t, kind)
			s.returnMuted()
			e := s.guest.active
			s.play(400 * ms)
			s.unmute()
			s.play(400 * ms)
			e.send(e.check())
			s.play(5 * time.Second)
			s.end() // It fails the show if any muted speech is in a track or was heard.
		})
		t.Run("a mute/"+senderKinds[kind].name, func(t *testing.T) {
			t.Parallel()
			s := calmShow(t, kind)
			s.guest.resend = func(*end, rtc.Header) bool { return true }
			s.justChecked()
			rebound, e := s.now, s.guest.active
			e.rebind()
			s.play(300 * ms)
			s.move()
			s.play(time.Second) // Late speech from just before a mute may be quarantined.
			s.revoke(room.Mute)
			s.play(400 * ms)
			e.send(e.check())
			s.play(5 * time.Second)
			s.end()
			if in, out := s.tracked(rebound, rebound.Add(300*ms)); out > 0 {
				t.Errorf("the track lacks %d of the %d frames from before the mute", out, in+out)
			}
		})
	}
}

func TestMutedSpeechFromANewPortIsDroppedIfACheckFromTheOldOneOvertakesIt(t *testing.T) {
	t.Parallel()
	const unchecked = 400 * ms
	bug := knownbug.Expect(t, "Muted speech from a new address can go to the quarantine if the old address still works")
	s := calmShow(t, 1)
	e := s.guest.active
	old := e.addr
	s.returnMuted()
	returned, fresh := s.now, e.addr
	s.play(unchecked)
	e.addr = old
	e.send(e.check())
	e.addr = fresh
	s.play(ms)
	e.send(e.check())
	s.play(5 * time.Second)
	s.end()
	bug.Measure("packets from within a mute in the quarantine", float64(s.quarantinedSince(returned)), 0, float64(unchecked/(20*ms)+1))
}
