package placement_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	. "kiteline.dev/kiteline/internal/control/controltest"
	"kiteline.dev/kiteline/internal/control/placement"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

const ms = time.Millisecond

// slowNetwork is the link of scenarios/extra/degraded.yaml.
func slowNetwork(n *Node) { n.Delay, n.Lossy = 40*ms, true }

func heal(n *Node) {
	n.Lossy = false
	n.Delay, n.Report.Lateness, n.Report.SaveLatency, n.Report.LedgerLost = 0, 0, 5*ms, 0
}

func TestADegradedNodeLosesItsRoomsUntilItHeals(t *testing.T) {
	late := func(by time.Duration) func(*Node) { return func(n *Node) { n.Report.Lateness = by } }
	slowSaves := func(n *Node) { n.Report.SaveLatency = time.Second }
	noLedger := func(n *Node) { n.Report.LedgerLost = time.Second }
	for _, c := range []struct {
		name  string
		nodes string
		fault func(*Node)
		moves bool
	}{
		{"a mixer with a slow network", "mixer-0", slowNetwork, true},
		{"a relay with a slow network", "relay-0", slowNetwork, true},
		{"a starved mixer", "mixer-0", late(time.Second), true},
		{"a starved relay", "relay-0", late(200 * ms), true},
		{"a mixer that saves slowly", "mixer-0", slowSaves, true},
		{"a mixer that is cut off from the ledger", "mixer-0", noLedger, true},
		{"a relay that is cut off from the ledger", "relay-0", noLedger, true},
		{"not mixers with equally slow networks", "mixer-0 mixer-1", slowNetwork, false},
		{"not relays that are all starved", "relay-0 relay-1", late(200 * ms), false},
		{"not mixers whose stores are slow", "mixer-0 mixer-1", slowSaves, false},
		{"not mixers in an outage of the ledger", "mixer-0 mixer-1", noLedger, false},
		{"not relays in an outage of the ledger", "relay-0 relay-1", noLedger, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := NewWorld(t, Config{}, 2, 2)
			carried := func() int { return min(w.Tally(ByMixer)["mixer-0"], w.Tally(ByRelay)["relay-0"]) }
			apply := func(change func(*Node), names string) {
				for name := range strings.FieldsSeq(names) {
					change(w.Node(name))
				}
			}
			apply(heal, "mixer-0 mixer-1")
			w.Open(10, Pairs)
			w.Pass(time.Second)
			apply(c.fault, c.nodes)
			for _, wait := range []time.Duration{time.Second, 20 * time.Second} {
				if w.Pass(wait); carried() != map[bool]int{false: 5}[c.moves] {
					t.Fatalf("after %v it carries %d rooms", wait, carried())
				}
			}
			apply(heal, c.nodes)
			if w.Pass(10 * time.Second); carried() == 0 {
				t.Error("it was given no rooms after it healed")
			}
		})
	}
}

func TestAMixerThatSavesNothingIsNoProofThatTheStoresAreFast(t *testing.T) {
	w := NewWorld(t, Config{}, 2, 2)
	w.Open(1, api.NewRoom{Engine: room.Synthetic, Mixer: "mixer-0"})
	w.Node("mixer-0").Report.SaveLatency = time.Second
	w.Pass(5 * time.Second)
	w.Want(ByMixer, Counts{"mixer-0": 1})
}

// All mixers are cut from two stores, but one still saves by way of the third, and is the first to find the others again.
func TestAMixerThatWasDegradedInAnOutageKeepsItsBacklog(t *testing.T) {
	w := NewWorld(t, Config{}, 2, 2)
	w.Open(10, Pairs)
	slow, quick := &w.Node("mixer-0").Report, &w.Node("mixer-1").Report
	slow.Unreachable, quick.Unreachable = []string{"store-0", "store-1"}, []string{"store-0", "store-1"}
	w.Pass(500 * ms)
	slow.SaveLatency, quick.SaveLatency = time.Second, 5*ms
	w.Pass(2 * time.Second)
	slow.Backlog = true
	w.Pass(5 * time.Second)
	quick.Unreachable = nil
	w.Pass(time.Second)
	slow.Unreachable = nil
	w.Pass(5 * time.Second)
	w.Want(ByMixer, Counts{"mixer-0": 5, "mixer-1": 5})
}

func TestAnOverloadedRelayShedsOnlyWhatItMust(t *testing.T) {
	w := NewWorld(t, Config{Off: true}, 2, 1)
	w.Open(400, api.NewRoom{Engine: room.Synthetic, Speakers: 1, Relay: "relay-0"})
	for range 100 {
		if w.Node("relay-0").Report.Lateness = 0; w.Tally(ByRelay)["relay-0"] > 340 {
			w.Node("relay-0").Report.Lateness = 200 * ms
		}
		w.Pass(100 * ms)
	}
	if left := w.Tally(ByRelay)["relay-0"]; left > 340 || left < 300 {
		t.Errorf("it can carry 340 rooms, and has %d", left)
	}
}

