package federation

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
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
