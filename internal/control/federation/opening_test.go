package federation

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/wire/api"
)

// try returns the cell of a key's room, or why there is none.
func (s *testService) try(via int, key, site string) (string, error) {
	request := Request{Method: http.MethodPost, Path: "/v1/rooms", Header: http.Header{api.KeyHeader: {key}}}
	created, err := s.cells[fmt.Sprint("c", via)].Open(s.t.Context(), Opening{Key: key, Ask: api.NewRoom{Site: site}, Request: request})
	return created.Cell, err
}

// open is try where a refusal is an error.
func (s *testService) open(via int, key, site string) string {
	cell, err := s.try(via, key, site)
	if err != nil {
		s.t.Error(err)
	}
	return cell
}

func TestAnOpeningCostsTheSameInAServiceOfAnySize(t *testing.T) {
	for _, cells := range []int{25, 100} {
		s := newTestService(t, cells)
		for i := range 50 {
			for _, c := range []struct {
				key, site string
				most      int64
			}{{"", "", 1}, {fmt.Sprint("anywhere ", i), "", 3}, {fmt.Sprint("near ", i), "c7", 3}} {
				s.requests.Store(0)
				if cell := s.open(i%cells, c.key, c.site); s.requests.Load() > c.most || c.site != "" && cell != c.site {
					t.Fatalf("%d cells: %+v took %d requests, and opened in %s", cells, c, s.requests.Load(), cell)
				}
			}
		}
	}
}

func TestAKeyFindsItsRoomLongAfterAndWithMoreCells(t *testing.T) {
	s, first := newTestService(t, 25), map[string]string{}
	for i := range 200 {
		key, tries := fmt.Sprint("key ", i), make([]string, 4)
		var all sync.WaitGroup
		for via := range tries {
			all.Go(func() { tries[via] = s.open(via, key, []string{"", "c7"}[i%2]) })
		}
		all.Wait()
		if first[key] = tries[0]; len(slices.Compact(tries)) > 1 {
			t.Fatalf("%s opened rooms in %v", key, tries)
		}
	}
	retry := func(when string) {
		s.forgetPlans()
		for key, cell := range first {
			// The retry prefers another cell, as it would if the first had filled.
			if again, err := s.try(9, key, "c8"); again != cell && (!s.cells[cell].down || api.CodeOf(err) != api.Unavailable) {
				t.Fatalf("%s, %s has a room in %s, and gets %q (%v)", when, key, cell, again, err)
			}
		}
	}
	retry("once the plans are forgotten")
	s.grow(2)
	retry("with two more cells")
	s.grow(23)
	retry("with twice as many cells")
	s.cells["c3"].down = true
	s.connect()
	retry("with a cell unreachable")
}

func TestNewKeysNeedTheHomeAndNoOtherCell(t *testing.T) {
	s := newTestService(t, 4)
	s.open(0, "old", "c2")
	for id, c := range s.cells {
		c.down = true
		s.connect()
		for i := range 20 {
			_, err := s.try(i%4, fmt.Sprint("without ", id, i), "")
			if waits := api.CodeOf(err) == api.Unavailable && api.AsRefusal(err).Instead != ""; id == "c0" && !waits || id != "c0" && err != nil {
				t.Errorf("without %s, a new key gets %+v", id, api.AsRefusal(err))
			}
		}
		if id != "c2" && s.open(1, "old", "c1") != "c2" {
			t.Errorf("without %s, a key does not find its room", id)
		}
		c.down = false
	}
}

func TestAnIDIsGivenWhileAnyCellAnswers(t *testing.T) {
	s := newTestService(t, 4)
	for _, id := range []string{"c0", "c1", "c2"} {
		s.cells[id].down = true // No poll has shown that yet.
	}
	id, err := s.cells["c3"].NewRoomID(t.Context(), api.NewRoom{Site: "c0"}, Request{Method: http.MethodPost, Path: "/v1/room-ids"})
	if err != nil || id.Cell != "c3" {
		t.Errorf("the id is %+v (%v)", id, err)
	}
}

// Two cells that cannot hear each other cannot both take new keys, so the second leaves them to the first.
func TestOfTwoCellsOnlyTheFirstTakesKeysAlone(t *testing.T) {
	s := newTestService(t, 2)
	s.connect([2]string{"c0", "c1"}, [2]string{"c1", "c0"})
	if _, err := s.try(1, "key", ""); api.CodeOf(err) != api.Unavailable || api.AsRefusal(err).Instead != "c1" {
		t.Errorf("the second cell answers %+v", api.AsRefusal(err))
	}
	s.open(0, "key", "")
}

func TestAKeyOpensNoSecondRoomWhileItsCellCannotReadItsCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestService(t, 2)
		s.open(0, "old", "c1")
		s.forgetPlans()
		s.cells["c1"].noCatalog = true
		if cell, err := s.try(0, "old", "c0"); api.CodeOf(err) != api.Unavailable {
			t.Errorf("the key gets %q (%v)", cell, err)
		}
		s.open(0, "new", "c0")
	})
}