func TestAllPlannersShareThePaceOfAnEvacuation(t *testing.T) {
	w := NewWorld(t, Config{Off: true}, 2, 1)
	w.Open(400, api.NewRoom{Engine: room.Synthetic, Speakers: 1, Relay: "relay-0"})
	slowNetwork(w.Node("relay-0"))
	for w.Actions[placement.Evacuated] == 0 {
		w.Pass(PlanInterval)
	}
	for i := range 3 {
		w.Planner = placement.NewPlanner(w.Cell, fmt.Sprint("control-", i+1), false)
		w.Pass(PlanInterval)
	}
	w.Want(ByRelay, Counts{"relay-0": 360, "relay-1": 40})
	w.Pass(3 * time.Second)
	w.Want(ByRelay, Counts{"relay-1": 400})
}

func TestNoRoomsGoToANodeThatCannotCarryThem(t *testing.T) {
	w := NewWorld(t, Config{NodeRooms: 20}, 6, 6)
	w.Open(100, Pairs)
	for i := range 5 {
		w.Node(fmt.Sprint("mixer-", i)).Dead = true
	}
	w.Pass(time.Second)
	if len(w.Actions) > 0 {
		t.Errorf("within a second of most mixers' silence, the planner did %v", w.Actions)
	}
	w.Pass(10 * time.Second)
	if got := w.Tally(ByMixer)["mixer-5"]; got <= 20 || got > 30 {
		t.Errorf("the last mixer, which has space for 20 rooms, has %d", got)
	}
}

func TestNoRoomsAreEvenedOutOntoADegradedNode(t *testing.T) {
	w := NewWorld(t, Config{}, 1, 1)
	w.Open(10, Pairs)
	for _, role := range []ledger.Role{ledger.Relay, ledger.Mixer} {
		w.Start(role, 1, "z1")
		newcomer := w.Node(string(role) + "-1")
		w.Beat(newcomer)
		slowNetwork(newcomer)
	}
	w.Pass(30 * time.Second)
	w.Want(ByRelay, Counts{"relay-0": 10})
	w.Want(ByMixer, Counts{"mixer-0": 10})
	heal(w.Node("mixer-1"))
	w.Pass(10 * time.Second)
	w.Want(ByMixer, Counts{"mixer-0": 6, "mixer-1": 4})
}

func TestRoomsLeaveAMixerThatWaitsForTheirRelayUntilItHearsThat(t *testing.T) {
	w := NewWorld(t, Config{}, 2, 2)
	w.Open(10, api.NewRoom{Engine: room.Synthetic, Relay: "relay-0"})
	deaf := &w.Node("mixer-0").Report
	deaf.Unreachable, deaf.Awaited = []string{"relay-0"}, []string{"relay-0"}
	w.Pass(time.Second)
	w.Want(ByMixer, Counts{"mixer-1": 10})
	deaf.Awaited = nil
	w.Pass(30 * time.Second)
	for _, r := range w.Mirror.Rooms() {
		if p := r.Placement; p.Mixer.Node == "mixer-0" && p.Relay.Node == "relay-0" {
			t.Fatal("a room went back to the mixer that cannot hear its relay")
		}
	}
	deaf.Unreachable = nil
	if w.Pass(10 * time.Second); w.Tally(ByMixer)["mixer-0"] == 0 {
		t.Error("it was given no rooms after it healed")
	}
}

func TestAStandbyForWhichFeedsHoldLosesTheRoomsThatDoNotSendToIt(t *testing.T) {
	w := NewWorld(t, Config{}, 2, 1)
	w.Open(10, api.NewRoom{Engine: room.Synthetic, Relay: "relay-0"})
	deaf := &w.Node("mixer-0").Report
	deaf.Unreachable = []string{"relay-1"}
	w.Pass(5 * time.Second)
	deaf.Awaited = deaf.Unreachable
	w.Pass(time.Second)
	for _, r := range w.Mirror.Rooms() {
		if !r.Placement.Standby.Vacant() {
			t.Fatal("the feed holds for a standby that nobody uses")
		}
	}
}

func TestADegradedNodeIsBetterThanADeadOne(t *testing.T) {
	w := NewWorld(t, Config{}, 2, 2)
	w.Open(10, Pairs)
	slowNetwork(w.Node("mixer-0"))
	slowNetwork(w.Node("relay-0"))
	w.Pass(5 * time.Second)
	w.Node("mixer-1").Dead, w.Node("relay-1").Dead = true, true
	w.Pass(1100 * ms)
	w.Want(ByMixer, Counts{"mixer-0": 10})
	w.Want(ByRelay, Counts{"relay-0": 10})
}

