package placement_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/control/controltest"
	"kiteline.dev/kiteline/internal/control/placement"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/machine"
	"kiteline.dev/kiteline/internal/wire/api"
)

// sixSites returns a cell of six relays, each at its own site, and three mixers, all of four cores. It has
// 2,400 rooms of six, which name those sites if sited is set.
func sixSites(t *testing.T, sited bool) *controltest.World {
	w := controltest.NewWorld(t, controltest.Config{NodeRooms: 1200}, 6, 3)
	for _, n := range slices.Clone(w.Nodes) {
		w.Equip(machine.Resources{Cores: 4}, n.Name)
		w.Locate(n.Name, n.Name)
	}
	w.Pass(time.Second)
	for i := range 2400 {
		ask := api.NewRoom{Engine: room.Synthetic, Speakers: 6}
		if sited {
			ask.Site = fmt.Sprint("relay-", i%6)
		}
		w.Open(1, ask)
	}
	return w
}

func TestANodeThatComesBackIsFullAgainWithinSeconds(t *testing.T) {
	for _, c := range []struct {
		name, node string
		sited      bool
		rooms      int // What it must carry again. Rooms without a site stop moving a quarter short of even.
	}{
		{"a site's relay", "relay-0", true, 400},
		{"any relay", "relay-0", false, 300},
		{"a mixer", "mixer-0", false, 640},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			w := sixSites(t, c.sited)
			w.Node(c.node).Dead = true
			w.Pass(20 * time.Second)
			w.Locate(c.node, c.node)
			start, longestConnect := w.Now, time.Duration(0)
			clear(w.Actions)
			for had := 0; had < c.rooms && w.Now.Sub(start) < 5*time.Minute; {
				w.Pass(time.Second)
				has := w.Cell.Node(c.node).Rooms
				if has-had > 200 {
					t.Errorf("it was given %d rooms in a second", has-had)
				}
				had = has
				for _, r := range w.Cell.Rooms() {
					longestConnect = max(longestConnect, r.Placement.ConnectBy.Sub(w.Now))
				}
			}
			took := w.Now.Sub(start)
			t.Logf("%v, %d moves; a room waited at most %v for its standby", took, w.Actions[placement.Rebalanced], longestConnect)
			if took > 16*time.Second || longestConnect > 3*time.Second {
				t.Errorf("it took %v to carry %d rooms again, and a room waited %v for its standby", took, c.rooms, longestConnect)
			}
			w.Pass(40 * time.Second)
			clear(w.Actions)
			if w.Pass(10 * time.Second); len(w.Actions) > 0 {
				t.Errorf("the planner still does %v", w.Actions)
			}
		})
	}
}

func TestASuccessorThatFailsIsNotPromoted(t *testing.T) {
	w := oslo(t)
	w.Node("relay-0").Dead, w.Node("relay-1").Dead = true, true
	w.Pass(3 * time.Second)
	w.Open(30, at("oslo"))
	w.Pass(placement.FormerPrimaryTime)
	w.Locate("oslo", "relay-0")
	w.Pass(3 * time.Second)
	if n := w.Cell.Node("relay-0"); n.Pending == 0 || n.Rooms > 0 {
		t.Fatalf("after 3 s the site's relay has %d rooms, and a load of %d is on its way", n.Rooms, n.Pending)
	}
	w.Drain("relay-0")
	for range 20 {
		if w.Pass(time.Second); w.Cell.Node("relay-0").Rooms > 0 {
			t.Fatal("a draining relay was made a primary")
		}
	}
	if n := w.Cell.Node("relay-0"); n.Pending != 0 || n.Standbys > 0 {
		t.Errorf("it still stands by for %d rooms", n.Standbys)
	}
}

func TestEveningOutTheLoadLeavesNoRoomWithBothRelaysInOneZone(t *testing.T) {
	w := controltest.NewWorld(t, controltest.Config{}, 2, 2)
	w.Open(60, api.NewRoom{Engine: room.Synthetic, Speakers: 2})
	w.Start(ledger.Relay, 2, "z0")
	for range 60 {
		w.Pass(time.Second)
		if pairs := w.Tally(controltest.ByPair); pairs["relay-0 relay-2"]+pairs["relay-2 relay-0"] > 0 {
			t.Fatalf("the rooms' relays are %v", pairs)
		}
	}
	rooms := slices.Sorted(maps.Values(w.Tally(controltest.ByRelay)))
	if len(rooms) != 3 || 2*rooms[0] < rooms[2] {
		t.Errorf("the relays carry %v rooms", rooms)
	}
}

func TestNoRoomIsRebalancedJustAfterTheLedgerWasSlowOverAMove(t *testing.T) {
	w := controltest.NewWorld(t, controltest.Config{}, 2, 1)
	w.Open(100, controltest.Pairs)
	w.Pass(5 * time.Second)
	w.Start(ledger.Mixer, 1, "z1")
	for w.Actions[placement.Rebalanced] == 0 {
		w.Pass(controltest.PlanInterval)
	}
	moved := w.Actions[placement.Rebalanced]
	w.Now = w.Now.Add(400 * time.Millisecond) // The step that made those moves has taken this long.
	if w.Pass(3 * time.Second); w.Actions[placement.Rebalanced] != moved {
		t.Errorf("%d more rooms are moved on a slow ledger", w.Actions[placement.Rebalanced]-moved)
	}
	if w.Pass(3 * time.Second); w.Actions[placement.Rebalanced] == moved {
		t.Errorf("no room is moved after the first %d", moved)
	}
}
