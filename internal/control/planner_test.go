package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

type counts = map[string]int

func (w *world) want(of func(room.Placement) string, want counts) {
	w.Helper()
	if diff := cmp.Diff(want, w.tally(of)); diff != "" {
		w.Fatalf("rooms (-want +got):\n%s", diff)
	}
}

var pairs = api.NewRoom{Speakers: 2}

func TestStandbysAreSpreadOverOtherZones(t *testing.T) {
	w := newWorld(t, Config{}, 0, 1)
	for i := range 4 {
		w.start(ledger.Relay, i, fmt.Sprint("z", i%2))
	}
	w.open(80, pairs)
	w.want(byPair, counts{
		"relay-0 relay-1": 10, "relay-0 relay-3": 10, "relay-2 relay-1": 10, "relay-2 relay-3": 10,
		"relay-1 relay-0": 10, "relay-1 relay-2": 10, "relay-3 relay-0": 10, "relay-3 relay-2": 10,
	})
}

func TestADeadMixersRoomsMoveAtOnceUnderNewEpochs(t *testing.T) {
	w := newWorld(t, Config{}, 3, 3)
	w.open(450, pairs)
	w.pass(homecoming) // Nobody beats while rooms are opened, and with so many that looks like an outage.
	w.node("mixer-1").dead = true
	w.pass(300 * time.Millisecond)
	w.want(byMixer, counts{"mixer-0": 150, "mixer-1": 150, "mixer-2": 150})
	w.pass(260 * time.Millisecond)
	w.want(byMixer, counts{"mixer-0": 225, "mixer-2": 225})
	w.want(func(p room.Placement) string { return fmt.Sprint(p.Mixer.Epoch) }, counts{"1": 300, "2": 150})
}

// The second planner's mirror is too old to show what the first has done.
func TestPlannersBeginARescueAtDifferentRoomsAndDoNotRepeatEachOther(t *testing.T) {
	w := newWorld(t, Config{Admission: "off"}, 3, 3)
	w.start(ledger.Control, 1, "z1")
	w.open(720, pairs)
	w.node("mixer-1").dead = true
	for w.deeds[DeedKind(ledger.Down)] == 0 {
		w.pass(planInterval)
	}
	first, second := w.planner, NewPlanner(w.cell, "control-1")
	plan, _ := first.plan(w.now)
	if _, err := first.carryOut(w.Context(), w.kv, plan[:ledger.RoomsPerTxn]); err != nil {
		t.Fatal(err)
	}
	done, err := second.Step(w.Context(), w.kv, w.now)
	if err != nil || len(plan) != 240 || len(done) != 120 || done[0].Subject != plan[120].Subject {
		t.Errorf("of %d rooms the second moved %d: %v", len(plan), len(done), err)
	}
	w.catchUp()
	w.planner = second
	w.pass(planInterval)
	w.want(byMixer, counts{"mixer-0": 360, "mixer-2": 360})
}

func TestASilentLedgerAccusesNobody(t *testing.T) {
	w := newWorld(t, Config{}, 2, 2)
	w.open(10, pairs)
	for _, dead := range []bool{true, false} {
		for _, f := range w.nodes {
			f.dead = dead
		}
		w.pass(5 * time.Second)
	}
	if len(w.deeds) > 0 {
		t.Errorf("the planner did %v", w.deeds)
	}
}

func TestARestartIsADeath(t *testing.T) {
	w := newWorld(t, Config{}, 1, 1)
	id := w.open(1, pairs)[0]
	w.start(ledger.Mixer, 0, "z0")
	w.start(ledger.Relay, 0, "z0")
	w.pass(planInterval)
	r, _ := w.mirror.Room(id)
	if p := r.Placement; p.Mixer.Run != w.node("mixer-0").Run || p.Relay.Run != w.node("relay-0").Run || p.Mixer.Epoch != 2 {
		t.Errorf("the room was not handed to the new lives: %+v", p)
	}
}

