package federation

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/room"
)

// lose removes a cell by force.
func (c *testCell) lose() { c.record.State, c.down = ledger.CellRemoved, true }

// recoverLedger keeps a cell's rooms, and loses its plans and marks.
func (s *testService) recoverLedger(c *testCell) {
	c.config.Ledger, c.lineage = memory.New(), c.lineage+1
	c.config.Marks = c.marks()
	c.lastReading.Store(nil)
	for key := range c.keys.Range {
		if err := c.open(s.t.Context(), key.(string)); err != nil {
			s.t.Fatal(err)
		}
	}
}

// tryAnyhow is try at a cell that may be alone.
func (s *testService) tryAnyhow(c *testCell, key, site string) error {
	if len(c.Directory().Others()) > 0 {
		_, err := s.try(int(c.record.Named), key, site)
		return err
	}
	if err := c.CheckAlone(s.t.Context(), key); err != nil {
		return err
	}
	return c.open(s.t.Context(), key)
}

func (s *testService) expect(via, key string, want api.Code) {
	s.t.Helper()
	if err := s.tryAnyhow(s.cells[via], key, ""); (err == nil) != (want == "") || err != nil && api.CodeOf(err) != want {
		s.t.Errorf("at %s, the key %q gets %v, want %q", via, key, err, want)
	}
}

func TestKeysAreHandedOnUntilNoCellOfTheirTimeIsLeft(t *testing.T) {
	s := grownFromOne(t, "alone")
	s.open(1, "of three", "c1")
	for i := range 5 {
		s.cells[fmt.Sprint("c", i)].lose()
		s.grow(1)
		s.forgetPlans()
	}
	s.cells["c5"].down = true
	s.connect()
	s.expect("c6", "new", "")
	s.cells["c5"].down = false
	s.connect()
	s.expect("c6", "alone", api.KeyReused)
	s.expect("c6", "of three", api.KeyReused)
}

func TestKeysWaitForACellThatWasRemovedBeforeItHandedThemOver(t *testing.T) {
	for _, returns := range []bool{true, false} {
		s := newTestService(t, 2)
		s.connect([2]string{"c0", "c1"})
		s.open(0, "old", "")
		first := s.cells["c0"]
		first.lose()
		s.connect()
		s.expect("c1", "old", api.Unavailable)
		s.expect("c1", "new", api.Unavailable)
		first.down, first.record.Forgotten = !returns, !returns
		s.connect()
		if s.expect("c1", "new", ""); returns {
			s.expect("c1", "old", api.KeyReused)
		}
	}
}

func TestTheFirstOfTwoCellsLeavesOnlyOnceTheOtherHasItsKeys(t *testing.T) {
	s := newTestService(t, 2)
	s.connect([2]string{"c0", "c1"})
	s.open(0, "old", "")
	first := s.cells["c0"]
	first.record.State, first.record.Turns = ledger.CellDraining, 1
	if s.gossip(); first.MayLeave() == nil {
		t.Error("it may leave before the handover")
	}
	if s.connect(); first.MayLeave() != nil {
		t.Errorf("after the handover: %v", first.MayLeave())
	}
	first.lose()
	s.connect()
	s.expect("c1", "old", api.KeyReused)
	s.expect("c1", "new", "")
}

func TestARegistrarThatIsBehindItsLedgerRecordsNoPlan(t *testing.T) {
	s := newTestService(t, 2)
	first := s.cells["c0"]
	stale := first.view.Load()
	s.grow(1)
	first.view.Store(stale)
	found, err := first.serveLookup(t.Context(), lookup{Key: []byte("late"), Membership: stale.membership, Proposal: ledger.Plan{Cells: []string{"c0"}}})
	if err != nil || !found.OtherMembership {
		t.Errorf("it answers %+v (%v)", found, err)
	}
}

func TestTheRegistrarsOfFormat3AreRead(t *testing.T) {
	var c ledger.Cell
	err := json.Unmarshal([]byte(`{"registrars": [["a"], {"cells": ["a", "b"], "era": 2}]}`), &c)
	if want := []ledger.Registry{{Cells: []string{"a"}}, {Cells: []string{"a", "b"}, Era: 2}}; err != nil || !slices.EqualFunc(c.Registrars, want, ledger.Registry.Equal) {
		t.Errorf("got %+v (%v)", c.Registrars, err)
	}
}

