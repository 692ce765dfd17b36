package align

import (
	"math/rand/v2"
	"testing"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/knownbug"
)

// A browser holds its video for 900 ms, and lets its audio pass.
func TestVideoThatABrowserHoldsBackIsInTheFeed(t *testing.T) {
	bug := knownbug.Expect(t, "Video that a busy browser holds back is missing from the feed")
	g := &guest{link: func(s *sending, _ *rand.Rand) {
		if s.Video && between(2*second, 7*second)(s.truth.At) {
			s.arrives += 900 * ms
		}
	}}
	newRig(t, feed.Standard, g).runTo(10 * second)
	audio, video := g.missed()
	if audio > 0 {
		t.Errorf("%d packets of audio are left out", audio)
	}
	if lost := feed.Standard.FrameTime(uint64(video)); lost > 2*second {
		bug.Errorf("%v of video is left out", lost)
	}
}
