package load

import (
	"cmp"
	"slices"

	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A Share is part Index of Of, counting from 0. The zero Share is the whole.
type Share struct{ Index, Of int }

func (s Share) has(i int) bool { return i%cmp.Or(s.Of, 1) == s.Index }

// A Zone is the relay and the mixers that a fault of a zone kills, and the share of a shard's rooms that ask for them.
type Zone struct {
	Every  int    // one room in so many; zero is none
	Site   string // of the relay
	Mixers []string
}

// A hand is what a shard is dealt of a numbered series, such as the venues or the viewers of one room.
type hand struct {
	numbers []int // in order
	worker  Share
}

// hand deals the numbers to the shards by their weights. Each goes to the shard that is furthest below its share, so
// any stretch of the series is shared out alike, and every shard's ramp is even.
func (j Job) hand() hand {
	weights := j.Weights
	if weights == nil {
		weights = slices.Repeat([]float64{1}, max(1, j.Shard.Of))
	}
	h, dealt := hand{worker: j.Worker}, make([]float64, len(weights))
	for n := range max(j.Scenario.RoomCount(), min(j.Scenario.ViewerCount(), scenario.MaxRoomViewers)) {
		next := 0
		for shard, weight := range weights {
			if (dealt[shard]+0.5)/weight < (dealt[next]+0.5)/weights[next] {
				next = shard
			}
		}
		if dealt[next]++; next == j.Shard.Index {
			h.numbers = append(h.numbers, n)
		}
	}
	return h
}

// rank returns how many of the shard's numbers are below n, and whether n is one of them.
func (h hand) rank(n int) (int, bool) { return slices.BinarySearch(h.numbers, n) }

// holds reports whether n is the shard's, and among its workers ours.
func (h hand) holds(n int) bool {
	rank, dealt := h.rank(n)
	return dealt && h.worker.has(rank)
}

// steer has a room ask for the zone if it is its turn. Turns count from 0.
func (z Zone) steer(wish *api.NewRoom, turn int) {
	if z.Every == 0 || turn%z.Every != 0 {
		return
	}
	if wish.Site = cmp.Or(z.Site, wish.Site); len(z.Mixers) > 0 {
		wish.Mixer = z.Mixers[turn/z.Every%len(z.Mixers)]
	}
}