func TestStandbysTakeOverAndAreReplacedAtAPace(t *testing.T) {
	w := newWorld(t, Config{}, 3, 3)
	w.open(120, pairs)
	w.node("relay-0").dead = true
	w.pass(1100 * time.Millisecond)
	w.want(byPair, counts{"relay-1 ": 40, "relay-2 ": 40, "relay-1 relay-2": 20, "relay-2 relay-1": 20})
	w.pass(2 * time.Second)
	if made := w.deeds[Tended]; made == 0 || made > 2*(handovers+2*rebalanceCost) {
		t.Errorf("%d standbys were made in the first second", made)
	}
	w.pass(3 * time.Second)
	w.want(byPair, counts{"relay-1 relay-2": 60, "relay-2 relay-1": 60})
}

func TestNodesThatShareTheirCoresShareTheirPace(t *testing.T) {
	made := func(coreSet string) int {
		w := newWorld(t, Config{}, 3, 3)
		for _, f := range w.nodes {
			f.beat.Cores, f.beat.CoreSet = pacedCores, coreSet
		}
		w.open(240, pairs)
		w.node("relay-0").dead = true
		w.pass(3100 * time.Millisecond)
		return w.deeds[Tended]
	}
	if apart, together := made(""), made("one"); together == 0 || together > apart/2 {
		t.Errorf("%d standbys were made on shared cores, and %d apart", together, apart)
	}
}

func TestRoomsStayWhenThereIsNowhereToGo(t *testing.T) {
	w := newWorld(t, Config{}, 3, 2)
	w.open(12, pairs)
	for _, dead := range []bool{true, false} {
		for _, f := range w.nodes {
			f.dead = dead && (f.Role == ledger.Relay || f.Role == ledger.Mixer)
		}
		w.pass(10 * time.Second)
	}
	if diff := cmp.Diff(map[DeedKind]int{"down": 5, "up": 5}, w.deeds); diff != "" {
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
			w := newWorld(t, Config{}, 2, 2)
			w.open(10, pairs)
			for _, peer := range c.unreachable {
				w.node(peer).dead = c.dead
			}
			w.node("mixer-0").beat.Unreachable = c.unreachable
			for _, wait := range []time.Duration{700 * time.Millisecond, 10 * time.Second} {
				w.pass(wait)
				if got := w.tally(byMixer)["mixer-0"]; got != c.keeps {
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
				continue // It has missed no beat.
			}
			w := newWorld(t, Config{}, 1, 2)
			w.open(10, pairs)
			relay, quick, slow := w.node("relay-0"), w.node("mixer-0"), w.node("mixer-1")
			relay.dead, quick.beat.Unreachable, slow.beat.Unreachable = true, []string{"relay-0"}, []string{"relay-0"}
			w.pass(away)
			if relay.dead = false; restarts {
				w.start(ledger.Relay, 0, "z0")
			}
			quick.beat.Unreachable = nil
			w.pass(250 * time.Millisecond)
			w.want(byMixer, counts{"mixer-0": 5, "mixer-1": 5})
			w.pass(time.Second) // The other has had its chance.
			w.want(byMixer, counts{"mixer-0": 10})
		}
	}
}

func TestNoMixerLosesItsRoomsToAnotherThatIsStillLookingToo(t *testing.T) {
	for away := 600 * time.Millisecond; away < 1600*time.Millisecond; away += planInterval {
		w := newWorld(t, Config{}, 1, 2)
		w.open(10, pairs)
		w.node("relay-0").dead = true
		w.node("mixer-0").beat.Unreachable, w.node("mixer-1").beat.Unreachable = []string{"relay-0"}, []string{"relay-0"}
		w.pass(away)
		w.start(ledger.Relay, 0, "z0")
		w.pass(time.Second)
		w.want(byMixer, counts{"mixer-0": 5, "mixer-1": 5})
	}
}

func TestNoRoomChangesMixerForBalanceWhileItsRelayIsAway(t *testing.T) {
	w := newWorld(t, Config{}, 1, 1)
	w.open(10, pairs)
	w.pass(settling)
	w.node("relay-0").dead = true
	w.pass(500 * time.Millisecond)
	w.start(ledger.Mixer, 1, "z1")
	w.pass(3 * time.Second)
	w.want(byMixer, counts{"mixer-0": 10})
}

