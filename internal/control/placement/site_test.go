package placement_test

import (
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/control"
	"kiteline.dev/kiteline/internal/control/controltest"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/machine"
	"kiteline.dev/kiteline/internal/wire/api"
)

func at(site string) api.NewRoom { return api.NewRoom{Engine: room.Synthetic, Speakers: 2, Site: site} }

// oslo returns a cell of five relays. A large and a small one share a zone at the site oslo.
func oslo(t *testing.T) *controltest.World {
	w := controltest.NewWorld(t, controltest.Config{}, 5, 5)
	w.Start(ledger.Relay, 1, "z0")
	w.Equip(machine.Resources{Cores: 2}, "relay-0", "relay-2", "relay-3", "relay-4")
	w.Locate("oslo", "relay-0", "relay-1")
	w.Pass(time.Second)
	return w
}

func TestASitesRoomsAreDealtByCapacityAndStayThere(t *testing.T) {
	w := oslo(t)
	w.Open(90, at("oslo"))
	w.Pass(time.Minute)
	w.Want(controltest.ByPair, controltest.Counts{
		"relay-0 relay-2": 20, "relay-0 relay-3": 20, "relay-0 relay-4": 20,
		"relay-1 relay-2": 10, "relay-1 relay-3": 10, "relay-1 relay-4": 10,
	})
}

func TestARoomGoesElsewhereUntilItsSiteHasSpace(t *testing.T) {
	w := controltest.NewWorld(t, controltest.Config{NodeRooms: 4}, 4, 4)
	w.Locate("oslo", "relay-3")
	w.Pass(time.Second)
	wantLeft := func(n int) {
		t.Helper()
		if got, want := w.Admission.Capacity().For(at("oslo")).Sites, []api.Site{{Name: "oslo", RoomsLeft: n}}; !slices.Equal(got, want) {
			t.Fatalf("the sites are %v, want %v", got, want)
		}
	}
	wantLeft(4)
	ids := w.Open(6, at("oslo"))
	w.Open(1, at("nowhere"))
	w.Pass(time.Minute)
	w.Want(controltest.ByRelay, controltest.Counts{"relay-0": 1, "relay-1": 1, "relay-2": 1, "relay-3": 4})
	wantLeft(0)

	w.Ask(w.Changing(ids[0], room.End, 0))
	w.Pass(time.Minute)
	if n := w.Cell.Node("relay-3").Rooms; n != 4 {
		t.Errorf("the site has %d rooms after one ended, want 4 again", n)
	}
}

func TestRoomsReturnToTheirSite(t *testing.T) {
	for _, lost := range [][]string{{"relay-1"}, {"relay-0", "relay-1"}} {
		w := oslo(t)
		w.Open(90, at("oslo"))
		for _, name := range lost {
			w.Node(name).Dead = true
		}
		w.Pass(time.Minute)
		w.Locate("oslo", lost...)
		w.Pass(2 * time.Minute)
		if got := w.Tally(controltest.ByRelay); got["relay-0"]+got["relay-1"] != 90 || got["relay-1"] < 24 || got["relay-1"] > 36 {
			t.Errorf("after %v came back the relays have %v, want about 60 and 30 at the site", lost, got)
		}
		if got := w.Tally(func(p room.Placement) string { return p.Standby.Node }); got["relay-2"]+got["relay-3"]+got["relay-4"] != 90 {
			t.Errorf("after %v came back the standbys are %v, want all in other zones", lost, got)
		}
		before := w.KV.Since(ledger.StatePrefix, 0)
		w.Pass(time.Minute)
		if after := w.KV.Since(ledger.StatePrefix, 0); after.Rev != before.Rev {
			t.Errorf("rooms still move: %+v", w.LastAction)
		}
	}
}

// A control node whose view lacks another's admission can still admit a room to a site,
// but to a named relay only while that is far from full.
func TestASiteDoesNotSerializeAdmission(t *testing.T) {
	admitted := func(ask api.NewRoom, fill float64) (n int) {
		for i := range 16 {
			w := oslo(t)
			for w.Cell.Node("relay-0").Fill(0) < fill {
				w.Open(1, ask)
			}
			w.Now = w.Now.Add(time.Duration(i) * time.Microsecond)
			stale := ledger.NewMirror()
			stale.Apply(w.KV.Since(ledger.StatePrefix, 0))
			w.Ask(w.Opening(ask))
			w.Now = w.Now.Add(time.Duration(i) * time.Microsecond) // The time picks the lane.
			second := w.Opening(ask)
			if err := w.OtherBatcher(stale).Decide(t.Context(), w.KV, w.Clock, []*control.Request{second}); err != nil {
				t.Fatal(err)
			}
			if second.Answered && second.Placement.Relay.Node == "relay-0" {
				n++
			}
		}
		return n
	}
	named := api.NewRoom{Engine: room.Synthetic, Relay: "relay-0"}
	if site, empty, full := admitted(at("oslo"), 0), admitted(named, 0), admitted(named, 0.92); site != 14 || empty != 14 || full != 0 {
		t.Errorf("of 16 stale views, %d admitted to a site, %d to an empty relay and %d to a nearly full one; "+
			"want 14 (seven lanes of eight), 14 and 0", site, empty, full)
	}
}

func TestAStaleViewCannotTakeASitesRelayOverTheOperatorsCap(t *testing.T) {
	for i := range 8 {
		w := controltest.NewWorld(t, controltest.Config{NodeRooms: 20}, 5, 5)
		w.Locate("oslo", "relay-0")
		w.Pass(time.Second)
		w.Open(19, at("oslo"))
		stale := ledger.NewMirror()
		stale.Apply(w.KV.Since(ledger.StatePrefix, 0))
		w.Ask(w.Opening(at("oslo")))
		second := []*control.Request{w.Opening(at("oslo"))}
		now := controltest.At(w.Now.Add(time.Duration(i) * time.Microsecond))
		if err := w.OtherBatcher(stale).Decide(t.Context(), w.KV, now, second); err != nil {
			t.Fatal(err)
		}
		w.CatchUp()
		w.Want(controltest.ByRelay, controltest.Counts{"relay-0": 20})
	}
}
