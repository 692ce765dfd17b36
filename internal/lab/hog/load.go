package hog

import (
	"cmp"
	"math/rand/v2"
	"time"
)

const (
	// period is the time of which a regular load takes its share.
	period = 20 * time.Millisecond
	// A burst lasts from shortestBurst to longestBurst milliseconds, each length being as likely as another.
	shortestBurst, longestBurst = 1, 40
)

// A Load says when a hog takes its cores.
type Load struct {
	// Share is the part of each core's time that the hog takes in all.
	Share float64
	// Bursty has the hog take each core apart, in bursts at random times, as a busy host does to its guests.
	// Otherwise it takes all cores at the start of every 20 ms.
	Bursty bool
	// Seed decides the bursts.
	Seed uint64
	// Together has the bursts take all cores at the same moments, so that the kernel cannot move a thread out of their way.
	// It cannot move one from a core that a host has stolen either.
	Together bool
	// Longest is the length of the longest burst, if that is not to be longestBurst.
	Longest time.Duration
}

// A schedule gives the times at which a load takes one core. They are nanoseconds of the monotonic clock.
type schedule struct {
	Load
	random *rand.Rand
}

func (l Load) on(core int) schedule {
	if l.Together {
		core = 0
	}
	return schedule{l, rand.New(rand.NewPCG(l.Seed, uint64(core)))}
}

// next returns the first span in which the core is taken, after one that ended at the given time.
func (s schedule) next(after int64) (from, until int64) {
	if !s.Bursty {
		from = (after + int64(period) - 1) / int64(period) * int64(period)
		return from, from + int64(s.Share*float64(period))
	}
	const ms = float64(time.Millisecond)
	longest := cmp.Or(float64(s.Longest)/ms, longestBurst)
	meanPause := (shortestBurst + longest) / 2.0 * ms * (1 - s.Share) / s.Share
	from = after + int64(s.random.ExpFloat64()*meanPause)
	return from, from + int64((shortestBurst+s.random.Float64()*(longest-shortestBurst))*ms)
}
