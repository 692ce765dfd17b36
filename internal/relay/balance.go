package relay

import (
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node/tariff"
)

// weigh books the room's CPU price on its loop, under the name of its primary relay. It replaces the room's earlier booking.
func (p *heldRoom) weigh(primary string, weight int) {
	if p.loop.booked[p.primary] -= p.weight; p.loop.booked[p.primary] == 0 {
		delete(p.loop.booked, p.primary)
	}
	p.primary, p.weight = primary, weight
	if weight > 0 {
		p.loop.booked[primary] += weight
	}
}

// weightOf returns the CPU price of a room with the speakers that it has or expects.
func weightOf(state ledger.Room) int {
	return int(tariff.Of(&state.Placement).Relay(max(1, state.Seats.Taken(), state.Placement.Booking.Speakers)).CPU)
}

const (
	// A loop with few rooms spends most of its time on waking up. So beyond the first firstLoops, we use one loop for each loopWeight,
	// which is about a quarter of a core.
	firstLoops = 4
	loopWeight = 180_000
)

// loopFor returns the loop for a new room with the given primary relay. The number of loops in use follows from all our rooms, including
// those for which we are the standby, since a primary's death makes us forward those too.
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