// Cells are added, removed, lost and cut off from each other, while keys are tried at several nodes at once.
func TestNoKeyOpensTwoRoomsWhateverHappensToTheCells(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		s, opened := newTestService(t, 2+int(seed%3)), 0
		members := func() []int {
			var all []int
			for i := range len(s.cells) {
				if s.cells[fmt.Sprint("c", i)].record.State != ledger.CellRemoved {
					all = append(all, i)
				}
			}
			return all
		}
		pick := func() int { all := members(); return all[random.IntN(len(all))] }
		name := func() string { return fmt.Sprint("c", pick()) }
		for step, removed := 0, false; step < 30; step++ {
			switch random.IntN(8) {
			case 0:
				s.grow(1)
			case 1:
				s.forgetPlans()
			case 2:
				if !removed && len(members()) > 2 {
					s.cells[fmt.Sprint("c", members()[1+random.IntN(len(members())-1)])].record.State, removed = ledger.CellRemoved, true
				}
			}
			var cuts [][2]string
			for range random.IntN(2 * len(s.cells)) {
				cuts = append(cuts, [2]string{name(), name()})
			}
			s.connect(cuts...)
			var all sync.WaitGroup
			for range 3 {
				key := fmt.Sprint("key ", random.IntN(step+1))
				for range 3 {
					via, site := pick(), name()
					all.Go(func() { _, _ = s.try(via, key, site) })
				}
			}
			all.Wait()
		}
		opened += s.countRooms(t, seed)
		if opened < 5 {
			t.Errorf("seed %d: only %d rooms opened", seed, opened)
		}
	}
}

// countRooms fails the test if any key has opened two.
func (s *testService) countRooms(t *testing.T, seed uint64) int {
	t.Helper()
	rooms := map[any]string{}
	for id, c := range s.cells {
		for key := range c.keys.Range {
			if other, twice := rooms[key]; twice {
				t.Fatalf("seed %d: %s has rooms in %s and %s", seed, key, id, other)
			}
			rooms[key] = id
		}
	}
	return len(rooms)
}

func TestAKeyThatARecoveredHomeHasLostOpensNoSecondRoom(t *testing.T) {
	for _, cells := range []int{2, 3} {
		s := newTestService(t, cells)
		s.connect([2]string{"c0", "c2"})
		s.open(0, "old", "c1")
		s.recoverLedger(s.cells["c0"])
		s.connect()
		s.open(0, "new", "")
		s.cells["c1"].down = true
		s.connect()
		if cell, err := s.try(0, "old", "c0"); api.CodeOf(err) != api.Unavailable {
			t.Errorf("in a service of %d cells, the key gets %q (%v)", cells, cell, err)
		}
	}
}

// grownFromOne returns a service of three cells, whose first opened a room under that key while it was alone.
func grownFromOne(t *testing.T, key string) *testService {
	s := newTestService(t, 1)
	if err := s.cells["c0"].open(t.Context(), key); err != nil {
		t.Fatal(err)
	}
	s.grow(2)
	return s
}

func TestAKeyFromWhenItsCellWasAloneOpensNoSecondRoom(t *testing.T) {
	s := grownFromOne(t, "old")
	for _, down := range []bool{true, false} {
		s.cells["c0"].down = down
		s.connect()
		if cell, err := s.try(1, "old", "c1"); down && api.CodeOf(err) != api.Unavailable || !down && cell != "c0" {
			t.Errorf("with its cell down: %v, the key gets %q (%v)", down, cell, err)
		}
	}
}

func TestAKeyOutlivesTheCellThatKnewIt(t *testing.T) {
	s := grownFromOne(t, "old")
	s.cells["c0"].record.State = ledger.CellRemoved
	s.connect()
	if cell, err := s.try(1, "old", ""); err == nil {
		t.Errorf("the key has rooms in c0 and %s", cell)
	}
}

func TestAKeyThatTheSecondCellMissedOutlivesTheFirst(t *testing.T) {
	s := newTestService(t, 2)
	s.connect([2]string{"c0", "c1"})
	s.open(0, "old", "")
	s.cells["c0"].record.State = ledger.CellRemoved
	s.connect()
	if _, err := s.cells["c1"].CheckAlone(t.Context(), "old"); err == nil {
		t.Errorf("the key may open a second room")
	}
}

func TestNewKeysOpenRoomsWithoutTheHome(t *testing.T) {
	bug := knownbug.Expect(t, "A new idempotency key waits for the home cell")
	s := newTestService(t, 2)
	s.cells["c0"].down = true
	s.connect()
	if _, err := s.try(1, "new", ""); err != nil {
		bug.Errorf("a new key gets: %v", err)
	}
}

func TestNewKeysOpenRoomsWithoutAHomeThatWasDrained(t *testing.T) {
	s := grownFromOne(t, "old")
	s.cells["c0"].setState(ledger.CellDraining)
	s.connect()
	s.cells["c0"].down = true
	s.connect()
	if _, err := s.try(1, "new", ""); err != nil {
		t.Errorf("a new key gets: %v", err)
	}
}
