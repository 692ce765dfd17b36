package placement_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	. "kiteline.dev/kiteline/internal/control/controltest"
	"kiteline.dev/kiteline/internal/control/placement"
	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node/tariff"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/machine"
	"kiteline.dev/kiteline/internal/wire/api"
)

// openSeated opens rooms of two, with both speakers seated.
func openSeated(w *World, n int) []room.ID {
	ids := w.Open(n, Pairs)
	for _, id := range ids {
		w.Ask(w.Changing(id, room.Join, room.Host))
		w.Seat(id)
	}
	return ids
}

// connectRate returns how many connections a second the rooms' placements ask of a relay, from
// the first of them that names it until the last speaker's turn is over.
func connectRate(w *World, ids []room.ID, relay string) float64 {
	var from, until clock.Time
	speakers := 0
	for _, id := range ids {
		r, _ := w.Mirror.Room(id)
		p := &r.Placement
		if newest := placement.NewestRelay(p); newest.Node == relay && p.ConnectBy != 0 {
			if from == 0 || p.Since < from {
				from = p.Since
			}
			until, speakers = max(until, p.ConnectBy), speakers+r.Seats.Taken()
		}
	}
	return float64(speakers) / until.Sub(from).Seconds()
}

func TestStandbysTakeOverAndAreReplacedAtAPace(t *testing.T) {
	w := NewWorld(t, Config{}, 3, 3)
	ids := openSeated(w, 120)
	w.Node("relay-0").Dead = true
	w.Pass(1100 * time.Millisecond)
	w.Want(ByPair, Counts{"relay-1 ": 40, "relay-2 ": 40, "relay-1 relay-2": 20, "relay-2 relay-1": 20})
	w.Pass(2 * time.Second)
	if made := w.Actions[placement.Reconciled]; made == 0 || made > 2*(placement.Handovers+12) {
		t.Errorf("%d standbys were made in the first 3 s", made)
	}
	w.Pass(3 * time.Second)
	w.Want(ByPair, Counts{"relay-1 relay-2": 60, "relay-2 relay-1": 60})
	if rate := connectRate(w, ids, "relay-1"); !(rate > 0 && rate <= 1.05*6*placement.Handovers) {
		t.Errorf("a relay that carries rooms was sent %.0f standby connections a second", rate)
	}
}

func TestNodesThatShareTheirCoresShareTheirPace(t *testing.T) {
	rate := func(coreSet string) float64 {
		w := NewWorld(t, Config{}, 3, 3)
		for _, f := range slices.Clone(w.Nodes) {
			w.Equip(machine.Resources{Machine: coreSet, Cores: placement.PacedCores}, f.Name)
		}
		w.Pass(time.Second)
		ids := openSeated(w, 240)
		w.Node("relay-0").Dead = true
		w.Pass(3100 * time.Millisecond)
		return connectRate(w, ids, "relay-1")
	}
	if apart, together := rate(""), rate("one"); !(together > 0 && together <= apart/2) {
		t.Errorf("%.0f connections a second were planned on shared cores, and %.0f apart", together, apart)
	}
}

func TestRoomsWithNoRelayAllMoveAtOnceAndConnectAtAPace(t *testing.T) {
	w := NewWorld(t, Config{}, 1, 1)
	ids := openSeated(w, 100)
	w.Start(ledger.Relay, 0, "z0")
	w.Pass(PlanInterval)
	w.Want(ByPair, Counts{"relay-0 ": 100})
	if rate := connectRate(w, ids, "relay-0"); !(rate > 0.9*placement.MostConnects && rate < 1.01*placement.MostConnects) {
		t.Errorf("the relay was sent %.0f connections a second, want %.0f", rate, placement.MostConnects)
	}
}

func TestRelaysThatHaveRestartedAreWarmWithinSeconds(t *testing.T) {
	w := NewWorld(t, Config{}, 3, 3)
	w.Node("relay-1").Dead, w.Node("relay-2").Dead = true, true
	w.Pass(2 * time.Second)
	ids := openSeated(w, 200)
	w.Pass(time.Second)
	w.Start(ledger.Relay, 1, "z1")
	w.Start(ledger.Relay, 2, "z2")
	w.Pass(2 * placement.SweepInterval)
	w.Want(ByPair, Counts{"relay-0 relay-1": 100, "relay-0 relay-2": 100})
	if rate := connectRate(w, ids, "relay-1"); !(rate > 0.4*placement.MostConnects && rate < 0.7*placement.MostConnects) {
		t.Errorf("an empty relay was sent %.0f standby connections a second", rate)
	}
}

func TestAPromotionShortensTheTurnsOfThoseWhoStillConnect(t *testing.T) {
	w := NewWorld(t, Config{}, 2, 3)
	w.Node("relay-1").Dead = true
	w.Pass(2 * time.Second)
	ids := openSeated(w, 240)
	w.Start(ledger.Relay, 1, "z1")
	openSeated(w, 80) // They go to relay-1, which is then half idle, and so is given long turns.
	w.Pass(3 * placement.SweepInterval)
	before := map[room.ID]room.Placement{}
	for _, id := range ids {
		if r, _ := w.Mirror.Room(id); r.Placement.Relay.Node == "relay-0" && r.Placement.Turn > 0 {
			before[id] = r.Placement
		}
	}
	w.Start(ledger.Relay, 0, "z0")
	w.Pass(PlanInterval)
	shortened := 0
	for id, was := range before {
		r, _ := w.Mirror.Room(id)
		if p := r.Placement; was.ConnectBy.Sub(p.Since) > was.Turn {
			if shortened++; p.Relay != was.Standby || p.Turn > was.Turn/2 || p.ConnectBy >= was.ConnectBy {
				t.Fatalf("the placement went from %+v to %+v", was, p)
			}
		}
	}
	if shortened == 0 {
		t.Error("no room was still connecting")
	}
}

