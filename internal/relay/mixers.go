package relay

import (
	"context"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A mixer that has not heard of a revocation composes parts that the ledger will refuse, and with them goes the speech of all the
// room. So both of a room's relays, since either may die, tell its mixer of every change of seats, in case that is cut off from control.

// A layout is what of the seats decides a room's feed.
type layout struct {
	seats     [room.MaxSeats]room.Seat
	spotlight room.Speaker
	rehearsal bool
	ended     bool
}

func layoutOf(s *room.Seats) layout { return layout{s.Seat, s.Spotlight, s.Rehearsal, s.Ended} }

// toldSeats are what a mixer has been told of, or is being told of until stop is called.
type toldSeats struct {
	mixer  room.Assignment
	layout layout
	stop   context.CancelFunc
}

// tellMixer starts to tell a room's mixer of its seats, unless it has been told. The caller holds the lock.
func (r *relay) tellMixer(told *toldSeats, state ledger.Room) {
	was, mixer := *told, state.Placement.Mixer
	if told.mixer, told.layout = mixer, layoutOf(&state.Seats); was.mixer == mixer && was.layout == told.layout {
		return
	}
	if was.stop != nil {
		was.stop()
	}
	// A mixer that knows of its assignment knows of the seats before that.
	if mixer.Vacant() || mixer.Epoch == state.Placement.Version && state.SeatsRev <= state.PlacementRev {
		return
	}
	ctx, stop := context.WithCancel(r.ctx)
	told.stop = stop
	go func() {
		defer stop()
		for r.node.SendSeats(ctx, mixer.Node, mixer, &state) != nil && clock.Sleep(ctx, tidyEvery) {
			if now, _ := r.node.Mirror.Room(state.ID); now.Placement.Mixer != mixer {
				return
			}
		}
	}()
}
