package placement_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/control"
	"kiteline.dev/kiteline/internal/control/cell"
	. "kiteline.dev/kiteline/internal/control/controltest"
	"kiteline.dev/kiteline/internal/control/health"
	"kiteline.dev/kiteline/internal/control/placement"

	"github.com/google/go-cmp/cmp"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

func TestStandbysAreSpreadOverOtherZones(t *testing.T) {
	w := NewWorld(t, Config{}, 0, 1)
	for i := range 4 {
		w.Start(ledger.Relay, i, fmt.Sprint("z", i%2))
	}
	w.Open(80, Pairs)
	w.Want(ByPair, Counts{
		"relay-0 relay-1": 10, "relay-0 relay-3": 10, "relay-2 relay-1": 10, "relay-2 relay-3": 10,
		"relay-1 relay-0": 10, "relay-1 relay-2": 10, "relay-3 relay-0": 10, "relay-3 relay-2": 10,
	})
}

func TestADeadMixersRoomsMoveAtOnceUnderNewEpochs(t *testing.T) {
	w := NewWorld(t, Config{}, 3, 3)
	w.Open(450, Pairs)
	w.Pass(time.Second)
	w.Node("mixer-1").Dead = true
	w.Pass(300 * time.Millisecond)
	w.Want(ByMixer, Counts{"mixer-0": 150, "mixer-1": 150, "mixer-2": 150})
	w.Pass(260 * time.Millisecond)
	w.Want(ByMixer, Counts{"mixer-0": 225, "mixer-2": 225})
	w.Want(func(p room.Placement) string { return fmt.Sprint(p.Mixer.Epoch) }, Counts{"1": 300, "2": 150})
}

// The second planner's mirror is too old to show what the first has done.
func TestPlannersBeginAFailoverAtDifferentRoomsAndDoNotRepeatEachOther(t *testing.T) {
	w := NewWorld(t, Config{Off: true}, 3, 3)
	w.Start(ledger.Control, 1, "z1")
	w.Open(720, Pairs)
	w.Node("mixer-1").Dead = true
	for w.Actions[placement.ActionKind(ledger.Down)] == 0 {
		w.Pass(PlanInterval)
	}
	first, second := w.Planner, placement.NewPlanner(w.Cell, "control-1", false)
	plan, _ := first.Plan(w.Now)
	if _, err := first.CarryOut(w.Context(), w.KV, plan[:ledger.RoomsPerTxn]); err != nil {
		t.Fatal(err)
	}
	done, err := second.Step(w.Context(), w.KV, w.Now)
	if err != nil || len(plan) != 240 || len(done) != 120 || done[0].Subject != plan[120].Subject {
		t.Errorf("of %d rooms the second moved %d: %v", len(plan), len(done), err)
	}
	w.CatchUp()
	w.Planner = second
	w.Pass(PlanInterval)
	w.Want(ByMixer, Counts{"mixer-0": 360, "mixer-2": 360})
}

func TestAnObserverThatHearsNobodyAccusesNobody(t *testing.T) {
	w := NewWorld(t, Config{}, 2, 2)
	w.Open(10, Pairs)
	for _, dead := range []bool{true, false} {
		for _, f := range w.Nodes {
			f.Dead = dead
		}
		w.Pass(5 * time.Second)
	}
	if len(w.Actions) > 0 {
		t.Errorf("the planner did %v", w.Actions)
	}
}

func TestARestartIsADeath(t *testing.T) {
	w := NewWorld(t, Config{}, 1, 1)
	id := w.Open(1, Pairs)[0]
	w.Start(ledger.Mixer, 0, "z0")
	w.Start(ledger.Relay, 0, "z0")
	w.Pass(PlanInterval)
	r, _ := w.Mirror.Room(id)
	if p := r.Placement; p.Mixer.Run != w.Node("mixer-0").Run || p.Relay.Run != w.Node("relay-0").Run || p.Mixer.Epoch != 2 {
		t.Errorf("the room was not handed to the new lives: %+v", p)
	}
}

func TestRoomsStayWhenThereIsNowhereToGo(t *testing.T) {
	w := NewWorld(t, Config{}, 3, 2)
	w.Open(12, Pairs)
	for _, dead := range []bool{true, false} {
		for _, f := range w.Nodes {
			f.Dead = dead && (f.Role == ledger.Relay || f.Role == ledger.Mixer)
		}
		w.Pass(10 * time.Second)
	}
	if diff := cmp.Diff(map[placement.ActionKind]int{"down": 5, "up": 5}, w.Actions); diff != "" {
		t.Errorf("deeds (-want +got):\n%s", diff)
	}
}

