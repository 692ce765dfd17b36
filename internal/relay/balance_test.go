package relay

import "testing"

func TestAFailoverOverloadsNoLoopWhileOthersAreUnused(t *testing.T) {
	t.Parallel()
	r := new(relay)
	for range 32 {
		r.loops = append(r.loops, &loop{booked: map[string]int{}})
	}
	const weight = 18
	hold := func(primary string) { (&heldRoom{loop: r.loopFor(primary)}).weigh(primary, weight) }
	for i := range 1000 {
		if hold("dying"); i%5 == 0 {
			hold("self")
		}
	}
	for i, l := range r.loops {
		if load := l.booked["self"] + l.booked["dying"]; load > loopWeight*5/4 {
			t.Errorf("loop %d would forward a weight of %d, and is meant for %d", i, load, loopWeight)
		}
	}
}
