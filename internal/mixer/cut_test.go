package mixer

import (
	"testing"

	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A room can lose its turn, or begin to wait for its seats, between an order and its cutter.
func TestAnOrderForARealRoomThatIsNoLongerDueCutsNothing(t *testing.T) {
	m := &mixer{node: &node.Node{Clock: clock.New()}}
	m.cut(order{assignment: &assignment{room: &Room{}}, lender: new(lender)})
	if got := m.receipts.take(); len(got) != 1 || got[0].cut {
		t.Errorf("the receipts are %+v", got)
	}
}
