package relay

import (
	"fmt"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/room"
)

// muteInABacklog has a guest's link stall for 3 s, and then carry a packet in each gap. The guest is muted as the stall ends, and unmuted
// a second later. It returns how much of the speech from the stall is only in the quarantine.
func muteInABacklog(t *testing.T, kind uint64, gap time.Duration) time.Duration {
	s := calmShow(t, kind)
	stalled := s.now
	s.guest.stall(3 * time.Second)
	s.guest.up.gap = gap
	s.play(3 * time.Second)
	s.revoke(room.Mute)
	muted := s.now
	s.play(time.Second)
	s.unmute()
	s.play(room.LongestStall + 8*time.Second)
	s.end()
	return time.Duration(s.quarantinedSince(stalled)-s.quarantinedSince(muted)) * 20 * ms
}

func TestSpeechBeforeAMuteIsInItsTrackIfItsLinkDrainsSlowly(t *testing.T) {
	t.Parallel()
	for kind := range uint64(3) {
		for _, gap := range []time.Duration{6 * ms, 8 * ms} {
			t.Run(fmt.Sprint(senderKinds[kind].name, gap), func(t *testing.T) {
				t.Parallel()
				if withheld := muteInABacklog(t, kind, gap); withheld > 500*ms {
					t.Errorf("%v are only in the quarantine", withheld)
				}
			})
		}
	}
}

func TestSpeechBeforeAMuteIsInItsTrackIfItsLinkStaysBehind(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "Speech before a mute is only in the quarantine for as long as its link stays behind")
	bug.Measure("seconds of speech that are only in the quarantine", muteInABacklog(t, 2, 11*ms).Seconds(), 0.5, 3)
}

// The relay goes on forwarding the guest as a backstage one, so the moderator hears all that they say.
func TestTheFirstWordsOnStageAreInTheirTrackIfTheRelayIsCutOff(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "The first words after a return to the air that a cut-off relay misses are only in the quarantine")
	s := &newsShow{savedShow: newShow(t, 0, func(c *cell) { c.clockError = clockMargin }).saved()}
	s.guest.up.loss = 0
	s.savedShow.write(func() { s.toggle(room.Promote, room.Demote, s.listener) })
	s.savedShow.write(func() { s.toggle(room.Backstage, room.OnStage, s.guest) })
	s.play(5 * time.Second)
	s.loseTouch()
	for relay, r := range s.relays {
		s.deafen("cut off", relay, 2*time.Second, func() { r.core.outOfTouch = false })
	}
	s.play(500 * ms)
	s.savedShow.write(func() { s.toggle(room.Backstage, room.OnStage, s.guest) })
	onStage := s.now
	s.play(10 * time.Second)
	s.end()
	if heard := s.listener.share(s.guest, false, onStage, onStage.Add(time.Second), time.Second); heard < 1 {
		t.Errorf("the moderator has heard only %.2f of them", heard)
	}
	bug.Measure("seconds of speech that are only in the quarantine", float64(s.quarantinedSince(onStage))/50, 0, 0.5)
}
