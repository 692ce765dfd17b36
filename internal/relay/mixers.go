package relay

import (
	"context"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A mixer that has not heard of a revocation composes parts that cannot be committed, which holds up the whole room's feed. The mixer may
// be cut off from control, so the relays also tell it of every change of seats. Both relays do, since either may die.

// A layout is the part of the seats that decides what a room's feed shows.
type layout struct {
	seats     [room.MaxSeats]room.Seat
	spotlight room.Speaker
	rehearsal bool
	ended     bool
}

func layoutOf(s *room.Seats) layout { return layout{s.Seat, s.Spotlight, s.Rehearsal, s.Ended} }

// toldSeats is the layout that we last sent a mixer. The sending is retried until it succeeds, or stop is called.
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
	// A mixer that has heard of its assignment has also heard of the seats from before that.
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
