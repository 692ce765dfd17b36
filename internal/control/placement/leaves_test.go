package placement_test

import (
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/control/controltest"
	"kiteline.dev/kiteline/internal/control/placement"
	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

var inOhio = []string{"relay-2", "relay-3", "relay-4"}

// ohio returns a cell with two relays of its own, and three at a far site.
func ohio(t *testing.T, config controltest.Config) *controltest.World {
	w := controltest.NewWorld(t, config, 5, 5)
	w.LocateFar("ohio", inOhio...)
	w.HearRelays()
	w.Pass(time.Second)
	return w
}

// offer does what control does with the host's offer from a site, and reports whether the site takes it.
func offer(w *controltest.World, id room.ID, site string) bool {
	r, _ := w.Mirror.Room(id)
	next := cell.NewRoom(r)
	w.Cell.Open()
	fits := placement.Locate(w.Cell, next, room.Host, site, w.Now) && w.Admission.AdmitAtSite(next, site, true)
	if w.Cell.Close(); fits {
		w.Do(ledger.Place(id, r.PlacementRev, next.Placement))
		w.CatchUp()
	}
	return fits
}

func openFromOhio(w *controltest.World, n int) []room.ID {
	ids := w.Open(n, at("ohio"))
	for _, id := range ids {
		if !offer(w, id, "ohio") {
			w.Fatal("the site refused an offer")
		}
	}
	return ids
}

func byLeaf(p room.Placement) string { return p.At("ohio").Relay.Node }

func TestARoomHasFarRelaysOnlyWhileSomebodySpeaksThere(t *testing.T) {
	w := ohio(t, controltest.Config{})
	w.Open(6, controltest.Pairs)
	ids := openFromOhio(w, 12)
	w.Pass(time.Minute)
	w.Want(controltest.ByPair, controltest.Counts{"relay-0 relay-1": 9, "relay-1 relay-0": 9})
	w.Want(byLeaf, controltest.Counts{"": 6, "relay-2": 4, "relay-3": 4, "relay-4": 4})
	for _, id := range ids {
		w.Ask(w.Changing(id, room.Leave, room.Host))
	}
	w.Pass(time.Second)
	w.Want(byLeaf, controltest.Counts{"": 18})
}

func TestALeafFailsOverAndIsRebalancedWithinItsSite(t *testing.T) {
	w := ohio(t, controltest.Config{})
	openFromOhio(w, 60)
	w.Node("relay-2").Dead, w.Node("relay-0").Dead = true, true
	w.Pass(20 * time.Second)
	w.Want(byLeaf, controltest.Counts{"relay-3": 30, "relay-4": 30})
	w.Want(func(p room.Placement) string { return p.At("ohio").Standby.Node }, controltest.Counts{"relay-3": 30, "relay-4": 30})

	w.LocateFar("ohio", "relay-2")
	w.Start(ledger.Relay, 0, "z0")
	w.Pass(time.Minute)
	if n := w.Tally(byLeaf)["relay-2"]; n < 15 {
		t.Errorf("the relay that came back has %d of 60 leaves", n)
	}
}

func TestASilentSiteKeepsTheLeavesWhoseSpeakersStay(t *testing.T) {
	w := ohio(t, controltest.Config{})
	ids := openFromOhio(w, 6)
	for _, name := range inOhio {
		w.Node(name).Dead = true
	}
	w.Pass(15 * time.Second)
	if offer(w, ids[5], "ohio") {
		t.Error("a site that is down took an offer")
	}
	for _, id := range ids[:3] {
		r, _ := w.Mirror.Room(id)
		next := cell.NewRoom(r)
		placement.NoteMove(w.Cell, next, room.Host, "")
		w.Do(ledger.Place(id, r.PlacementRev, next.Placement))
	}
	w.Pass(30 * time.Second)
	w.Want(byLeaf, controltest.Counts{"": 3, "relay-2": 1, "relay-3": 1, "relay-4": 1})
	w.Pass(20 * time.Second)
	w.Want(byLeaf, controltest.Counts{"": 6})
}

// awaitsOhio reports whether a kick or a mute of the host waits for a relay there.
func awaitsOhio(w *controltest.World, id room.ID) bool {
	r, _ := w.Mirror.Room(id)
	return slices.ContainsFunc(slices.Concat(r.Placement.Leaves, r.Placement.Lost), func(leaf room.Leaf) bool {
		return slices.Contains(inOhio, leaf.Relay.Node) && leaf.MayForward(room.Host, &r.Seats)
	})
}

func silenceOhio(w *controltest.World, silent bool) {
	for _, name := range inOhio {
		w.Node(name).Dead = silent // Control cannot tell that from a cut.
	}
}

func answerAtHome(w *controltest.World, id room.ID) {
	r, _ := w.Mirror.Room(id)
	next := cell.NewRoom(r)
	placement.NoteMove(w.Cell, next, room.Host, "")
	w.Do(ledger.Place(id, r.PlacementRev, next.Placement))
}

func TestARegionThatIsCutOffIsAwaitedUntilItCannotBeForwarding(t *testing.T) {
	for name, proof := range map[string]func(*controltest.World, room.ID){
		"the speaker comes home": answerAtHome,
		"its relays restart":     func(w *controltest.World, _ room.ID) { w.LocateFar("ohio", inOhio...) },
		"its relays catch up": func(w *controltest.World, _ room.ID) {
			for range 3 {
				silenceOhio(w, false)
				for _, name := range inOhio {
					w.Node(name).Report.Rev = w.Mirror.Rev()
				}
				w.Pass(time.Second)
			}
		},
		"its relays are removed": func(w *controltest.World, _ room.ID) {
			for _, name := range inOhio {
				if n, listed := w.Mirror.Node(name); listed {
					w.Do(ledger.RemoveNode(n))
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := ohio(t, controltest.Config{})
			for _, name := range inOhio {
				w.Node(name).Disposable = true
			}
			w.LocateFar("ohio", inOhio...)
			w.Pass(time.Second)
			id := openFromOhio(w, 1)[0]
			silenceOhio(w, true)
			for passed := time.Second; passed < placement.ForgetAfter+time.Minute; passed += time.Second {
				if w.Pass(time.Second); !awaitsOhio(w, id) {
					t.Fatalf("after %v no change waits for the relays that the host may still be talking to", passed)
				}
			}
			proof(w, id)
			if w.Pass(time.Second); awaitsOhio(w, id) {
				t.Error("the site is still awaited")
			}
		})
	}
}

func TestARegionThatIsCutOffIsAwaitedThoughItsLastSpeakerHasLostTheSeat(t *testing.T) {
	w := ohio(t, controltest.Config{})
	id := openFromOhio(w, 1)[0]
	silenceOhio(w, true)
	w.Ask(w.Changing(id, room.Leave, room.Host))
	if w.Pass(5 * time.Second); !awaitsOhio(w, id) {
		t.Error("the leave does not wait for the relays that have not heard of it")
	}
}

func TestASpeakerWhoLeftARegionBeforeItDiedIsNotAwaitedThere(t *testing.T) {
	w := ohio(t, controltest.Config{})
	id := openFromOhio(w, 1)[0]
	answerAtHome(w, id)
	silenceOhio(w, true)
	if w.Pass(65 * time.Second); awaitsOhio(w, id) {
		t.Error("the host's mutes wait for the dead site")
	}
}

func TestEachSiteKeepsAReserveOfItsOwn(t *testing.T) {
	w := ohio(t, controltest.Config{NodeRooms: 4})
	if n := len(w.Open(10, controltest.Pairs)); n != 4 {
		t.Errorf("two relays of four rooms and three far ones admit %d rooms, want 4", n)
	}
	w = controltest.NewWorld(t, controltest.Config{NodeRooms: 4}, 6, 5)
	w.LocateFar("ohio", "relay-4", "relay-5")
	w.Pass(time.Second)
	taken := 0
	for _, id := range w.Open(10, controltest.Pairs) {
		if offer(w, id, "ohio") {
			taken++
		}
	}
	if taken != 4 {
		t.Errorf("a site with two relays of four rooms takes %d leaves, want 4", taken)
	}
}

func TestTheOnlyRelayOfAFarSiteCanBeDrained(t *testing.T) {
	bug := knownbug.Expect(t, "The only relay of a far site drains only as its speakers leave")
	w := controltest.NewWorld(t, controltest.Config{}, 3, 2)
	w.LocateFar("ohio", "relay-2")
	w.Pass(time.Second)
	ids := openFromOhio(w, 2)
	w.Drain("relay-2")
	w.Pass(time.Minute)
	if n := w.Tally(byLeaf)["relay-2"]; n > 0 {
		bug.Errorf("after a minute it still has %d rooms", n)
	}
	if offer(w, w.Open(1, at("ohio"))[0], "ohio") {
		t.Error("it takes another room")
	}
	for _, id := range ids {
		w.Ask(w.Changing(id, room.Leave, room.Host))
	}
	w.Pass(time.Second)
	w.Want(byLeaf, controltest.Counts{"": 3})
}

func TestAnEncoderIsNotLeftOnARelayThatAnotherRegionCannotHear(t *testing.T) {
	bug := knownbug.Expect(t, "A WHIP encoder on a relay that is cut from another region is unheard there")
	w := ohio(t, controltest.Config{})
	id := openFromOhio(w, 1)[0]
	r, _ := w.Mirror.Room(id)
	cut := w.Node(byLeaf(r.Placement))
	cut.Report.SoleRelayOf.Add(id)
	cut.Report.Unreachable = []string{"relay-0", "relay-1"}
	w.Pass(20 * time.Second)
	if r, _ = w.Mirror.Room(id); byLeaf(r.Placement) == cut.Name {
		t.Error("the room's other speakers stay on that relay too")
	} else if r.Placement.At("ohio").Standby.Node == cut.Name {
		bug.Errorf("after 20 s the encoder still has only %s", cut.Name)
	}
}
