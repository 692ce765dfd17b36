package relay

import (
	"fmt"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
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
	s.write(func() { s.toggle(room.Mute, room.Unmute, s.guest) })
	s.play(8 * time.Second)
	s.end()
}

func TestAnEncoderThatRunsFastIsMutedAndUnmutedLikeAnyOther(t *testing.T) {
	t.Parallel()
	s := calmShow(t, 3)
	s.runFast()
	s.play(5 * time.Second)
	s.revoke(room.Mute)
	muted := s.now
	s.play(33 * time.Second)
	s.write(func() { s.toggle(room.Mute, room.Unmute, s.guest) })
	unmuted := s.now
	s.play(3 * time.Second)
	if heard := s.listener.share(s.guest, false, unmuted.Add(500*ms), s.now.Add(-time.Second), 400*ms); heard < 1 {
		t.Errorf("a listener has heard %.2f of what followed the unmute", heard)
	}
	s.end()
	for id := range s.inQuarantine {
		if at := s.guest.captured[id]; at.Sub(muted) > time.Second && unmuted.Sub(at) > time.Second {
			t.Fatalf("the quarantine has a frame from %v into the mute", at.Sub(muted))
		}
	}
}
