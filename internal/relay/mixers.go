package relay

import (
	"context"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// A mixer that has not heard of an exit composes parts that the ledger will refuse, and with them goes the speech of
// all the room. So a primary relay tells the room's mixer of every change of seats, in case that is cut off from control.

// toldSeats are the seats that a room's mixer has been told of, or is being told of until stop is called.
type toldSeats struct {
	seats [room.MaxSeats]room.Seat
	stop  context.CancelFunc
}

// tellMixer starts to tell a room's mixer of its seats, if they have changed. The caller holds the lock.
func (r *relay) tellMixer(told *toldSeats, state ledger.Room) {
	if told.seats == state.Seats.Seat {
		return
	}
	if told.seats = state.Seats.Seat; told.stop != nil {
		told.stop()
	}
	n, mixer := r.node, state.Placement.Mixer
	if !state.Placement.Relay.HeldBy(n.Name, n.Run) {
		return
	}
	ctx, stop := context.WithCancel(r.ctx)
	told.stop = stop
	go func() {
		defer stop()
		for n.SendSeats(ctx, mixer.Node, mixer, &state) != nil && clock.Sleep(ctx, tidyEvery) {
			if now, _ := n.Mirror.Room(state.ID); now.Placement.Mixer != mixer {
				return // The next one reads the ledger first.
			}
		}
	}()
}
