package relay

import (
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

// weigh books the room's work on its loop, in place of what was booked before.
func (p *heldRoom) weigh(primary string, weight int) {
	if p.loop.booked[p.primary] -= p.weight; p.loop.booked[p.primary] == 0 {
		delete(p.loop.booked, p.primary)
	}
	p.primary, p.weight = primary, weight
	if weight > 0 {
		p.loop.booked[primary] += weight
	}
}

// weightOf grows as a room's work does: a speaker costs about as much to receive as
// to send to four others, and a real camera about five times as much as the standard profile.
func weightOf(state ledger.Room) int {
	n := max(1, state.Seats.Taken(), state.Placement.Booking.Speakers)
	switch {
	case state.Placement.Engine == room.Real:
		return n * (n + 3) * 5
	case state.Placement.Profile == feed.Thin:
		return n * (n + 3) / 3
	}
	return n * (n + 3)
}

const (
	// A loop with few rooms spends its time on waking up. So beyond the first few, loops
	// are taken into use one for each loopWeight, which is about a quarter of a core.
	firstLoops = 4
	loopWeight = 2000
)

// loopFor returns the loop for one more of a primary's rooms. The loops in use go by the rooms of all primaries,
// since a death makes this relay forward those that it stands by for, beside its own.
func (r *relay) loopFor(primary string) *loop {
	total := 0
	for _, l := range r.loops {
		for _, weight := range l.booked {
			total += weight
		}
	}
	inUse := r.loops[:min(len(r.loops), max(firstLoops, 1+total/loopWeight))]
	return slices.MinFunc(inUse, func(a, b *loop) int { return a.booked[primary] - b.booked[primary] })
}
