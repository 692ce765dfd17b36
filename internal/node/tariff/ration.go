package tariff

// bearableShare is how much of its cores or its link a node's rooms may use for good. The rest is for catching up.
const bearableShare = 0.97

// release is the largest fraction of its margin that a room gets back at one reading. Rooms that have just been cut back do fit
// their node, so restoring their whole margin at once would forgive what they have overspent.
const release = 0.01

// A claim is a room's mean cost, its price, and the margin beyond that which its guarantee covers.
type claim struct{ cost, price, margin float64 }

// A rationing withholds the same fraction of every room's margin: the smallest with which the rooms' costs fit their node.
// That is max-min fairness. Only the costliest rooms notice, and never one that costs no more than its price.
type rationing struct {
	bookable, share float64 // see Pool.Ration
	claims          map[*booking]claim
	readings        int // since withheld was last computed
	withheld        float64
}

// Ration sets the size of the resource, beyond which the rooms' guarantees shrink. bookable is the amount that admission may book,
// and share is the fraction of the whole resource that this is. If bookable is 0, the resource has no known bound, and is never rationed.
func (p *Pool) Ration(bookable int64, share float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rationing.bookable, p.rationing.share = float64(bookable), share
}

// claim notes a room's claim, and returns the part of its margin that is withheld, from 0 to 1.
func (p *Pool) claim(b *booking, c claim) float64 {
	if p == nil {
		return 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	r := &p.rationing
	if r.bookable == 0 || b.closed {
		return 0
	}
	if r.claims == nil {
		r.claims = map[*booking]claim{}
	}
	r.claims[b] = c
	if r.readings++; r.readings >= len(r.claims) {
		r.readings, r.withheld = 0, max(r.leastToWithhold(), r.withheld-release)
	}
	return r.withheld
}

func (r *rationing) leastToWithhold() float64 {
	var prices, used float64
	var costly []claim
	for _, c := range r.claims {
		prices, used = prices+c.price, used+min(c.cost, c.price)
		if c.cost > c.price {
			costly = append(costly, c)
		}
	}
	// A node with more prices than it may book is taken to be just full, since its size may be what is wrong.
	spare := bearableShare/r.share*max(r.bookable, prices) - used
	fits := func(withheld float64) bool {
		left := spare
		for _, c := range costly {
			left -= min(c.cost-c.price, (1-withheld)*c.margin)
		}
		return left >= 0
	}
	if fits(0) {
		return 0
	}
	withheld := 1.0
	for step := 0.5; step > 0.001; step /= 2 {
		if fits(withheld - step) {
			withheld -= step
		}
	}
	return withheld
}
