package cell

import (
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A Room is what placement and admission need to know of a room.
type Room struct {
	ID           room.ID
	Placement    room.Placement
	PlacementRev int64
	SeatsVersion uint64
	Ended        bool
	EndedAt      clock.Time // 0 if it is not known
	// Seated is how many speakers it has now. Booked is how many it holds capacity for,
	// which includes those who were announced and are still expected. A host who has left is expected back.
	Seated, Booked int
	Speakers       [room.MaxSeats]room.Speaker // by seat
	// Site is set in the view of a room that [Room.At] returns, and Here is then how many of its speakers are there.
	Site string
	Here int
}

// NewRoom returns nil for a room that does not exist.
func NewRoom(from ledger.Room) *Room {
	if from.Placement.Version == 0 {
		return nil
	}
	r := &Room{
		ID: from.ID, Placement: from.Placement, PlacementRev: from.PlacementRev,
		SeatsVersion: from.Seats.Version, Ended: from.Seats.Ended, EndedAt: from.Seats.EndedAt,
	}
	if !r.Ended {
		for i := range r.Speakers {
			r.Speakers[i] = from.Seats.Seat[i].Speaker
		}
		r.Seated, r.Booked = from.Seats.Taken(), from.Seats.Taken()
		rehearsed := from.Seats.Rehearsal || from.Seats.LiveAt != 0 // Those who have come may have done so only for a sound check.
		switch expected := from.Placement.Booking.Speakers; {
		case from.Seats.Peak < expected || rehearsed:
			r.Booked = max(r.Seated, expected)
		case r.Seated < expected && !r.Seats(from.Seats.HostNow()):
			r.Booked++
		}
	}
	return r
}

// On reports whether a node is the room's primary relay or its mixer.
func (r *Room) On(name string) bool {
	return r.Placement.Relay.Node == name || r.Placement.Mixer.Node == name
}

// Seats reports whether a speaker has a seat.
func (r *Room) Seats(who room.Speaker) bool { return slices.Contains(r.Speakers[:], who) }

// SeatedAt counts the speakers of a leaf who have a seat.
func (r *Room) SeatedAt(leaf *room.Leaf) (n int) {
	for _, who := range leaf.Speakers {
		if r.Seats(who) && leaf.Serves(who) {
			n++
		}
	}
	return n
}

// At returns the room as one of its leaves has it. Any rule for a pair of relays can be applied to that.
func (r *Room) At(leaf *room.Leaf) *Room {
	view := *r
	view.Placement, view.Site, view.Here = r.Placement.At(leaf.Site), leaf.Site, r.SeatedAt(leaf)
	return &view
}

// Leaves yields the room's view at each of its far sites.
func (r *Room) Leaves(yield func(*Room) bool) {
	for _, leaf := range r.Placement.Leaves {
		if !yield(r.At(&leaf)) {
			return
		}
	}
}
