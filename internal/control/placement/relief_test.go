package placement_test

import (
	"testing"
	"time"

	. "kiteline.dev/kiteline/internal/control/controltest"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

// lateBeyond lets time pass, in which a tenth of a relay's packets leave late while it has more rooms than its limit.
// It returns how often the room that moved most got another primary.
func lateBeyond(w *World, limits map[string]int, d time.Duration) (mostMoves int) {
	primaries, moves := map[room.ID]string{}, map[room.ID]int{}
	for end := w.Now.Add(d); w.Now < end; w.Pass(200 * ms) {
		carried := w.Tally(ByRelay)
		for name, limit := range limits {
			if w.Node(name).Report.LatePercent = new(0); carried[name] > limit {
				w.Node(name).Report.LatePercent = new(10)
			}
		}
		for _, r := range w.Mirror.Rooms() {
			if last := primaries[r.ID]; last != "" && last != r.Placement.Relay.Node {
				moves[r.ID]++
			}
			primaries[r.ID], mostMoves = r.Placement.Relay.Node, max(mostMoves, moves[r.ID])
		}
	}
	return mostMoves
}

func TestASlightlyLateRelayGetsNoNewRoomsAndThenLosesATenthAtATime(t *testing.T) {
	w := NewWorld(t, Config{Off: true}, 2, 1)
	w.Open(200, Pairs)
	w.Pass(10 * time.Second)
	limits := map[string]int{"relay-0": 85, "relay-1": 200}
	lateBeyond(w, limits, time.Second)
	w.Open(4, Pairs)
	for _, step := range []struct {
		wait time.Duration
		left int
	}{{1800 * ms, 100}, {2400 * ms, 90}, {1400 * ms, 90}, {2400 * ms, 81}, {30 * time.Second, 81}} {
		lateBeyond(w, limits, step.wait)
		w.Want(ByRelay, Counts{"relay-0": step.left, "relay-1": 204 - step.left})
	}
}

func TestAMixerThatMissesItsDeadlinesLosesATenthAtATime(t *testing.T) {
	w := NewWorld(t, Config{Off: true}, 1, 2)
	w.Open(100, Pairs)
	w.Pass(5 * time.Second)
	w.Node("mixer-0").Report.Lateness = 700 * ms
	w.Pass(2800 * ms)
	w.Want(ByMixer, Counts{"mixer-0": 50, "mixer-1": 50})
	w.Pass(2 * time.Second)
	w.Want(ByMixer, Counts{"mixer-0": 45, "mixer-1": 55})
	w.Node("mixer-0").Report.Lateness = time.Second
	w.Pass(time.Second)
	w.Want(ByMixer, Counts{"mixer-1": 100})
}

func TestNoMoreRoomsLeaveIfTheFirstDidNoBetter(t *testing.T) {
	w := NewWorld(t, Config{Off: true}, 5, 1)
	w.Open(250, Pairs)
	w.Pass(10 * time.Second)
	before := w.Tally(ByRelay)
	lateBeyond(w, map[string]int{"relay-0": 0, "relay-1": before["relay-1"], "relay-2": 250, "relay-3": 250, "relay-4": 250}, 30*time.Second)
	if left := w.Tally(ByRelay)["relay-0"]; left != 45 {
		t.Errorf("relay-0 had %d rooms, and has %d", before["relay-0"], left)
	}
}

func TestRoomsDoNotGoBackAndForthBetweenTwoLateRelays(t *testing.T) {
	for _, limits := range []map[string]int{{"relay-0": 18, "relay-1": 21}, {"relay-0": 12, "relay-1": 26}, {"relay-0": 12, "relay-1": 40}} {
		w := NewWorld(t, Config{Off: true}, 2, 1)
		w.Open(40, Pairs)
		w.Pass(10 * time.Second)
		if moves := lateBeyond(w, limits, time.Minute); moves > 1 {
			t.Errorf("with the limits %v, a room moved %d times in the first minute", limits, moves)
		}
		if moves := lateBeyond(w, limits, 4*time.Minute); moves > 4 {
			t.Errorf("with the limits %v, a room moved %d times in the next four minutes", limits, moves)
		}
	}
}

func TestAMixerWhoseLinkFilledIsNotFilledAgainSoon(t *testing.T) {
	for _, symptom := range []heartbeat.Report{{Delayed: []string{"relay-0"}}, {Unreachable: []string{"store-0", "store-1"}}} {
		w := NewWorld(t, Config{}, 1, 2)
		w.Open(24, Pairs)
		w.Pass(5 * time.Second)
		w.Node("mixer-0").Report = symptom
		w.Pass(time.Second)
		w.Node("mixer-0").Report = heartbeat.Report{}
		w.Pass(15 * time.Second)
		w.Want(ByMixer, Counts{"mixer-0": 7, "mixer-1": 17})
		w.Pass(time.Minute)
		w.Want(ByMixer, Counts{"mixer-0": 11, "mixer-1": 13})
	}
}

func TestATimeToConnectFromAWrongClockLeavesNoRoomWithoutAStandby(t *testing.T) {
	w := NewWorld(t, Config{}, 3, 1)
	r, _ := w.Mirror.Room(w.Open(1, Pairs)[0])
	p := r.Placement
	p.Version, p.Standby, p.Turn, p.ConnectBy = p.Version+1, room.Assignment{}, 10*ms, w.Now.Add(time.Minute)
	w.Do(ledger.Place(r.ID, r.PlacementRev, p))
	w.Pass(3 * time.Second)
	if r, _ = w.Mirror.Room(r.ID); r.Placement.Standby.Vacant() {
		t.Error("the room has no standby")
	}
}