// A narrow link shows no symptom once its rooms have left.
func TestASymptomThatProvesNothingMovesARoomRarely(t *testing.T) {
	for name, tt := range map[string]struct {
		queues func(relay string, carries bool, at time.Duration) bool
		delay  time.Duration
		deaf   []string
		most   int
	}{
		"one narrow link":  {func(r string, carries bool, _ time.Duration) bool { return r == "relay-0" && carries }, 6 * ms, nil, 3},
		"two full links":   {func(_ string, carries bool, _ time.Duration) bool { return carries }, 40 * ms, nil, 12},
		"two narrow links": {func(_ string, carries bool, _ time.Duration) bool { return carries }, 6 * ms, nil, 3},
		"a late heartbeat": {
			func(r string, _ bool, at time.Duration) bool { return r == "relay-0" && at%(10*time.Second) == 0 }, 40 * ms, nil, 0,
		},
		"an unheard standby": {func(r string, _ bool, _ time.Duration) bool { return r == "relay-0" }, 40 * ms, []string{"relay-1"}, 0},
	} {
		w := NewWorld(t, Config{}, 2, 1)
		id := w.Open(1, Pairs)[0]
		w.Node("mixer-0").Report.Unreachable = tt.deaf
		w.Pass(10 * time.Second)
		primary, moves := "relay-0", 0
		for at := time.Duration(0); at < 2*time.Minute; at += 200 * ms {
			for _, relay := range []string{"relay-0", "relay-1"} {
				if heal(w.Node(relay)); tt.queues(relay, relay == primary, at) {
					w.Node(relay).Delay = tt.delay
				}
			}
			w.Pass(200 * ms)
			if state, _ := w.Mirror.Room(id); state.Placement.Relay.Node != primary {
				primary, moves = state.Placement.Relay.Node, moves+1
			}
		}
		if moves > tt.most {
			t.Errorf("with %s, the room moved %d times in two minutes", name, moves)
		}
	}
}

func TestARelayWhoseTrunksStallLosesItsRooms(t *testing.T) {
	w := NewWorld(t, Config{}, 2, 1)
	w.Open(1, api.NewRoom{Engine: room.Synthetic, Relay: "relay-0"})
	w.Pass(time.Second)
	w.Node("mixer-0").Report.Unreachable = []string{"relay-0"}
	for _, wait := range []time.Duration{time.Second, 2 * placement.SettleTime} {
		w.Pass(wait)
		w.Want(ByPair, Counts{"relay-1 relay-0": 1}) // There is no better standby.
	}
}

func TestADegradedRelayStaysOnAsTheStandbyForAMoment(t *testing.T) {
	w := NewWorld(t, Config{}, 3, 1)
	w.Open(1, api.NewRoom{Engine: room.Synthetic, Relay: "relay-0"})
	w.Pass(5 * time.Second)
	slowNetwork(w.Node("relay-0"))
	for _, want := range []string{"relay-1 relay-0", "relay-1 relay-2"} {
		w.Pass(placement.SettleTime * 9 / 10)
		w.Want(ByPair, Counts{want: 1})
	}
}

func TestARoomWhosePrimaryDiesDoesNotWaitForADegradedStandby(t *testing.T) {
	w := NewWorld(t, Config{}, 3, 1)
	w.Open(1, api.NewRoom{Engine: room.Synthetic, Relay: "relay-0"})
	slowNetwork(w.Node("relay-1"))
	shelter(w, "relay-1")
	w.Pass(2 * placement.SettleTime)
	w.Node("relay-0").Dead = true
	w.Pass(time.Second)
	w.Want(ByPair, Counts{"relay-2 relay-1": 1})
}

func TestEachMoveHasItsReason(t *testing.T) {
	w := NewWorld(t, Config{}, 2, 2)
	w.Open(1, Pairs)
	for _, step := range []struct {
		fault func()
		want  string
	}{
		{func() {
			w.Node("mixer-0").Report.LedgerLost = time.Second
		}, "mixer mixer-0 -> mixer-1 (mixer-0 is degraded: it cannot reach the ledger)"},
		{func() { w.Node("relay-0").Dead = true }, "relay relay-0 -> relay-1 (relay-0 is down: its heartbeats stopped), standby relay-1 -> none"},
	} {
		step.fault()
		if w.Pass(1500 * ms); w.LastAction.Reason != step.want {
			t.Errorf("the reason is %q, want %q", w.LastAction.Reason, step.want)
		}
	}
}

func TestAnEvacuationDoesNotOverloadTheLastGoodRelay(t *testing.T) {
	w := NewWorld(t, Config{}, 3, 3)
	w.Open(240, api.NewRoom{Engine: room.Synthetic, Speakers: 6})
	w.Node("relay-0").Dead = true
	w.Pass(10 * time.Second)
	before := w.Cell.Node("relay-2").Rooms
	w.Node("relay-1").Report.Lateness = 200 * time.Millisecond
	w.Pass(10 * time.Second)
	if good := w.Cell.Node("relay-2"); good.Rooms <= before || good.Fill(0) > 1.2 {
		t.Errorf("relay-2 had %d rooms; it now has %d, and is filled to %.2f", before, good.Rooms, good.Fill(0))
	}
}
