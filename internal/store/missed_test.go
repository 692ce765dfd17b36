package store

import (
	"testing"

	"kiteline.dev/kiteline/internal/knownbug"
	"kiteline.dev/kiteline/internal/room"
)

func TestSpeechAfterAReturnThatItsRelayMissedIsSaved(t *testing.T) {
	for off, on := range map[room.Op]room.Op{room.Mute: room.Unmute, room.Backstage: room.OnStage} {
		t.Run(string(on), func(t *testing.T) {
			bug := knownbug.Expect(t, "A relay that misses a return to the air saves nothing from after it")
			s := newShow(t)
			joined := s.change(room.Join, guest, 1)
			s.change(off, room.Host, 10)
			s.change(on, room.Host, 20)
			s.must(s.handIn(sent('a', joined, 5), sent('x', joined, 15), sent('b', joined, 30)))
			if s.saved() == "a" {
				bug.Errorf("what was said 10 s after the %s is in no track", on)
				return
			}
			s.wantSaved("ab")
		})
	}
}