func TestAMixerThatIsCutOff(t *testing.T) {
	for _, c := range []struct {
		name        string
		unreachable []string
		dead        bool // Whether they are really gone.
		keeps       int
	}{
		{"from one relay keeps its rooms", []string{"relay-0"}, false, 5},
		{"from both relays loses them", []string{"relay-0", "relay-1"}, false, 0},
		{"from one store keeps them", []string{"store-0"}, false, 5},
		{"from two stores loses them", []string{"store-0", "store-1"}, false, 0},
		{"from two dead stores keeps them", []string{"store-0", "store-1"}, true, 5},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := NewWorld(t, Config{}, 2, 2)
			w.Open(10, Pairs)
			for _, peer := range c.unreachable {
				w.Node(peer).Dead = c.dead
			}
			w.Node("mixer-0").Report.Unreachable = c.unreachable
			for _, wait := range []time.Duration{700 * time.Millisecond, 10 * time.Second} {
				w.Pass(wait)
				if got := w.Tally(ByMixer)["mixer-0"]; got != c.keeps {
					t.Fatalf("it has %d rooms after %v, want %d", got, wait, c.keeps)
				}
			}
		})
	}
}

// What a mixer has of a dead relay's packets is the only copy.
func TestAMixerKeepsItsRoomsWhileItFindsARelayAgain(t *testing.T) {
	for _, away := range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond, 1500 * time.Millisecond} {
		for _, restarts := range []bool{true, false} {
			if !restarts && away < 600*time.Millisecond {
				continue // It has missed no heartbeat.
			}
			w := NewWorld(t, Config{}, 1, 2)
			w.Open(10, Pairs)
			relay, quick, slow := w.Node("relay-0"), w.Node("mixer-0"), w.Node("mixer-1")
			relay.Dead, quick.Report.Unreachable, slow.Report.Unreachable = true, []string{"relay-0"}, []string{"relay-0"}
			w.Pass(away)
			if relay.Dead = false; restarts {
				w.Start(ledger.Relay, 0, "z0")
			}
			quick.Report.Unreachable = nil
			w.Pass(250 * time.Millisecond)
			w.Want(ByMixer, Counts{"mixer-0": 5, "mixer-1": 5})
			w.Pass(time.Second) // The other has had its chance.
			w.Want(ByMixer, Counts{"mixer-0": 10})
		}
	}
}

func TestNoMixerLosesItsRoomsToAnotherThatIsStillLookingToo(t *testing.T) {
	for away := 600 * time.Millisecond; away < 1600*time.Millisecond; away += PlanInterval {
		w := NewWorld(t, Config{}, 1, 2)
		w.Open(10, Pairs)
		w.Node("relay-0").Dead = true
		w.Node("mixer-0").Report.Unreachable, w.Node("mixer-1").Report.Unreachable = []string{"relay-0"}, []string{"relay-0"}
		w.Pass(away)
		w.Start(ledger.Relay, 0, "z0")
		w.Pass(time.Second)
		w.Want(ByMixer, Counts{"mixer-0": 5, "mixer-1": 5})
	}
}

func TestNoRoomChangesMixerForBalanceWhileItsRelayIsAway(t *testing.T) {
	w := NewWorld(t, Config{}, 1, 1)
	w.Open(10, Pairs)
	w.Pass(placement.SettleTime)
	w.Node("relay-0").Dead = true
	w.Pass(500 * time.Millisecond)
	w.Start(ledger.Mixer, 1, "z1")
	w.Pass(3 * time.Second)
	w.Want(ByMixer, Counts{"mixer-0": 10})
}