// Any number of cells are added, drained, recovered, removed and added back, with and without time for a handover.
func TestNoKeyOpensTwoRoomsHoweverManyCellsAreLost(t *testing.T) {
	opened := 0
	for seed := range uint64(25) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newTestService(t, 1+int(seed%3))
		pick := func(removed bool) (c *testCell, of int) {
			ids := slices.DeleteFunc(slices.Sorted(maps.Keys(s.cells)), func(id string) bool { return (s.cells[id].record.State == ledger.CellRemoved) != removed })
			if len(ids) == 0 {
				return nil, 0
			}
			return s.cells[ids[random.IntN(len(ids))]], len(ids)
		}
		for step := range 25 {
			switch c, members := pick(false); random.IntN(12) {
			case 0, 1:
				s.grow(1)
			case 2:
				s.forgetPlans()
			case 3:
				s.recoverLedger(c)
			case 4:
				c.record.Turns++
				c.record.State = map[bool]ledger.CellState{true: ledger.CellDraining, false: ledger.CellActive}[c.record.State == ledger.CellActive]
			case 5, 6:
				if members > 1 {
					c.lose()
					c.down = random.IntN(3) > 0
				}
			case 7:
				if c, _ = pick(true); c != nil {
					c.record.Term, c.record.State, c.down = c.record.Term+1, ledger.CellActive, false
				}
			}
			from, _ := pick(false)
			to, _ := pick(false)
			if cut := [2]string{from.record.ID, to.record.ID}; random.IntN(3) == 0 {
				s.gossip(cut)
			} else {
				s.connect(cut)
			}
			for _, key := range []int{step, random.IntN(step + 1), random.IntN(step + 1)} {
				via, _ := pick(false)
				site, _ := pick(false)
				_ = s.tryAnyhow(via, fmt.Sprint("key ", key), site.record.ID)
			}
		}
		opened += s.countRooms(t, seed)
	}
	if opened < 25*10 {
		t.Errorf("only %d rooms opened", opened)
	}
}

func TestNoPlanAndNoHandoverCountsBeforeItIsWitnessed(t *testing.T) {
	unwitnessed := func(context.Context) error { return errors.New("the stores are down") }
	s := newTestService(t, 2)
	s.connect([2]string{"c0", "c1"})
	s.open(0, "old", "")
	first, second := s.cells["c0"], s.cells["c1"]
	first.record.State, first.record.Turns, second.config.AwaitWitnesses = ledger.CellDraining, 1, unwitnessed
	if s.connect(); first.MayLeave() == nil {
		t.Error("the keys count as handed over")
	}
	ctx, cancel := context.WithTimeout(t.Context(), pollInterval)
	defer cancel()
	in := lookup{Key: []byte("new"), Membership: second.view.Load().membership, Proposal: ledger.Plan{Cells: []string{"c0"}}}
	if found, err := second.serveLookup(ctx, in); err == nil {
		t.Errorf("a registrar answers %+v", found)
	}
}

func TestADrainIsNotAcknowledgedBeforeItIsWitnessed(t *testing.T) {
	c := newTestService(t, 1).cells["c0"]
	c.config.Mirror, c.config.AwaitWitnesses = ledger.NewMirror(), func(context.Context) error { return errors.New("the stores are down") }
	close(c.view.Load().replaced) // No watch follows the ledger.
	_, err := c.Amend(t.Context(), "c0", func(_ ledger.Directory, c *ledger.Cell) error {
		c.State = ledger.CellDraining
		return nil
	})
	if api.CodeOf(err) != api.Unavailable {
		t.Errorf("it is answered with %v", err)
	}
}

func TestACellThatIsRecoveredAfterItsRemovalHandsItsKeysOver(t *testing.T) {
	for state, hands := range map[ledger.CellState]bool{ledger.CellRemoved: true, ledger.CellActive: false} {
		c := newTestService(t, 2).cells["c0"]
		own := c.Directory().Own()
		own.State = state
		install(t, c, ledger.Service("").Recall("c0", c.Directory().With(own)))
		if _, err := c.serveKeys(t.Context(), keysRequest{Registry: ledger.Registry{Cells: []string{"c0", "c1"}, Era: 2}}); (err == nil) != hands {
			t.Errorf("a recovered cell that is %s answers %v", state, err)
		}
	}
}

// interrupt leaves a key's plan at one registrar, as a try does that goes no further.
func (s *testService) interrupt(at, key string, plan ...string) {
	c := s.cells[at]
	if _, err := c.find(s.t.Context(), c.Directory(), []byte(key), ledger.Plan{Cells: append(plan, endOfPlan)}); err != nil {
		s.t.Fatal(err)
	}
}

// withoutThird returns a service that has had a room, and has removed the last of its three cells.
func withoutThird(t *testing.T) *testService {
	s := newTestService(t, 3)
	s.open(0, "old", "c2")
	s.cells["c2"].lose()
	s.connect()
	return s
}

func TestAHandoverDoesNotMakeANewKeyReused(t *testing.T) {
	s := withoutThird(t)
	s.interrupt("c0", "new", "c1", "c0")
	s.cells["c0"].record.State, s.cells["c0"].record.Turns = ledger.CellDraining, 1
	s.connect()
	s.expect("c1", "new", "")
	for range 2 {
		s.expect("c1", "old", api.KeyReused)
		s.forgetPlans()
	}
}