func TestAMixerKeepsItsRoomsThroughAnOutage(t *testing.T) {
	stores := []string{"store-0", "store-1"}
	storesDead := func(w *world, dead bool) {
		for _, name := range stores {
			w.node(name).dead = dead
		}
		for _, name := range []string{"mixer-0", "mixer-1"} {
			if w.node(name).beat.Unreachable = nil; dead {
				w.node(name).beat.Unreachable = stores
			}
		}
	}
	for name, outage := range map[string]func(w *world){
		"although it is the last to reach the stores again": func(w *world) {
			w.node("mixer-0").beat.Unreachable, w.node("mixer-1").beat.Unreachable = stores, stores
			w.pass(8 * time.Second)
			w.node("mixer-1").beat.Unreachable = nil
		},
		"although it is the last to reach the ledger again": func(w *world) {
			w.now = w.now.Add(8 * time.Second)
			w.node("mixer-0").dead = true
		},
		"although it is drained": func(w *world) {
			storesDead(w, true)
			w.pass(8 * time.Second)
			w.drain("mixer-0")
			w.pass(8 * time.Second)
			storesDead(w, false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, Config{}, 2, 2)
			w.open(10, pairs)
			outage(w)
			w.pass(homecoming - time.Second)
			w.want(byMixer, counts{"mixer-0": 5, "mixer-1": 5})
			w.pass(homecoming)
			w.want(byMixer, counts{"mixer-1": 10})
		})
	}
}

func TestADrainedMixerKeepsItsRoomsUntilItsBacklogIsCommitted(t *testing.T) {
	w := newWorld(t, Config{}, 2, 2)
	w.open(10, api.NewRoom{Speakers: 2})
	w.pass(homecoming)
	before := w.tally(byMixer)["mixer-0"]
	w.node("mixer-0").beat.Backlog = true
	w.pass(time.Second)
	w.drain("mixer-0")
	w.pass(10 * time.Second)
	if got := w.tally(byMixer)["mixer-0"]; got != before || got == 0 {
		t.Errorf("with a backlog, the mixer has %d of its %d rooms", got, before)
	}
	w.node("mixer-0").beat.Backlog = false
	w.pass(5 * time.Second)
	if got := w.tally(byMixer)["mixer-0"]; got != 0 {
		t.Errorf("without one, it still has %d rooms", got)
	}
}

func TestStoresThatOnlyControlMissesHoldUpNoRescue(t *testing.T) {
	w := newWorld(t, Config{}, 2, 2)
	w.open(10, pairs)
	w.node("store-0").dead, w.node("store-1").dead = true, true
	w.pass(10 * time.Second)
	w.node("mixer-0").dead = true
	w.pass(time.Second)
	w.want(byMixer, counts{"mixer-1": 10})
}

func TestTheLastOfARoleTakesRoomsWhileItWaitsToBeDrained(t *testing.T) {
	w := newWorld(t, Config{}, 1, 1)
	w.open(1, pairs)
	w.drain("relay-0")
	w.drain("mixer-0")
	w.pass(time.Second)
	w.open(2, pairs)
	w.want(byMixer, counts{"mixer-0": 3})
	w.start(ledger.Mixer, 1, "z1")
	w.pass(5 * time.Second)
	w.want(byMixer, counts{"mixer-1": 3})
}

func TestADrainingNodeWithNoRoomsIsGivenNoneEvenIfItIsTheLast(t *testing.T) {
	w := newWorld(t, Config{}, 1, 1)
	w.drain("mixer-0")
	w.pass(time.Second)
	if code := codeOf(w.rush(1, pairs)[0]); code == "" {
		t.Error("a room opened on a mixer that is about to stop")
	}
}

func TestARelayIsDrainedByWayOfTheStandby(t *testing.T) {
	w := newWorld(t, Config{}, 3, 2)
	id := w.open(1, api.NewRoom{Relay: "relay-0", Mixer: "mixer-0"})[0]
	w.pass(settling)
	w.drain("relay-0")
	w.drain("mixer-0")
	for _, want := range []string{"relay-1 relay-0 mixer-1", "relay-1 relay-0 mixer-1", "relay-1 relay-2 mixer-1"} {
		w.pass(time.Second)
		r, _ := w.mirror.Room(id)
		if got := byPair(r.Placement) + " " + byMixer(r.Placement); got != want {
			t.Fatalf("the room is on %s, want %s", got, want)
		}
	}
}