func TestLargeRelaysConnectDisplacedSpeakersAsFastAsControlCanPassTheirOffers(t *testing.T) {
	for _, tt := range []struct {
		relays                         int
		relayCores, controlCores, want float64
	}{{1, 24, 12, 12}, {2, 24, 12, 6}, {1, 8, 12, 8}, {1, 24, 1, placement.PacedCores}, {1, 2, 12, 2}} {
		w := NewWorld(t, Config{Off: true}, 1, 1)
		w.Equip(machine.Resources{Cores: tt.controlCores}, "control-0")
		ids := openSeated(w, 100)
		for i := range tt.relays {
			w.Start(ledger.Relay, i, fmt.Sprint("z", i))
			w.Equip(machine.Resources{Cores: tt.relayCores}, fmt.Sprint("relay-", i))
		}
		w.Pass(PlanInterval)
		if cores := connectRate(w, ids, "relay-0") / placement.MostConnects; !(cores > 0.9*tt.want && cores < 1.01*tt.want) {
			t.Errorf("%+v: a relay was sent connections for %.1f cores", tt, cores)
		}
	}
}

func TestDisplacedSpeakersAreConnectedOnTheIdlePartOfSharedCores(t *testing.T) {
	rate := func(busyStores float64) float64 {
		w := NewWorld(t, Config{Off: true}, 1, 1)
		ids := openSeated(w, 100)
		shared := machine.Resources{Machine: "one", Cores: 12}
		for _, f := range slices.Clone(w.Nodes) {
			if w.Equip(shared, f.Name); f.Role == ledger.Store {
				w.Node(f.Name).Report.Busy = busyStores
			}
		}
		w.Pass(3 * time.Second)
		w.Start(ledger.Relay, 0, "z0")
		w.Equip(shared, "relay-0")
		w.Pass(PlanInterval)
		return connectRate(w, ids, "relay-0") / placement.MostConnects
	}
	if idle, busy := rate(0), rate(3); !(idle > 2.7 && idle < 3.01 && busy > 1.8 && busy < 2.01) {
		t.Errorf("a relay that shares 12 cores with five nodes was sent connections for %.1f of them, and for %.1f if those were busy",
			idle, busy)
	}
}

func TestAllSpeakersOfALargeFailoverWithNoStandbyAreBackInThreeSeconds(t *testing.T) {
	t.Parallel()
	for name, cores := range map[string][2]float64{"a fast relay": {1, 8}, "a small control node": {1.2, 0.5}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := NewWorld(t, Config{}, 1, 3)
			w.Equip(machine.Resources{Cores: cores[1]}, "control-0")
			took, speakers := restartAFullRelay(w, machine.Resources{Cores: cores[0], RoomsPerCore: 400})
			if offers := time.Duration(float64(speakers) / cores[1] * float64(tariff.Reconnect)); max(took, offers) > longestTurns {
				t.Errorf("the turns of %d speakers take %v, and control has time for them in %v", speakers, took, offers)
			}
		})
	}
}

func TestSpeakersOfALargeFailoverOnSharedCoresAreBackInThreeSeconds(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "A large failover with no standby misses its 3 s")
	w, shared := NewWorld(t, Config{}, 1, 3), machine.Resources{Machine: "one", Cores: 1, RoomsPerCore: 400}
	for _, n := range slices.Clone(w.Nodes) {
		w.Equip(shared, n.Name)
	}
	if took, speakers := restartAFullRelay(w, shared); took > 5*longestTurns {
		t.Errorf("the turns of %d speakers take %v", speakers, took)
	} else if took > longestTurns {
		bug.Errorf("the turns of %d speakers take %v", speakers, took)
	}
}

func TestSpeakersOfALargeFailoverWithAdmissionOffAreBackInThreeSeconds(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "A large failover with no standby misses its 3 s")
	w := NewWorld(t, Config{Off: true}, 1, 3)
	ids := w.Open(600, api.NewRoom{Engine: room.Synthetic, Profile: feed.Thin, Speakers: 6})
	for _, id := range ids {
		for range 6 {
			w.Seat(id)
		}
	}
	died := w.Now
	w.Start(ledger.Relay, 0, "z0")
	w.Equip(machine.Resources{Cores: 1}, "relay-0")
	w.Pass(time.Second)
	var last clock.Time
	for _, id := range ids {
		r, _ := w.Mirror.Room(id)
		last = max(last, r.Placement.ConnectBy)
	}
	if took := last.Sub(died); took > 6*time.Second {
		t.Errorf("the last speaker's turn to connect ends %v after the death", took)
	} else if took > 3*time.Second {
		bug.Errorf("the last speaker's turn to connect ends %v after the death", took)
	}
}

// longestTurns leaves 0.9 s of a failover's 3 s to notice the death, and the rest for the last handshake.
const longestTurns = 1750 * time.Millisecond

// restartAFullRelay fills the only relay with thin rooms of six, restarts it, and returns how long all turns to connect take.
func restartAFullRelay(w *World, relay machine.Resources) (turns time.Duration, speakers int) {
	w.Equip(relay, "relay-0")
	w.Pass(time.Second)
	ids := w.Open(600, api.NewRoom{Engine: room.Synthetic, Profile: feed.Thin, Speakers: 6})
	for _, id := range ids {
		w.Seat(id)
	}
	w.Start(ledger.Relay, 0, "z0")
	w.Equip(relay, "relay-0")
	w.Pass(time.Second)
	for _, id := range ids {
		r, _ := w.Mirror.Room(id)
		turns, speakers = max(turns, r.Placement.ConnectBy.Sub(r.Placement.Since)), speakers+r.Seats.Taken()
	}
	return turns, speakers
}