func TestAMixerKeepsItsRoomsThroughAnOutage(t *testing.T) {
	stores := []string{"store-0", "store-1"}
	storesDead := func(w *World, dead bool) {
		for _, name := range stores {
			w.Node(name).Dead = dead
		}
		for _, name := range []string{"mixer-0", "mixer-1"} {
			if w.Node(name).Report.Unreachable = nil; dead {
				w.Node(name).Report.Unreachable = stores
			}
		}
	}
	for name, outage := range map[string]func(w *World){
		"although it is the last to reach the stores again": func(w *World) {
			w.Node("mixer-0").Report.Unreachable, w.Node("mixer-1").Report.Unreachable = stores, stores
			w.Pass(8 * time.Second)
			w.Node("mixer-1").Report.Unreachable = nil
		},
		"although it is the last to reach the ledger again": func(w *World) {
			w.Node("mixer-0").Report.LedgerLost, w.Node("mixer-1").Report.LedgerLost = time.Second, time.Second
			w.Pass(8 * time.Second)
			w.Node("mixer-1").Report.LedgerLost = 0
		},
		"although it is drained": func(w *World) {
			storesDead(w, true)
			w.Pass(8 * time.Second)
			w.Drain("mixer-0")
			w.Pass(8 * time.Second)
			storesDead(w, false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := NewWorld(t, Config{}, 2, 2)
			w.Open(10, Pairs)
			w.Node("mixer-0").Report.Backlog = true
			outage(w)
			w.Pass(health.BacklogGrace - time.Second)
			w.Want(ByMixer, Counts{"mixer-0": 5, "mixer-1": 5})
			w.Node("mixer-0").Report.Backlog = !strings.Contains(name, "drained") // Only that one can commit.
			w.Pass(health.BacklogGrace)
			w.Want(ByMixer, Counts{"mixer-1": 10})
		})
	}
}

// Its successor composes the backlog again from the relays, so waiting would save nothing.
func TestAMixerThatFallsSilentWithABacklogIsNotWaitedFor(t *testing.T) {
	w := NewWorld(t, Config{}, 2, 2)
	w.Open(10, Pairs)
	w.Node("mixer-0").Report.Backlog = true
	w.Pass(time.Second)
	w.Now = w.Now.Add(8 * time.Second)
	w.Node("mixer-0").Dead = true
	w.Pass(health.BacklogGrace - time.Second)
	w.Want(ByMixer, Counts{"mixer-1": 10})
}

func TestADrainedMixerKeepsItsRoomsUntilItsBacklogIsCommitted(t *testing.T) {
	w := NewWorld(t, Config{}, 2, 2)
	w.Open(10, api.NewRoom{Engine: room.Synthetic, Speakers: 2})
	before := w.Tally(ByMixer)["mixer-0"]
	w.Node("mixer-0").Report.Backlog = true
	w.Pass(time.Second)
	w.Drain("mixer-0")
	w.Pass(10 * time.Second)
	if got := w.Tally(ByMixer)["mixer-0"]; got != before || got == 0 {
		t.Errorf("with a backlog, the mixer has %d of its %d rooms", got, before)
	}
	w.Node("mixer-0").Report.Backlog = false
	w.Pass(5 * time.Second)
	if got := w.Tally(ByMixer)["mixer-0"]; got != 0 {
		t.Errorf("without one, it still has %d rooms", got)
	}
}

func TestStoresThatOnlyControlMissesHoldUpNoFailover(t *testing.T) {
	w := NewWorld(t, Config{}, 2, 2)
	w.Open(10, Pairs)
	w.Node("store-0").Dead, w.Node("store-1").Dead = true, true
	w.Pass(10 * time.Second)
	w.Node("mixer-0").Dead = true
	w.Pass(time.Second)
	w.Want(ByMixer, Counts{"mixer-1": 10})
}

func TestTheLastOfARoleTakesRoomsWhileItWaitsToBeDrained(t *testing.T) {
	w := NewWorld(t, Config{}, 1, 1)
	w.Open(1, Pairs)
	w.Drain("relay-0")
	w.Drain("mixer-0")
	w.Pass(time.Second)
	w.Open(2, Pairs)
	w.Want(ByMixer, Counts{"mixer-0": 3})
	w.Start(ledger.Mixer, 1, "z1")
	w.Pass(5 * time.Second)
	w.Want(ByMixer, Counts{"mixer-1": 3})
}

func TestADrainingNodeWithNoRoomsIsGivenNoneEvenIfItIsTheLast(t *testing.T) {
	w := NewWorld(t, Config{}, 1, 1)
	w.Drain("mixer-0")
	w.Pass(time.Second)
	if code := CodeOf(w.Rush(1, Pairs)[0]); code == "" {
		t.Error("a room opened on a mixer that is about to stop")
	}
}