func TestOneOfTwoRelaysCanBeDrainedButNotTheLast(t *testing.T) {
	w := newWorld(t, Config{}, 2, 1)
	w.open(4, pairs)
	for _, name := range []string{"relay-0", "relay-1"} {
		w.drain(name)
		w.pass(3 * settling)
		w.want(byPair, counts{"relay-1 ": 4})
	}
}

func TestANodeThatReturnsTakesLoadAgainAndThenAllIsStill(t *testing.T) {
	w := newWorld(t, Config{}, 2, 2)
	w.open(90, pairs)
	w.start(ledger.Relay, 2, "z2")
	w.start(ledger.Mixer, 2, "z2")
	w.pass(time.Minute)
	if relayed, mixed := w.tally(byRelay)["relay-2"], w.tally(byMixer)["mixer-2"]; min(relayed, mixed) < 24 {
		t.Errorf("the new relay has %d of 90 rooms and the new mixer %d", relayed, mixed)
	}
	for pair, rooms := range w.tally(byPair) {
		if rooms > 24 {
			t.Errorf("%d rooms are on the pair %s", rooms, pair)
		}
	}
	clear(w.deeds)
	if w.pass(10 * time.Second); len(w.deeds) > 0 {
		t.Errorf("the planner still does %v", w.deeds)
	}
}

func TestAStandbyThatSpeakersAreUsingIsNotTakenAwayForBalance(t *testing.T) {
	w := newWorld(t, Config{}, 2, 1)
	w.open(60, pairs)
	w.start(ledger.Relay, 2, "z2")
	for _, shelters := range []bool{true, false} {
		w.node("relay-0").beat.Shelters, w.node("relay-1").beat.Shelters = shelters, shelters
		if w.pass(2 * outliving); (w.deeds[Rebalanced] == 0) != shelters {
			t.Errorf("with shelter %v, the planner did %v", shelters, w.deeds)
		}
	}
}

func TestAWishOutweighsBalanceButNotDeath(t *testing.T) {
	w := newWorld(t, Config{}, 2, 2)
	w.open(30, api.NewRoom{Speakers: 2, Relay: "relay-1", Mixer: "mixer-1"})
	w.pass(10 * time.Second)
	w.want(byRelay, counts{"relay-1": 30})
	w.want(byMixer, counts{"mixer-1": 30})
	w.node("mixer-1").dead = true
	w.pass(time.Second)
	w.want(byMixer, counts{"mixer-0": 30})
}

func TestAnEndedRoomIsRetiredOnceItsFeedHasEnded(t *testing.T) {
	w := newWorld(t, Config{}, 1, 1)
	ids := w.open(2, pairs)
	end := w.changing(ids[0], room.End, 0)
	again := *end
	w.ask(end, w.changing(ids[1], room.End, 0))
	ended := feed.Head{Profile: feed.Standard, Ended: true}
	w.do(ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(ids[0]), ended.Encode())}})
	w.pass(afterlife + time.Second)

	if rooms := w.mirror.Rooms(); len(rooms) != 1 || rooms[0].ID != ids[1] {
		t.Fatalf("%d rooms are left, want only the one whose mixer has not finished", len(rooms))
	}
	change, reopen := w.changing(ids[0], room.Invite, 0), &Request{Room: ids[0], Open: &pairs}
	if w.ask(change, reopen); codeOf(change) != api.Ended || codeOf(reopen) != api.KeyReused {
		t.Errorf("a retired room answers a change with %q and its own opening with %q", codeOf(change), codeOf(reopen))
	}
	if w.ask(&again); again.Refusal != nil || again.Event != end.Event {
		t.Errorf("asked again for its end, it answers %v (%v)", again.Event, again.Refusal)
	}
}