// The first cell of the plan has refused the key, and loses that refusal in a recovery.
func TestAPlanThatWasHandedOverOpensNoSecondRoom(t *testing.T) {
	for _, removed := range []bool{false, true} {
		s := newTestService(t, 4)
		for _, registrar := range []string{"c0", "c1", "c2"} {
			s.interrupt(registrar, "key", "c0", "c3")
		}
		if err := s.cells["c3"].open(t.Context(), "key"); err != nil {
			t.Fatal(err)
		}
		if s.recoverLedger(s.cells["c0"]); removed {
			s.cells["c3"].lose()
		}
		s.connect()
		_, _ = s.try(0, "key", "")
		s.countRooms(t, 0)
	}
}

func TestACopiedPlanKeepsTheGreaterAgeAndReplacesNoOther(t *testing.T) {
	kv, now := memory.New(), clock.New().Now()
	ours := map[room.ID]ledger.Plan{"older": {Cells: []string{"a"}, Age: 9}, "younger": {Cells: []string{"a"}, Age: 1}, "rival": {Cells: []string{"b"}}}
	theirs := map[room.ID]ledger.Plan{}
	for _, opening := range []room.ID{"older", "younger", "rival", "absent"} {
		if _, err := ledger.RecordPlan(t.Context(), kv, opening, ours[opening], now); err != nil {
			t.Fatal(err)
		}
		theirs[opening] = ledger.Plan{Cells: []string{"a"}, Age: 5}
	}
	if rivals, err := ledger.CopyPlans(t.Context(), kv, theirs, now); err != nil || !slices.Equal(rivals, []room.ID{"rival"}) {
		t.Errorf("the rivals are %v (%v)", rivals, err)
	}
	for opening, age := range map[room.ID]time.Duration{"older": 9, "younger": 5, "rival": 0, "absent": 5} {
		if p, err := ledger.RecordPlan(t.Context(), kv, opening, ledger.Plan{}, now); err != nil || p.Age != age || p.Copied == (opening == "rival") {
			t.Errorf("%s has %+v (%v)", opening, p, err)
		}
	}
}

func TestAnArbiterWithOtherNewsIsWaitedForAndThenPassedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestService(t, 3)
		v, second := s.cells["c0"].view.Load(), s.cells["c1"]
		v.membership++
		if _, err := second.agree(t.Context(), Opening{Key: "new"}, true); !errors.Is(err, errMembership) {
			t.Errorf("a patient try gets: %v", err)
		}
		if planned, err := ledger.HasPlans(t.Context(), second.config.Ledger); planned || err != nil {
			t.Errorf("the second registrar has a plan (%v)", err)
		}
		s.open(1, "new", "c1")
	})
}

func TestADrainDoesNotChangeTheArbiter(t *testing.T) {
	s := newTestService(t, 2)
	s.cells["c0"].record.Named = 2
	s.connect()
	s.open(0, "old", "")
	s.cells["c1"].record.State, s.cells["c1"].record.Turns = ledger.CellDraining, 1
	s.connect()
	if ids := s.cells["c0"].view.Load().registrars.ids(); ids[0] != "c1" {
		t.Errorf("they arbitrate in the order %v", ids)
	}
}

func TestThePlanOfTwoRegistrarsOutranksThatOfARecoveredThird(t *testing.T) {
	s := newTestService(t, 3)
	s.interrupt("c1", "key", "c1", "c0")
	s.interrupt("c2", "key", "c1", "c0")
	s.recoverLedger(s.cells["c0"])
	s.interrupt("c0", "key", "c0")
	s.connect()
	if cell := s.open(0, "key", "c0"); cell != "c1" {
		t.Errorf("it opens in %q", cell)
	}
}

func TestAKeyThatGotNoRoomForAMinuteIsNotReused(t *testing.T) {
	s := withoutThird(t)
	s.interrupt("c0", "new", "c1", "c0")
	s.forgetPlans()
	if _, err := s.try(0, "new", ""); err != nil {
		t.Errorf("it gets: %v", err)
	}
}

func TestAMarkThatIsHandedOverTellsWhetherARemovedCellMayHaveItsRoom(t *testing.T) {
	s := withoutThird(t)
	s.interrupt("c0", "new", "c1", "c0")
	s.open(0, "later", "c0")
	s.forgetPlans()
	s.cells["c0"].record.State, s.cells["c0"].record.Turns = ledger.CellDraining, 1
	s.connect()
	s.expect("c1", "new", "")
	s.cells["c0"].lose()
	s.connect()
	for range 2 {
		s.expect("c1", "old", api.KeyReused)
		s.expect("c1", "later", api.KeyReused)
		s.forgetPlans()
	}
}

