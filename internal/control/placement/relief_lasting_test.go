package placement_test

import (
	"testing"
	"time"

	. "kiteline.dev/kiteline/internal/control/controltest"
)

func TestARelayWhoseHarmHasShortPausesIsRelieved(t *testing.T) {
	w := lateRelay(t, 2)
	for range 20 {
		w.Node("relay-0").Report.LatePercent = new(25)
		w.Pass(2600 * ms)
		w.Node("relay-0").Report.LatePercent = new(4)
		w.Pass(400 * ms)
	}
	if left := w.Tally(ByRelay)["relay-0"]; left == 100 {
		t.Error("a fifth of its packets have been late for a minute, and it has lost no room")
	}
}

func TestReliefGoesOnWhenTheRoomClockIsSetBack(t *testing.T) {
	w := lateRelay(t, 2)
	limits := map[string]int{"relay-0": 60, "relay-1": 400}
	lateBeyond(w, limits, 5*time.Second)
	w.Now = w.Now.Add(-90 * time.Second)
	lateBeyond(w, limits, 45*time.Second)
	if left := w.Tally(ByRelay)["relay-0"]; left > 60 {
		t.Errorf("the late relay still has %d rooms", left)
	}
}