func TestARelayIsDrainedByWayOfTheStandby(t *testing.T) {
	w := NewWorld(t, Config{}, 3, 2)
	id := w.Open(1, api.NewRoom{Engine: room.Synthetic, Relay: "relay-0", Mixer: "mixer-0"})[0]
	w.Pass(placement.SettleTime)
	w.Drain("relay-0")
	w.Drain("mixer-0")
	for _, want := range []string{"relay-1 relay-0 mixer-1", "relay-1 relay-0 mixer-1", "relay-1 relay-2 mixer-1"} {
		w.Pass(time.Second)
		r, _ := w.Mirror.Room(id)
		if got := ByPair(r.Placement) + " " + ByMixer(r.Placement); got != want {
			t.Fatalf("the room is on %s, want %s", got, want)
		}
	}
}

func TestOneOfTwoRelaysCanBeDrainedButNotTheLast(t *testing.T) {
	w := NewWorld(t, Config{}, 2, 1)
	w.Open(4, Pairs)
	for _, name := range []string{"relay-0", "relay-1"} {
		w.Drain(name)
		w.Pass(3 * placement.SettleTime)
		w.Want(ByPair, Counts{"relay-1 ": 4})
	}
}

func TestNoRoomIsExposedWhileOneOfTwoRelaysIsStillHandingOver(t *testing.T) {
	w := NewWorld(t, Config{Off: true}, 2, 2)
	w.Open(300, Pairs)
	w.Pass(3 * time.Second)
	w.Drain("relay-1")
	w.Pass(5 * time.Second)
	if pairs := w.Tally(ByPair); pairs["relay-1 relay-0"] == 0 || pairs["relay-1 relay-0"]+pairs["relay-0 relay-1"] != 300 {
		t.Errorf("halfway through the drain, the primaries and standbys are %v", pairs)
	}
	w.Pass(15 * time.Second)
	w.Want(ByPair, Counts{"relay-0 ": 300})
}

func TestANodeThatReturnsTakesLoadAgainAndThenAllIsStill(t *testing.T) {
	w := NewWorld(t, Config{}, 2, 2)
	w.Open(90, Pairs)
	w.Start(ledger.Relay, 2, "z2")
	w.Start(ledger.Mixer, 2, "z2")
	w.Pass(time.Minute)
	if relayed, mixed := w.Tally(ByRelay)["relay-2"], w.Tally(ByMixer)["mixer-2"]; min(relayed, mixed) < 24 {
		t.Errorf("the new relay has %d of 90 rooms and the new mixer %d", relayed, mixed)
	}
	for pair, rooms := range w.Tally(ByPair) {
		if rooms > 24 {
			t.Errorf("%d rooms are on the pair %s", rooms, pair)
		}
	}
	clear(w.Actions)
	if w.Pass(10 * time.Second); len(w.Actions) > 0 {
		t.Errorf("the planner still does %v", w.Actions)
	}
}

func TestAStandbyThatSpeakersAreUsingIsNotTakenAwayForBalance(t *testing.T) {
	w := NewWorld(t, Config{}, 2, 1)
	w.Open(60, Pairs)
	w.Start(ledger.Relay, 2, "z2")
	for _, isSoleRelay := range []bool{true, false} {
		w.Node("relay-0").Report.SoleRelayOf, w.Node("relay-1").Report.SoleRelayOf = nil, nil
		if isSoleRelay {
			shelter(w, "relay-0", "relay-1")
		}
		if w.Pass(2 * placement.FormerPrimaryTime); (w.Actions[placement.Rebalanced] == 0) != isSoleRelay {
			t.Errorf("with shelter %v, the planner did %v", isSoleRelay, w.Actions)
		}
	}
}

func TestARequestedNodeOutweighsBalanceButNotDeath(t *testing.T) {
	w := NewWorld(t, Config{}, 2, 2)
	w.Open(30, api.NewRoom{Engine: room.Synthetic, Speakers: 2, Relay: "relay-1", Mixer: "mixer-1"})
	w.Pass(10 * time.Second)
	w.Want(ByRelay, Counts{"relay-1": 30})
	w.Want(ByMixer, Counts{"mixer-1": 30})
	w.Node("mixer-1").Dead = true
	w.Pass(time.Second)
	w.Want(ByMixer, Counts{"mixer-0": 30})
}

