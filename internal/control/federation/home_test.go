package federation

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// While one try is on its way to its cell, the home moves, and another try opens the room elsewhere.
func TestATryThatAnEarlierHomePlannedOpensNoSecondRoom(t *testing.T) {
	s := newTestService(t, 3)
	s.beforeOpening.Store(new(func() {
		s.cells["c0"].setState(ledger.CellDraining)
		s.connect()
		s.open(1, "key", "c1")
	}))
	if cell := s.open(2, "key", "c2"); cell != "c1" {
		t.Errorf("the key has rooms in c1 and %s", cell)
	}
}

func TestAHomeThatReturnsImportsTheKeysOfTheTimeBetween(t *testing.T) {
	s := newTestService(t, 3)
	s.cells["c0"].setState(ledger.CellDraining)
	s.connect()
	s.open(1, "between", "c2")
	s.cells["c0"].setState(ledger.CellActive)
	for _, news := range []func(...[2]string){s.gossip, s.connect} {
		if news(); s.open(0, "between", "c0") != "c2" {
			t.Error("the key has opened a second room")
		}
	}
}

func TestARefusedKeyGetsANewPlanAfterAMinuteAndNoSooner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestService(t, 2)
		s.interrupt("c0", "key", "c0")
		s.cells["c0"].full = true
		s.expect("c1", "key", api.AtCapacity)
		time.Sleep(planLife + time.Second)
		s.expect("c1", "key", api.Unavailable)
		time.Sleep(room.AnswerLife - planLife)
		s.expect("c1", "key", "")

		s.cells["c0"].full = false
		s.cells["c0"].refused.Clear()
		time.Sleep(2 * room.AnswerLife)
		if cell := s.open(0, "key", "c0"); cell != "c1" {
			t.Errorf("the key has rooms in c1 and %s", cell)
		}
	})
}

// Cells fill up, and are added, drained, recovered, removed and added back. Some miss the news, and some of it comes amid a try.
func TestNoKeyOpensTwoRoomsWhileTheCellsDisagree(t *testing.T) {
	const seeds = 50
	opened := 0
	for seed := range uint64(seeds) {
		synctest.Test(t, func(t *testing.T) {
			random, s := rand.New(rand.NewPCG(seed, 1)), newTestService(t, 1+int(seed%3))
			for step := range 25 {
				if random.IntN(5) == 0 {
					s.forgetPlans()
				}
				if change := func() { s.changeAtRandom(random) }; random.IntN(3) > 0 {
					change()
				} else {
					s.beforeOpening.Store(new(func() {
						change()
						_ = s.tryAnyhow(s.draw(random), fmt.Sprint("key ", step), s.draw(random).record.ID)
					}))
				}
				for _, key := range []int{step, random.IntN(step + 1), random.IntN(step + 1)} {
					_ = s.tryAnyhow(s.draw(random), fmt.Sprint("key ", key), s.draw(random).record.ID)
				}
			}
			opened += s.countRooms(t, seed)
		})
	}
	if opened < seeds*5 {
		t.Errorf("only %d rooms opened", opened)
	}
}

func (s *testService) draw(random *rand.Rand) *testCell {
	return s.cells[fmt.Sprint("c", random.IntN(len(s.cells)))]
}

func (s *testService) changeAtRandom(random *rand.Rand) {
	members := 0
	for _, id := range slices.Sorted(maps.Keys(s.cells)) {
		c := s.cells[id]
		if c.deaf, c.full = random.IntN(6) == 0, random.IntN(4) == 0; c.record.State != ledger.CellRemoved {
			members++
		}
	}
	switch c, dice := s.draw(random), random.IntN(10); {
	case dice < 2 || len(s.cells) == 1:
		s.grow(1)
	case dice == 2:
		s.recoverLedger(c)
	case c.record.State == ledger.CellRemoved:
		c.record.Term, c.record.State, c.down = c.record.Term+1, ledger.CellActive, false
	case dice < 6:
		c.setState(opposite[c.record.State])
	case dice < 8 && members > 1:
		c.lose()
		c.down = random.IntN(2) == 0
	}
	if random.IntN(3) == 0 {
		s.gossip()
	} else {
		s.connect()
	}
}
