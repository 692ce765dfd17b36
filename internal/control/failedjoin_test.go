package control

import (
	"testing"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// The later client's time runs out between the relay's end of the handshake and its own, so it withdraws as unconnected.
func TestAJoinThatGivesUpAtTheEndOfItsHandshakeLeavesTheSeatToTheEarlierClient(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "A join that gives up as it connects can take the earlier client off the air")
	p := newFront(t, Config{}).panel()
	p.lastClient.Store("on air")
	devices := p.devicesOfMo(t, "on air", "failing")
	devices[0].connect()
	devices[1].connect()
	_, err := devices[1].ChangeSeat(t.Context(), p.id, api.SeatChange{Op: room.Leave, Client: "failing", Unconnected: true})
	if err == nil && !p.moHasSeat() {
		bug.Errorf("the seat is free")
	} else if !p.moHasSeat() {
		t.Errorf("the seat is free, though the leave got %v", err)
	}
}
