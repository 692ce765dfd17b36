package real

import (
	"math"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/media"
)

// spareParts is how many parts' worth of a speaker's savings should be left after a job, for the work that headers do not show.
const spareParts = 2

// borrow sets the loan of each speaker in a part. Those who need more than share(1) split what the room can get, in proportion.
func (e *encoder) borrow(c *media.Composition) {
	const shareTime = pricedRate * nanosPerMB
	wants, sum := map[*media.Usage]float64{}, 0.0
	for u, work := range e.workIn(c) {
		if c.Ration > 0 {
			u.Loan, u.Denied = min(1, float64(c.Ration)/shareTime)-1, true
			continue
		}
		u.Loan, u.Denied = 0, false
		if need := float64(u.Work+work) / float64((1+burstParts-spareParts)*share(1)); need > 1 {
			wants[u] = min(need, maxShares) - 1
			sum += wants[u]
		}
	}
	portion := 1.0
	if c.Lender != nil && sum > 0 {
		have, want := time.Duration(len(wants))*shareTime, time.Duration(math.Ceil(sum*shareTime))
		portion = float64(c.Lender.Lend(len(wants), have, want)) / float64(want)
	}
	for u, want := range wants {
		u.Loan, u.Denied = want*portion, portion < 1
	}
}

// workIn returns the MBs for which each speaker has yet to be charged, if a part is to show all of their pictures.
func (e *encoder) workIn(c *media.Composition) map[*media.Usage]int {
	work, reached := map[*media.Usage]int{}, map[*camera]*picture{}
	for _, tile := range slices.Concat(c.Frames...) {
		p := tile.Picture.(*picture)
		last, ok := reached[p.camera]
		if !ok {
			last = e.decoded[p.camera]
		}
		var chain []*picture
		if !p.unaffordable {
			chain, _ = p.since(last)
		}
		_, _, unpaid := e.price(chain, last == nil || last.geometry != p.geometry, math.MaxInt)
		work[tile.Usage], reached[p.camera] = work[tile.Usage]+unpaid, p
	}
	return work
}