func TestNoCellCopiesMarksThatItWouldNotLookFor(t *testing.T) {
	s := withoutThird(t)
	for removals, hands := range []bool{false, true} {
		in := keysRequest{Registry: ledger.Registry{Cells: []string{"c0", "c1", "c2"}}, Removals: uint64(removals)}
		if _, err := s.cells["c0"].serveKeys(t.Context(), in); (err == nil) != hands {
			t.Errorf("a cell that knows of %d removals gets %v", removals, err)
		}
	}
}

func TestAKeyThatWasTriedAcrossARecoveryOpensItsRoomAtOnce(t *testing.T) {
	s := newTestService(t, 2)
	s.interrupt("c0", "key", "c1", "c0")
	s.interrupt("c1", "key", "c1", "c0")
	s.recoverLedger(s.cells["c0"])
	s.gossip()
	_, _ = s.try(0, "key", "c0")
	s.connect()
	if _, err := s.try(0, "key", "c0"); err != nil {
		t.Errorf("it gets: %v", err)
	}
}

// Each of three tries reached one registrar, and another each time.
func TestAKeyWhoseRegistrarsAllHaveOtherPlansOpensItsRoomAtOnce(t *testing.T) {
	bug := knownbug.Expect(t, "A key that is tried while a registrar fails can wait a minute")
	s := newTestService(t, 3)
	for _, registrar := range []string{"c0", "c1", "c2"} {
		s.interrupt(registrar, "key", registrar)
	}
	if _, err := s.try(0, "key", ""); err != nil {
		bug.Errorf("it gets: %v", err)
	}
}

// Without --peer the restored cell takes every key, so none may have a room that has outlived the cell's disks.
func TestAFirstCellFromABackupOlderThanItsServiceOpensNoSecondRoom(t *testing.T) {
	s, restored := newTestService(t, 1), newTestService(t, 1)
	first := s.cells["c0"]
	first.record.Control = []ledger.Endpoint{{Addr: "c0", NoPeer: true}}
	s.expect("c0", "backed up", "")
	s.grow(1)
	if cell := s.open(1, "key", "c1"); cell != "c0" && restored.tryAnyhow(restored.cells["c0"], "key", "") == nil {
		t.Errorf("the key has rooms in %s and c0", cell)
	}
	if cell := s.open(0, "", "c1"); cell != "c1" {
		t.Errorf("an opening without a key goes to %s", cell)
	}

	first.record.State, first.record.Turns = ledger.CellDraining, 1
	s.connect()
	_, err := s.try(1, "while it drains", "")
	if refusal := api.AsRefusal(err); refusal == nil || refusal.Instead != "c1" || !strings.Contains(refusal.Reason, "--peer") {
		t.Errorf("while the first cell drains, a key gets %v", err)
	}
	first.record.Control = []ledger.Endpoint{{Addr: "c0"}}
	if s.connect(); s.open(1, "with the flag", "") != "c1" {
		t.Error("with the flag, a key still opens no room in the second cell")
	}
}

// The first cell of the plan has refused the key, and is recovered. At first nobody knows of that, and then no registrar has copied the plans yet.
func TestAPlanFromBeforeARecoveryOpensNoSecondRoomBeforeTheHandover(t *testing.T) {
	for _, first := range []string{"c0", "c3"} {
		s := newTestService(t, 5)
		s.cells[first].lineage = 1
		s.connect()
		for _, registrar := range []string{"c0", "c1", "c2"} {
			s.interrupt(registrar, "key", first, "c4")
		}
		if err := s.cells["c4"].open(t.Context(), "key"); err != nil {
			t.Fatal(err)
		}
		s.recoverLedger(s.cells[first])
		install(t, s.cells[first], ledger.Service("").Recall(first, s.cells[first].Directory()))
		if cell, err := s.try(1, "key", ""); cell != "c4" && api.CodeOf(err) != api.Unavailable {
			t.Errorf("before the news of %s, the key gets %q (%v)", first, cell, err)
		}
		s.gossip()
		if cell := s.open(1, "key", ""); cell != "c4" {
			t.Errorf("after the recovery of %s, the key has rooms in c4 and %s", first, cell)
		}
	}
}

func TestAFirstCellFromABackupOlderThanItsFirstRoomOpensNoSecondRoom(t *testing.T) {
	bug := knownbug.Expect(t, "A first cell that is restored from before its service and its first room takes keys alone")
	s, restored := newTestService(t, 1), newTestService(t, 1)
	s.cells["c0"].record.Control = []ledger.Endpoint{{Addr: "c0", NoPeer: true}}
	s.grow(1)
	if cell := s.open(0, "key", "c1"); cell != "c0" && restored.tryAnyhow(restored.cells["c0"], "key", "") == nil {
		bug.Errorf("the key has rooms in %s and c0", cell)
	}
}