// BenchmarkTheTarget times what holds the cell's lock, with the nodes and rooms of peak.yaml.
func BenchmarkTheTarget(b *testing.B) {
	w := newWorld(b, Config{Admission: "off"}, 30, 10)
	w.rush(20_000, sixes)
	w.pass(settling)
	b.Run("a beat", func(b *testing.B) {
		for rev := w.mirror.Rev() + 1e9; b.Loop(); rev++ {
			w.cell.Hear(w.now, "mixer-0", w.node("mixer-0").beat, rev)
		}
	})
	b.Run("an admission", func(b *testing.B) {
		for b.Loop() {
			w.cell.open()
			_, _ = w.cell.admitRoom(w.now, "new", sixes)
			w.cell.close()
		}
	})
	b.Run("a sweep", func(b *testing.B) {
		for b.Loop() {
			w.now = w.now.Add(sweepInterval)
			w.planner.plan(w.now)
		}
	})
	b.Run("a mixer's death", func(b *testing.B) {
		n, _ := w.mirror.Node("mixer-1")
		w.do(ledger.SetState(n, ledger.Down))
		for w.catchUp(); b.Loop(); w.planner.upsets = 0 {
			if plan, _ := w.planner.plan(w.now); len(plan) != 2000 {
				b.Fatalf("%d rooms move", len(plan))
			}
		}
	})
}

func TestNoRoomsAreEvenedOutOntoASlowNode(t *testing.T) {
	w := newWorld(t, Config{}, 2, 1)
	w.open(10, pairs)
	w.start(ledger.Mixer, 1, "z1")
	newcomer := w.node("mixer-1")
	newcomer.beat.Trip = 2 * time.Millisecond
	w.beat(newcomer)
	newcomer.beat.Trip = 100 * time.Millisecond
	w.beat(newcomer)
	w.pass(10 * time.Second)
	w.want(byMixer, counts{"mixer-0": 10})
	newcomer.beat.Trip = 2 * time.Millisecond
	w.pass(10 * time.Second)
	w.want(byMixer, counts{"mixer-0": 6, "mixer-1": 4})
}

func TestANodeThatLagsGetsNoWorkUntilTheOthersAreAQuarterFull(t *testing.T) {
	w := newWorld(t, Config{NodeRooms: 80}, 3, 3)
	trips := func(trip time.Duration, names ...string) {
		for _, name := range names {
			w.node(name).beat.Trip = trip
		}
		w.pass(10 * time.Second)
	}
	trips(time.Millisecond, "relay-0", "relay-1", "relay-2", "mixer-0", "mixer-1", "mixer-2")
	trips(6*time.Millisecond, "relay-0", "mixer-0")
	w.open(16, pairs)
	w.pass(time.Minute)
	w.want(byPair, counts{"relay-1 relay-2": 8, "relay-2 relay-1": 8})
	w.want(byMixer, counts{"mixer-1": 8, "mixer-2": 8})

	w.open(59, pairs)
	w.want(byRelay, counts{"relay-0": 25, "relay-1": 25, "relay-2": 25})
	w.want(byMixer, counts{"mixer-0": 25, "mixer-1": 25, "mixer-2": 25})
}

func TestNobodyLagsInCompanyOrForBeingFarAway(t *testing.T) {
	for _, ms := range [][2][3]time.Duration{{{1, 1, 1}, {9, 8, 9}}, {{1, 1, 1}, {9, 8, 1}}, {{20, 1, 1}, {24, 1, 1}}} {
		w := newWorld(t, Config{}, 3, 1)
		for _, trips := range ms {
			for i, trip := range trips {
				w.node(fmt.Sprint("relay-", i)).beat.Trip = trip * time.Millisecond
			}
			w.pass(time.Second)
		}
		w.open(12, pairs)
		w.want(byRelay, counts{"relay-0": 4, "relay-1": 4, "relay-2": 4})
	}
}

func TestNoRoomsAreEvenedOutOntoARelayThatLags(t *testing.T) {
	w := newWorld(t, Config{}, 1, 1)
	w.open(10, pairs)
	w.start(ledger.Relay, 1, "z1")
	w.node("relay-0").beat.Trip, w.node("relay-1").beat.Trip = time.Millisecond, time.Millisecond
	w.beat(w.node("relay-1"))
	w.node("relay-1").beat.Trip = 6 * time.Millisecond
	w.pass(time.Minute)
	w.want(byPair, counts{"relay-0 relay-1": 10})
}

