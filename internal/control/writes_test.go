package control

import (
	"fmt"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

func TestGreedyHostsLeaveOthersTheirShareOfTheWrites(t *testing.T) {
	const size, largest, length, round = 1 << 20, 50 << 10, 10 * time.Minute, 10 * time.Millisecond
	var budget writeBudget
	taken := 0
	for at := round; at <= length; at += round {
		budget.refill(clock.Time(at), size)
		for i := range 8 {
			if greedy := (payer{room.ID(fmt.Sprint(i)), hostClass}); budget.allows(greedy) {
				budget.charge(largest, []payer{greedy})
				taken += largest
			}
		}
		for _, modest := range []payer{{"other", hostClass}, {"0", operatorClass}} {
			if at%time.Second != 0 {
				continue
			}
			if !budget.allows(modest) {
				t.Fatalf("%v is refused after %v", modest, at)
			}
			budget.charge(4<<10, []payer{modest})
		}
	}
	if most := size * (1 + int(length/writeRefill)); taken > most || taken < most/2 {
		t.Errorf("the hosts have written %d bytes, of a budget of %d", taken, most)
	}
}

func TestABudgetWithNoKnownDiskAllowsAll(t *testing.T) {
	var budget writeBudget
	budget.refill(1, 0)
	if budget.charge(1<<30, []payer{{}}); !budget.allows(payer{}) {
		t.Error("a write is refused")
	}
}
