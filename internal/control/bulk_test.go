package control

import (
	"fmt"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
)

func TestGreedyHostsLeaveOthersTheirShareOfLargeChanges(t *testing.T) {
	const size, largest, seconds = 2 << 20, 24 << 10, 600
	var budget bulkBudget
	taken := 0
	for second := range seconds {
		now := time.Unix(int64(second), 0)
		for i := range 100 {
			if budget.take(now, size, bulkPayer{room.ID(fmt.Sprint(i % 8)), hostClass}, largest) {
				taken += largest
			}
		}
		for _, modest := range []bulkPayer{{"other", hostClass}, {"0", operatorClass}} {
			if second%5 == 0 && !budget.take(now, size, modest, 1500) {
				t.Fatalf("%v is refused after %d s", modest, second)
			}
		}
	}
	if most := size * (1 + seconds/int(bulkRefill.Seconds())); taken > most || taken < most/2 {
		t.Errorf("the hosts have written %d bytes, of a budget of %d", taken, most)
	}
}
