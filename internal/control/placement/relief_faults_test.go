package placement_test

import (
	"testing"
	"time"

	. "kiteline.dev/kiteline/internal/control/controltest"
)

func lateRelay(t *testing.T, relays int) *World {
	w := NewWorld(t, Config{Off: true}, relays, 1)
	w.Open(100*relays, Pairs)
	w.Pass(10 * time.Second)
	return w
}

func TestReliefGoesOnWhenTheRelayThatTookTheLastRoomsDies(t *testing.T) {
	w := lateRelay(t, 4)
	limits := map[string]int{"relay-0": 60, "relay-1": 400, "relay-2": 400, "relay-3": 400}
	lateBeyond(w, limits, 5*time.Second)
	w.Node("relay-1").Dead = true
	lateBeyond(w, limits, 45*time.Second)
	if left := w.Tally(ByRelay)["relay-0"]; left > 60 {
		t.Errorf("the late relay still has %d rooms", left)
	}
}

func TestASlightlyLateRelayCanStillBeDrainedAndTakesOverFromADeadOne(t *testing.T) {
	w := lateRelay(t, 2)
	limits := map[string]int{"relay-0": 0, "relay-1": 400}
	lateBeyond(w, limits, 5*time.Second)
	w.Node("relay-1").Dead = true
	lateBeyond(w, limits, 1500*ms)
	w.Want(ByRelay, Counts{"relay-0": 200})

	w = lateRelay(t, 2)
	lateBeyond(w, limits, 5*time.Second)
	w.Drain("relay-0")
	lateBeyond(w, limits, 20*time.Second)
	w.Want(ByRelay, Counts{"relay-1": 200})
}

func TestARelayThatWasOverloadedTakesTheRoomsOfADrain(t *testing.T) {
	w := lateRelay(t, 2)
	lateBeyond(w, map[string]int{"relay-0": 0, "relay-1": 400}, 5*time.Second)
	healed := map[string]int{"relay-0": 400, "relay-1": 400}
	lateBeyond(w, healed, 5*time.Second)
	w.Drain("relay-1")
	lateBeyond(w, healed, 20*time.Second)
	w.Want(ByRelay, Counts{"relay-0": 200})
}