func TestARelayThatLagsHandsItsRoomsToStandbysThatHaveLittleToDo(t *testing.T) {
	for rooms, want := range map[int]counts{6: {"relay-1": 6}, 40: {"relay-0": 20, "relay-1": 20}} {
		w := newWorld(t, Config{NodeRooms: 80}, 2, 1)
		w.node("relay-0").beat.Trip, w.node("relay-1").beat.Trip = time.Millisecond, time.Millisecond
		w.open(rooms, pairs)
		w.pass(10 * time.Second)
		w.node("relay-0").beat.Trip = 6 * time.Millisecond
		w.pass(2 * time.Second)
		w.want(byRelay, want)
		w.pass(time.Minute)
		w.want(byRelay, want)
	}
}

func TestLagMovesARoomRarelyIfItProvesNothing(t *testing.T) {
	for name, tt := range map[string]struct {
		queues func(relay string, carries bool, at time.Duration) bool
		deaf   []string
		most   int
	}{
		"one narrow link":    {func(r string, carries bool, _ time.Duration) bool { return r == "relay-0" && carries }, nil, 3},
		"two narrow links":   {func(_ string, carries bool, _ time.Duration) bool { return carries }, nil, 3},
		"a late beat":        {func(r string, _ bool, at time.Duration) bool { return r == "relay-0" && at%(10*time.Second) == 0 }, nil, 0},
		"an unheard standby": {func(r string, _ bool, _ time.Duration) bool { return r == "relay-0" }, []string{"relay-1"}, 0},
	} {
		w := newWorld(t, Config{}, 2, 1)
		w.node("relay-0").beat.Trip, w.node("relay-1").beat.Trip = time.Millisecond, time.Millisecond
		w.node("mixer-0").beat.Unreachable = tt.deaf
		id := w.open(1, pairs)[0]
		w.pass(10 * time.Second)
		primary, moves := "relay-0", 0
		for at := time.Duration(0); at < 2*time.Minute; at += 200 * time.Millisecond {
			for _, relay := range []string{"relay-0", "relay-1"} {
				if w.node(relay).beat.Trip = time.Millisecond; tt.queues(relay, relay == primary, at) {
					w.node(relay).beat.Trip = 6 * time.Millisecond
				}
			}
			w.pass(200 * time.Millisecond)
			if state, _ := w.mirror.Room(id); state.Placement.Relay.Node != primary {
				primary, moves = state.Placement.Relay.Node, moves+1
			}
		}
		if moves > tt.most {
			t.Errorf("with %s, the room moved %d times in two minutes", name, moves)
		}
	}
}

func TestARoomLeavesTheRelayThatItAskedForOnlyOnceThatIsSlow(t *testing.T) {
	w := newWorld(t, Config{}, 2, 1)
	w.node("relay-1").beat.Trip = time.Millisecond
	w.open(2, api.NewRoom{Relay: "relay-0", Speakers: 2})
	for _, step := range []struct {
		trip time.Duration
		want string
	}{{time.Millisecond, "relay-0"}, {6 * time.Millisecond, "relay-0"}, {60 * time.Millisecond, "relay-1"}} {
		w.node("relay-0").beat.Trip = step.trip
		w.pass(10 * time.Second)
		w.want(byRelay, counts{step.want: 2})
	}
}

func TestOneRelayLagsAtATimeAndForAMinute(t *testing.T) {
	w := newWorld(t, Config{}, 3, 1)
	for _, slow := range []string{"", "relay-0", "relay-1", ""} {
		for _, relay := range []string{"relay-0", "relay-1", "relay-2"} {
			if w.node(relay).beat.Trip = time.Millisecond; relay == slow {
				w.node(relay).beat.Trip = 6 * time.Millisecond
			}
		}
		w.pass(2 * time.Second)
	}
	w.open(12, pairs)
	w.want(byRelay, counts{"relay-1": 6, "relay-2": 6})
	w.pass(time.Minute)
	w.open(24, pairs)
	w.want(byRelay, counts{"relay-0": 12, "relay-1": 12, "relay-2": 12})
}