func TestAnEndedRoomIsRetiredOnceItsFeedHasEnded(t *testing.T) {
	w := NewWorld(t, Config{}, 1, 1)
	ids := w.Open(2, Pairs)
	end := w.Changing(ids[0], room.End, 0)
	again := *end
	w.Ask(end, w.Changing(ids[1], room.End, 0))
	ended := feed.Head{Profile: feed.Standard, Ended: true}
	w.Do(ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(ids[0]), ended.Encode())}})
	w.Pass(placement.EndedRetention + time.Second)

	if rooms := w.Mirror.Rooms(); len(rooms) != 1 || rooms[0].ID != ids[1] {
		t.Fatalf("%d rooms are left, want only the one whose mixer has not finished", len(rooms))
	}
	change, reopen := w.Changing(ids[0], room.Invite, 0), &control.Request{Room: ids[0], Open: &Pairs}
	if w.Ask(change, reopen); CodeOf(change) != api.Ended || reopen.Refusal != nil || len(w.Mirror.Rooms()) != 1 {
		t.Errorf("a retired room answers a change with %q and its own opening with %q", CodeOf(change), CodeOf(reopen))
	}
	if w.Ask(&again); again.Refusal != nil || again.Event != end.Event {
		t.Errorf("asked again for its end, it answers %v (%v)", again.Event, again.Refusal)
	}
}

// BenchmarkTheTarget times what holds the cell's lock, with the nodes and rooms of peak.yaml.
func BenchmarkTheTarget(b *testing.B) {
	w := NewWorld(b, Config{Off: true}, 30, 10)
	w.Rush(20_000, api.NewRoom{Engine: room.Synthetic, Speakers: 6})
	w.Pass(placement.SettleTime)
	b.Run("a heartbeat", func(b *testing.B) {
		for b.Loop() {
			w.Now = w.Now.Add(4 * time.Millisecond)
			w.Beat(w.Nodes[int(w.Now/4e6)%len(w.Nodes)])
		}
	})
	b.Run("an admission", func(b *testing.B) {
		for b.Loop() {
			w.Cell.Open()
			r := &cell.Room{ID: "new", Booked: 6}
			placement.Assign(w.Cell, r)
			_ = w.Admission.AdmitRoom(w.Now, r)
			w.Cell.Close()
		}
	})
	b.Run("a sweep", func(b *testing.B) {
		for b.Loop() {
			w.Now = w.Now.Add(placement.SweepInterval)
			w.Planner.Plan(w.Now)
		}
	})
	b.Run("a mixer's death", func(b *testing.B) {
		w.Node("mixer-1").Dead = true
		for w.Actions[placement.ActionKind(ledger.Down)] == 0 {
			w.Pass(PlanInterval)
		}
		for w.CatchUp(); b.Loop(); w.Planner.LookAgain() {
			if plan, _ := w.Planner.Plan(w.Now); len(plan) != 2000 {
				b.Fatalf("%d rooms move", len(plan))
			}
		}
	})
}

// Each relay of the zone has so few rooms that, taken alone, they would all fit best on the one relay that is a little emptier.
func TestTheStandbysOfAZoneAreSpreadOverTheOtherRelays(t *testing.T) {
	const large, small, each = 4, 12, 3
	w := NewWorld(t, Config{}, large, 4)
	pairsOn := func(relay int) api.NewRoom {
		ask := Pairs
		ask.Relay = fmt.Sprint("relay-", relay)
		return ask
	}
	for i := range large - 1 {
		w.Open(4*each, pairsOn(i))
	}
	for i := large; i < large+small; i++ {
		w.Start(ledger.Relay, i, "small")
	}
	w.Pass(time.Second)
	standbys := Counts{}
	for i := large; i < large+small; i++ {
		for _, id := range w.Open(each, pairsOn(i)) {
			r, _ := w.Mirror.Room(id)
			standbys[r.Placement.Standby.Node]++
		}
	}
	if most := standbys[fmt.Sprint("relay-", large-1)]; len(standbys) < large || most > small*each/2+each {
		t.Errorf("the zone's standbys are on %v", standbys)
	}
}

func TestAFirstControlNodeThatHasLostTheLedgerHoldsUpNothing(t *testing.T) {
	w := NewWorld(t, Config{}, 3, 2)
	w.Open(2, Pairs)
	w.Start(ledger.Control, -1, "z9") // Its name comes before that of the planner's node.
	w.Node("control--1").Report.LedgerLost = time.Minute
	w.Pass(time.Second)
	w.Drain("mixer-0")
	w.Pass(5 * time.Second)
	w.Want(ByMixer, Counts{"mixer-1": 2})
}

