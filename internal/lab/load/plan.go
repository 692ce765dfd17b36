package load

import (
	"fmt"
	"hash/fnv"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/room"
)

// A venue holds one of a scenario's rooms at a time: when a room ends, a like one takes its place.
type venue struct {
	name     string
	group    *scenario.Group
	opens    record.Time
	speakers int            // with the host, when a room opens
	odd      *scenario.Link // of one guest, if any
	viewers  int
}

// plan lays out a scenario's venues. It follows from the scenario alone, so every process has the same one.
//
// Room sizes and odd guests are dealt out in their exact proportions, and only their order is drawn. So the seed
// changes which rooms are large, but not how much load there is.
func plan(s *scenario.Scenario) []venue {
	var venues []venue
	for i := range s.Rooms {
		g := &s.Rooms[i]
		draw := seeded(s.Seed, g.Name)
		sizes, odd, audiences := dealSizes(g, draw), dealOddGuests(g, draw), dealViewers(g)
		from, over := -s.Ramp, s.Ramp
		if g.Start != nil {
			from, over = *g.Start, g.OpenOver
		}
		for k := range g.Count {
			venues = append(venues, venue{
				name: fmt.Sprintf("%s-%d", g.Name, k), group: g,
				opens:    from + time.Duration(float64(over)*float64(k)/float64(g.Count)),
				speakers: sizes[k], odd: odd[k], viewers: audiences[k],
			})
		}
	}
	return venues
}

// seeded returns the draws for one named thing. They do not depend on what else is drawn, or when.
func seeded(seed uint64, name string) *rand.Rand {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	return rand.New(rand.NewPCG(seed, hash.Sum64()))
}

// about draws the time to the next event of a Poisson process. A mean of zero stands for never.
func about(mean time.Duration, draw *rand.Rand) time.Duration {
	if mean == 0 {
		return record.Never
	}
	return time.Duration(min(draw.ExpFloat64()*float64(mean), float64(record.Never)))
}

// deal returns n values in the proportions of their weights, shuffled.
func deal[T any](n int, values []T, weights []float64, draw *rand.Rand) (dealt []T) {
	for i, count := range scenario.Apportion(n, weights) {
		dealt = append(dealt, slices.Repeat(values[i:i+1], count)...)
	}
	draw.Shuffle(len(dealt), func(i, j int) { dealt[i], dealt[j] = dealt[j], dealt[i] })
	return dealt
}

func dealSizes(g *scenario.Group, draw *rand.Rand) []int {
	sizes := slices.Sorted(maps.Keys(g.Speakers))
	var weights []float64
	for _, size := range sizes {
		weights = append(weights, g.Speakers[size])
	}
	return deal(g.Count, sizes, weights, draw)
}

func dealOddGuests(g *scenario.Group, draw *rand.Rand) []*scenario.Link {
	var links []*scenario.Link
	var shares []float64
	plain := 1.0
	for _, guest := range g.OddGuests {
		links, shares, plain = append(links, &guest.Link), append(shares, guest.Rooms), plain-guest.Rooms
	}
	return deal(g.Count, append(links, nil), append(shares, max(0, plain)), draw)
}

// dealViewers spreads a group's audience over its rooms, the first the most. What a room may not have goes to the rest.
func dealViewers(g *scenario.Group) []int {
	weights := make([]float64, g.Count)
	for rank := range weights {
		weights[rank] = math.Pow(float64(rank+1), -g.Viewers.Zipf)
	}
	var full []int
	for left := g.Viewers.Total; ; left -= scenario.MaxRoomViewers {
		rest := scenario.Apportion(left, weights[len(full):])
		if len(rest) == 0 || rest[0] <= scenario.MaxRoomViewers {
			return append(full, rest...)
		}
		full = append(full, scenario.MaxRoomViewers)
	}
}

// mostSpeakers is what the venue is likely to grow to in the given time, at most.
func (v venue) mostSpeakers(within time.Duration) int {
	ops := v.group.SeatOps
	growth := max(0, ops.Join-(ops.Leave+ops.Kick)/2) * within.Minutes()
	return int(min(room.MaxSeats, float64(v.speakers)+math.Ceil(growth)))
}

const (
	// A speaker holds two connections to relays and one to control, and one more while it makes an offer. A viewer
	// holds one, and for a moment two as it changes edge.
	filesPerSpeaker, filesPerViewer = 4, 2
	// crowd is the audience above which a room's viewers are spread over all workers.
	crowd = 500
)

// Speakers returns how many a scenario is likely to have at once, at most.
func Speakers(s *scenario.Scenario) (n int) {
	for _, v := range plan(s) {
		n += v.mostSpeakers(s.Ramp + s.Duration)
	}
	return n
}

// Workers returns how many processes the job's shard needs, if each may open so many files.
func (j Job) Workers(files int) int {
	s, dealt, needed, each := j.Scenario, j.hand(), 0, filesPerSpeaker
	if s.Backbone != nil {
		each = 1
	}
	for i, v := range plan(s) {
		if j.Spread && v.viewers > crowd {
			ours, _ := dealt.rank(v.viewers)
			needed, v.viewers = needed+filesPerViewer*ours, 0
		}
		if _, ours := dealt.rank(i); ours {
			needed += each*v.mostSpeakers(s.Ramp+s.Duration) + filesPerViewer*(v.viewers+1)
		}
	}
	// A fifth is left for rooms that overlap their successors, and for audiences that fall unevenly.
	return 1 + needed/(files*4/5)
}
