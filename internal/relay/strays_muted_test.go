package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

// The guest leaves the primary on air, and returns to it muted. Ending the show fails it if any muted speech is in a track or was heard.
func TestMutedSpeechFromANewPortAtAReturnIsDropped(t *testing.T) {
	t.Parallel()
	const unchecked = 400 * ms
	bug := knownbug.Expect(t, "Muted speech from a new address can go to the quarantine at a return to a relay")
	s := calmShow(t, 1)
	s.guest.resend = func(*end, rtc.Header) bool { return true }
	e := s.guest.active
	s.move()
	s.play(time.Second)
	s.revoke(room.Mute)
	s.play(1500 * ms)
	s.justChecked()
	e.rebind()
	returned := s.now
	s.move()
	s.play(unchecked)
	e.send(e.check())
	s.play(5 * time.Second)
	s.end()
	bug.Measure("packets from within a mute in the quarantine", float64(s.quarantinedSince(returned)), 0, float64(unchecked/(20*ms)+1))
}