// shelter has relays report that every room has a speaker who depends on them.
func shelter(w *World, relays ...string) {
	for _, name := range relays {
		for _, r := range w.Mirror.Rooms() {
			w.Node(name).Report.SoleRelayOf.Add(r.ID)
		}
	}
}

func TestNoMoveThatCanWaitTakesARoomFromARelayThatASpeakerDependsOn(t *testing.T) {
	for name, disturb := range map[string]func(*World){
		"a drain":                 func(w *World) { w.Start(ledger.Relay, 1, "z2"); w.Drain("relay-0") },
		"a drain with no spare":   func(w *World) { w.Drain("relay-0") },
		"new relays in its zone":  func(w *World) { w.Start(ledger.Relay, 2, w.Cell.Node("relay-0").Zone) },
		"new relays in a new one": func(w *World) { w.Start(ledger.Relay, 2, "z2") },
		"a slow network":          func(w *World) { w.Start(ledger.Relay, 1, "z2"); slowNetwork(w.Node("relay-0")) },
	} {
		w := NewWorld(t, Config{}, 2, 1)
		ids := w.Open(40, Pairs)
		for _, id := range ids[:20] {
			w.Node("relay-0").Report.SoleRelayOf.Add(id)
		}
		disturb(w)
		w.Pass(time.Minute)
		for i, id := range ids {
			r, _ := w.Mirror.Room(id)
			kept := r.Placement.Relay.Node == "relay-0" || r.Placement.Standby.Node == "relay-0"
			if i < 20 && !kept || i >= 20 && kept && strings.HasPrefix(name, "a drain") && !w.Node("relay-0").Report.SoleRelayOf.Has(id) {
				t.Fatalf("after %s, room %d is on %s", name, i, ByPair(r.Placement))
			}
		}
	}
}

func TestADrainDoesNotWaitForAnotherRelaysEncoder(t *testing.T) {
	w := NewWorld(t, Config{}, 3, 1)
	ids := w.Open(6, api.NewRoom{Engine: room.Synthetic, Speakers: 2, Relay: "relay-0"})
	shelter(w, "relay-0")
	for _, name := range []string{"relay-0", "relay-1"} {
		w.Drain(name)
		w.Pass(time.Minute)
	}
	for _, id := range ids {
		if r, _ := w.Mirror.Room(id); r.Placement.Relay.Node != "relay-2" || r.Placement.Standby.Node != "relay-0" {
			t.Errorf("room %s is on %s", id, ByPair(r.Placement))
		}
	}
}

func TestARelayGetsBackARoomWhoseEncoderStillSendsToIt(t *testing.T) {
	w := NewWorld(t, Config{}, 3, 1)
	ids := w.Open(2, api.NewRoom{Engine: room.Synthetic, Speakers: 2, Relay: "relay-0"})
	w.Pass(10 * time.Second)
	relay := w.Node("relay-0")
	relay.Dead = true
	w.Pass(10 * time.Second)
	relay.Dead, relay.Report.Stranded = false, ids[:1]
	w.Pass(time.Second)
	for i, id := range ids {
		if r, _ := w.Mirror.Room(id); (r.Placement.Standby.Node == "relay-0") != (i == 0) {
			t.Errorf("room %d is on %s", i, ByPair(r.Placement))
		}
	}
}

func TestTwoRelaysGetBackARoomWhoseEncodersSendToThem(t *testing.T) {
	w := NewWorld(t, Config{}, 4, 1)
	ids := w.Open(1, Pairs)
	w.Pass(10 * time.Second)
	before, _ := w.Mirror.Room(ids[0])
	relays := []string{before.Placement.Relay.Node, before.Placement.Standby.Node}
	for _, dead := range []bool{true, false} {
		for _, name := range relays {
			w.Node(name).Dead, w.Node(name).Report.Stranded = dead, ids
		}
		shelter(w, relays...)
		w.Pass(10 * time.Second)
	}
	if r, _ := w.Mirror.Room(ids[0]); !slices.Contains(relays, r.Placement.Relay.Node) || !slices.Contains(relays, r.Placement.Standby.Node) {
		t.Errorf("the room is on %s, and its encoders on %v", ByPair(r.Placement), relays)
	}
}
