package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
)

// A speaker whose packets are all held up hears nothing of their primary, and so visits the standby. No sender report dates that visit.
func TestABriefVisitWithinAStallLiesInItsPlace(t *testing.T) {
	t.Parallel()
	const stall, visit = 1500 * ms, 20 * ms
	bug := knownbug.Expect(t, "Speech that is held up as its speaker changes relay can lie out of place in their track")
	s := calmShow(t, 1)
	s.guest.nameClient("a page")
	s.guest.stall(stall)
	s.play(400 * ms)
	s.move()
	s.play(visit)
	s.move()
	s.play(6 * time.Second)
	s.end()
	var furthest, misplaced time.Duration
	for id, off := range s.misplaced {
		if id.speaker == s.guest.id && !id.video && off.Abs() > 300*ms {
			furthest, misplaced = max(furthest, off.Abs()), misplaced+20*ms
		}
	}
	bug.Measure("the speech that is out of place, in s", misplaced.Seconds(), 0, visit.Seconds())
	bug.Measure("how far it is from its place, in s", furthest.Seconds(), 0.3, stall.Seconds())
}