func TestASlowRelayWhoseTrunkStallsLimps(t *testing.T) {
	w := newWorld(t, Config{}, 2, 1)
	w.node("relay-0").beat.Trip, w.node("relay-1").beat.Trip = 2*time.Millisecond, 2*time.Millisecond
	id := w.open(1, api.NewRoom{Relay: "relay-0"})[0]
	w.pass(time.Second)
	w.node("relay-0").beat.Trip, w.node("mixer-0").beat.Unreachable = 100*time.Millisecond, []string{"relay-0"}
	w.pass(time.Second)
	if state, _ := w.mirror.Room(id); state.Placement.Relay.Node != "relay-1" {
		t.Errorf("the room is still on %s", state.Placement.Relay.Node)
	}
	w.pass(2 * settling)
	if state, _ := w.mirror.Room(id); state.Placement.Standby.Vacant() {
		t.Error("the room lost a poor standby, and there is no better")
	}
}

func TestARelayThatLimpsOutlivesItsPostByAMoment(t *testing.T) {
	w := newWorld(t, Config{}, 3, 1)
	for _, name := range []string{"relay-0", "relay-1", "relay-2"} {
		w.node(name).beat.Trip = 2 * time.Millisecond
	}
	id := w.open(1, api.NewRoom{Relay: "relay-0"})[0]
	w.pass(5 * time.Second)
	w.node("relay-0").beat.Trip, w.node("mixer-0").beat.Behind = 100*time.Millisecond, []string{"relay-0"}
	for _, want := range []bool{true, false} {
		w.pass(settling * 9 / 10)
		if state, _ := w.mirror.Room(id); state.Placement.Relay.Node == "relay-0" || (state.Placement.Standby.Node == "relay-0") != want {
			t.Errorf("it should be the standby (%v) in %+v", want, state.Placement)
		}
	}
}

func TestARoomWhosePrimaryDiesDoesNotWaitForAStandbyThatLimps(t *testing.T) {
	w := newWorld(t, Config{}, 3, 1)
	for _, name := range []string{"relay-0", "relay-1", "relay-2"} {
		w.node(name).beat.Trip = 2 * time.Millisecond
	}
	id := w.open(1, api.NewRoom{Relay: "relay-0"})[0]
	w.pass(time.Second)
	before, _ := w.mirror.Room(id)
	standby := w.node(before.Placement.Standby.Node)
	standby.beat.Trip, standby.beat.Shelters, w.node("mixer-0").beat.Behind = 100*time.Millisecond, true, []string{standby.Name}
	w.pass(2 * settling)
	w.node("relay-0").dead = true
	w.pass(time.Second)
	after, _ := w.mirror.Room(id)
	if p := after.Placement; p.Relay.Node == "relay-0" || p.Relay.Node == standby.Name || p.Standby != before.Placement.Standby {
		t.Errorf("the third relay should be primary, and the standby stay, in %+v", p)
	}
}

func TestANodeThatLimpsLosesItsRoomsUntilItsNetworkHeals(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name   string
		slow   []string // Whose beats come to take 100 ms.
		behind string
		moves  bool
	}{
		{"a mixer", []string{"mixer-0"}, "mixer-0", true},
		{"a relay", []string{"relay-0"}, "relay-0", true},
		{"one that is slow but keeps up", []string{"mixer-0"}, "", false},
		{"one that is behind for another reason", nil, "mixer-0", false},
		{"one that is as slow as the others", []string{"mixer-0", "mixer-1"}, "mixer-0", false},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, Config{}, 2, 2)
			trips := func(trip time.Duration, names ...string) {
				for _, name := range names {
					w.node(name).beat.Trip = trip
				}
			}
			carried := func() int {
				return min(w.tally(byMixer)["mixer-0"], w.tally(func(p room.Placement) string { return p.Relay.Node })["relay-0"])
			}
			trips(2*ms, "mixer-0", "mixer-1", "relay-0", "relay-1")
			w.open(10, pairs)
			w.pass(time.Second)
			trips(100*ms, c.slow...)
			for _, behind := range [][]string{{c.behind}, nil} {
				w.node("mixer-0").beat.Behind = behind
				if w.pass(5 * time.Second); (carried() == 0) != c.moves {
					t.Fatalf("with feeds behind on %v, it carries %d rooms", behind, carried())
				}
			}
			trips(2*ms, c.slow...)
			if w.pass(10 * time.Second); carried() == 0 {
				t.Error("it was given no rooms after it healed")
			}
		})
	}
}
