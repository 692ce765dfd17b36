package align

import (
	"math/rand/v2"
	"testing"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
)

// A browser holds its video for 900 ms, and lets its audio pass.
func TestVideoThatABrowserHoldsBackIsInTheFeedOrItsTrack(t *testing.T) {
	g := &guest{link: func(s *sending, _ *rand.Rand) {
		if s.Video && between(2*second, 7*second)(s.truth.At) {
			s.arrives += 900 * ms
		}
	}}
	newRig(t, feed.Standard, g).keepTracks().runTo(10 * second)
	if audio, _ := g.missed(); audio > 0 {
		t.Errorf("%d packets of audio are left out", audio)
	}
	if lost, worst := g.lost(media.Video); lost > 0 || worst > 50*ms || g.last[media.Video].At < 9*second {
		t.Errorf("%d frames up to %v are lost, and the rest are up to %v from their capture", lost, g.last[media.Video].At, worst)
	}
}
