package federation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/wire/api"
)

// tryAnyhow is try at a cell that may be alone.
func (s *testService) tryAnyhow(c *testCell, key, site string) error {
	if len(c.Directory().Others()) > 0 {
		_, err := s.try(int(c.record.Named), key, site)
		return err
	}
	epoch, err := c.CheckAlone(s.t.Context(), key)
	if err != nil {
		return err
	}
	return c.admit(s.t.Context(), key, epoch)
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
		s.cells[fmt.Sprint("c", i)].setState(ledger.CellDraining)
		s.connect()
		s.cells[fmt.Sprint("c", i)].lose()
		s.grow(1)
		s.forgetPlans()
	}
	s.cells["c7"].down = true
	s.connect()
	s.expect("c6", "new", "")
	s.cells["c7"].down = false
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
	first.setState(ledger.CellDraining)
	if s.gossip(); first.MayLeave(t.Context()) == nil {
		t.Error("it may leave before the handover")
	}
	if s.connect(); first.MayLeave(t.Context()) != nil {
		t.Errorf("after the handover: %v", first.MayLeave(t.Context()))
	}
	first.lose()
	s.connect()
	s.expect("c1", "old", api.KeyReused)
	s.expect("c1", "new", "")
}

func TestAHomeThatIsBehindItsLedgerRecordsNoPlan(t *testing.T) {
	s := newTestService(t, 2)
	first := s.cells["c0"]
	stale := first.view.Load()
	s.grow(1)
	first.view.Store(stale)
	found, err := first.serveAssign(t.Context(), keyRequest{Key: []byte("late"), Epoch: stale.epoch, Proposal: []string{"c0"}})
	if plan, _ := ledger.ReadPlan(t.Context(), first.config.Ledger, nameOf([]byte("late"))); !isChanging(err) || plan.Cells != nil {
		t.Errorf("it answers %+v (%v)", found, err)
	}
}

var opposite = map[ledger.CellState]ledger.CellState{ledger.CellActive: ledger.CellDraining, ledger.CellDraining: ledger.CellActive}

// Any number of cells are added, drained, recovered, removed and added back, with and without time for a handover.
func TestNoKeyOpensTwoRoomsHoweverManyCellsAreLost(t *testing.T) {
	opened := 0
	for seed := range uint64(25) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newTestService(t, 1+int(seed%3))
		pick := func(removed bool) (c *testCell, of int) {
			ids := slices.DeleteFunc(slices.Sorted(maps.Keys(s.cells)), func(id string) bool {
				return (s.cells[id].record.State == ledger.CellRemoved) != removed
			})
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
				c.setState(opposite[c.record.State])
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

func TestNoPlanAndNoImportCountsBeforeItIsWitnessed(t *testing.T) {
	s := newTestService(t, 2)
	s.open(0, "old", "")
	first := s.cells["c0"]
	first.config.AwaitWitnesses = func(context.Context) error { return errors.New("the stores are down") }
	for range 2 { // The second try finds the plan of the first.
		s.expect("c1", "new", api.Unavailable)
	}
	first.setState(ledger.CellDraining)
	if s.connect(); first.MayLeave(t.Context()) == nil {
		t.Error("the keys count as imported")
	}
	s.expect("c1", "newer", api.Unavailable)
}

func TestADrainIsNotAcknowledgedBeforeItIsWitnessed(t *testing.T) {
	c := newTestService(t, 1).cells["c0"]
	c.config.Mirror, c.config.AwaitWitnesses = ledger.NewMirror(), func(context.Context) error { return errors.New("the stores are down") }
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
		if _, err := c.serveKeys(t.Context(), keysRequest{Epoch: "a later one", Left: true}); (err == nil) != hands {
			t.Errorf("a recovered cell that is %s answers %v", state, err)
		}
	}
}

// interrupt leaves a key's plan at the home, as a try does that goes no further.
func (s *testService) interrupt(at, key string, plan ...string) {
	c := s.cells[at]
	if _, err := c.recordPlan(s.t.Context(), c.view.Load(), []byte(key), plan); err != nil {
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
	s.cells["c0"].setState(ledger.CellDraining)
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
		s.interrupt("c0", "key", "c0", "c3")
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

func TestAKeyThatGotNoRoomForAMinuteIsNotReused(t *testing.T) {
	s := withoutThird(t)
	s.interrupt("c0", "new", "c1", "c0")
	s.forgetPlans()
	if _, err := s.try(0, "new", ""); err != nil {
		t.Errorf("it gets: %v", err)
	}
}

func TestATombstoneThatIsHandedOverTellsWhetherARemovedCellMayHaveItsRoom(t *testing.T) {
	s := withoutThird(t)
	s.interrupt("c0", "new", "c1", "c0")
	s.open(0, "later", "c0")
	s.forgetPlans()
	s.cells["c0"].setState(ledger.CellDraining)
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

func TestNoCellCopiesTombstonesThatItWouldNotLookFor(t *testing.T) {
	before, s := newTestService(t, 3).cells["c0"].Directory(), withoutThird(t)
	for epoch, hands := range map[ledger.KeyEpoch]bool{before.KeyEpoch(): false, s.cells["c1"].Directory().KeyEpoch(): true} {
		if _, err := s.cells["c0"].serveKeys(t.Context(), keysRequest{Epoch: epoch}); (err == nil) != hands {
			t.Errorf("a cell that knows of the removal (%v) gets %v", hands, err)
		}
	}
}

func TestAKeyThatWasTriedAcrossARecoveryOpensItsRoomAtOnce(t *testing.T) {
	s := newTestService(t, 2)
	s.interrupt("c0", "key", "c1", "c0")
	s.recoverLedger(s.cells["c0"])
	s.gossip()
	_, _ = s.try(0, "key", "c0")
	s.connect()
	if _, err := s.try(0, "key", "c0"); err != nil {
		t.Errorf("it gets: %v", err)
	}
}

func TestAKeyWhoseTriesAllProposedOtherPlansOpensItsRoomAtOnce(t *testing.T) {
	s := newTestService(t, 3)
	for _, cell := range []string{"c1", "c0", "c2"} {
		s.interrupt("c0", "key", cell)
	}
	if cell := s.open(0, "key", "c2"); cell != "c1" {
		t.Errorf("it opens in %q", cell)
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

	first.setState(ledger.CellDraining)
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

// The first cell of the plan has refused the key, and is recovered.
// At first nobody knows of that, and then the home has imported nothing yet.
func TestAPlanFromBeforeARecoveryOpensNoSecondRoomBeforeTheHandover(t *testing.T) {
	for _, first := range []string{"c0", "c3"} {
		s := newTestService(t, 5)
		s.cells[first].generation = 1
		s.connect()
		s.interrupt("c0", "key", first, "c4")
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
