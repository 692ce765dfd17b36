package admission_test

import (
	"fmt"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/control/admission"
	. "kiteline.dev/kiteline/internal/control/controltest"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/machine"
)

// equipControl restarts a world's control nodes. Each has a zone, or "" for none, and the first so many are members.
func equipControl(w *World, resources machine.Resources, members int, zones ...string) {
	for i, zone := range zones {
		name := fmt.Sprint("control-", i)
		if zone == "" {
			zone = name
		}
		w.Start(ledger.Control, i, zone)
		w.Node(name).API = i >= members
		w.Equip(resources, name)
	}
}

// largeWorld returns a cell in which the relays, the mixers and the stores limit nothing.
func largeWorld(t *testing.T) *World {
	w := NewWorld(t, Config{}, 3, 3)
	for i := range 3 {
		w.Equip(machine.Resources{Cores: 200}, fmt.Sprint("relay-", i), fmt.Sprint("mixer-", i), fmt.Sprint("store-", i))
	}
	return w
}

// roomsOfFour returns how many synthetic rooms the empty cell would admit.
func roomsOfFour(w *World) int {
	w.Pass(time.Second)
	return w.Admission.Capacity().For(sixes).RoomsLeft
}

func TestStreamsFitTheControlNodesThatAnyLossLeaves(t *testing.T) {
	const each = 900 / admission.UsualSpeakers // rooms for each node, which holds 1,000 connections
	for name, c := range map[string]struct {
		members int
		zones   []string
		nodes   int
	}{
		"one member":                   {1, []string{""}, 1},
		"three members without zones":  {3, []string{"", "", ""}, 2},
		"five members in three zones":  {5, []string{"a", "a", "b", "b", "c"}, 3},
		"five members in one zone":     {5, []string{"a", "a", "a", "a", "a"}, 4},
		"four API nodes without zones": {3, []string{"", "", "", "", "", "", ""}, 3},
		"four API nodes in three":      {3, []string{"a", "b", "c", "a", "a", "b", "c"}, 2},
		"all API nodes in one zone":    {3, []string{"a", "b", "c", "a", "a", "a", "a"}, 2},
	} {
		w := largeWorld(t)
		equipControl(w, machine.Resources{Cores: 200, Connections: 1000}, c.members, c.zones...)
		if got := roomsOfFour(w); got != c.nodes*each {
			t.Errorf("%s: %d rooms are admitted, want %d", name, got, c.nodes*each)
		}
	}
}

func TestAZonesStreamsCanOpenAgainInTime(t *testing.T) {
	w := largeWorld(t)
	// Four fifths of the streams would come to one API node.
	equipControl(w, machine.Resources{Cores: 200}, 3, "a", "b", "c", "a", "a", "a", "a", "b")
	if got, want := roomsOfFour(w), 2*ledger.APIStreamRate*5/4/admission.UsualSpeakers; got != want {
		t.Errorf("%d rooms are admitted, want %d", got, want)
	}
}

func TestACellWithoutZonesIsLimitedOnlyByItsLedger(t *testing.T) {
	w := largeWorld(t)
	equipControl(w, machine.Resources{Cores: 8, Connections: 18_000}, 3, "", "", "")
	if got := roomsOfFour(w); got != 5000 {
		t.Errorf("%d rooms are admitted", got)
	}
}

func TestOffersFitTheControlCoresOutsideTheRelaysZone(t *testing.T) {
	admitted := func(zones ...string) int {
		w := largeWorld(t)
		equipControl(w, machine.Resources{Cores: 1}, 3, zones...)
		return roomsOfFour(w)
	}
	if apart, beside := admitted("", "", ""), admitted("z0", "z1", "z2"); beside > apart*2/3+1 {
		t.Errorf("control in the relays' zones admits %d rooms, and %d in zones of its own", beside, apart)
	}
}

func TestFeedsFitTheStoresOutsideAnyZone(t *testing.T) {
	admitted := func(zones int) int {
		w := largeWorld(t)
		for i := range 6 {
			w.Start(ledger.Store, i, fmt.Sprint("z", i%zones))
			w.Node(fmt.Sprint("store-", i)).Report.Throughput = 5.1e6
		}
		return roomsOfFour(w)
	}
	if six, three, one := admitted(6), admitted(3), admitted(1); three > six*4/5+1 || three < six*4/5-1 || one != six {
		t.Errorf("six stores admit %d rooms in six zones, %d in three and %d in one", six, three, one)
	}
}
