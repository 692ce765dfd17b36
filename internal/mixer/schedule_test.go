package mixer

import (
	"testing"
	"time"
)

func TestAPartThatWasUnderWayAtARefusalDoesNotEndTheCatchingUp(t *testing.T) {
	var u Urgency
	u.Resume()
	for i, lag := range []time.Duration{0, 8 * time.Second, 2 * courtesy} {
		if u.Cut(lag); !u.CatchingUp() {
			t.Fatalf("after %d parts, the room counts as on time", i+1)
		}
	}
	if u.Cut(0); u.CatchingUp() {
		t.Error("a room that is on time again still counts as catching up")
	}
}
