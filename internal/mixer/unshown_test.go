package mixer

import (
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media"
)

// A tileless encoder says that it has shown nobody, as a real one does of speakers who have no tile.
type tileless struct{ media.Encoder }

func (e tileless) Encode(dst []byte, c *media.Composition) []byte {
	for _, tile := range slices.Concat(c.Frames...) {
		tile.Usage.Unshown = true
	}
	return e.Encoder.Encode(dst, c)
}

func TestVideoThatIsNotShownIsSavedAcrossATakeover(t *testing.T) {
	for at := 2 * time.Second; at < 3*time.Second; at += 100 * time.Millisecond {
		s := newTaping(t, false)
		s.room.turn.encoder = tileless{s.room.turn.encoder}
		s.run(at)
		s.camera.RequestKeyframe() // So that the frames before it are no context for later ones.
		s.run(600 * time.Millisecond)
		s.takeOver()
		s.room.turn.encoder = tileless{s.room.turn.encoder}
		sent := s.packets
		s.run(4 * time.Second)
		for seq := range sent {
			if s.saved[packetName{true, seq}] == 0 {
				t.Fatalf("with a keyframe at %v, the track lacks packet %d of %d", at, seq, sent)
			}
		}
	}
}
