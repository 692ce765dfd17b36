package speaker

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// lastMishap is when the random troubles of a source or a link are over.
const lastMishap = 100 * time.Second

// troubled returns a source that has some pauses and some queues, at random times that may overlap.
func troubled(random *rand.Rand) source {
	within := func(longest time.Duration) time.Duration { return time.Duration(random.Int64N(int64(longest))) }
	type trouble struct{ from, length, queue time.Duration }
	var pauses, queues []trouble
	for at := mishap + within(30*time.Second); at < lastMishap-20*time.Second; at += within(40 * time.Second) {
		pauses = append(pauses, trouble{from: at, length: within(4 * time.Second)})
		at += pauses[len(pauses)-1].length
	}
	for range random.IntN(3) {
		queues = append(queues, trouble{mishap + within(60*time.Second), within(20 * time.Second), within(4 * time.Second)})
	}
	var sentAt time.Duration // The encoder keeps each track in order.
	return func(captured time.Duration) (dts, kept time.Duration) {
		dts = captured
		for _, p := range pauses {
			if captured >= p.from+p.length {
				dts -= p.length
			} else if captured >= p.from {
				return -1, 0
			}
		}
		for _, q := range queues {
			if captured >= q.from {
				kept = max(kept, min(q.queue, q.from+q.length-captured))
			}
		}
		sentAt = max(sentAt, captured+kept)
		return dts, sentAt - captured
	}
}

// stallingLink holds all that is sent in one stall of up to 8 s.
func stallingLink(random *rand.Rand) func(time.Duration) time.Duration {
	from := mishap + time.Duration(random.Int64N(int64(80*time.Second)))
	to := from + time.Duration(random.Int64N(int64(8*time.Second)))
	return func(at time.Duration) time.Duration {
		if at < from {
			return 0
		}
		return max(0, to-at)
	}
}

// No ping is answered here, so nothing may be taken for a pause.
func TestNoMixOfPausesQueuesAndStallsHidesASamplesAgeOrLeavesTheTracksApart(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			all := broadcast(troubled(random), troubled(random), stallingLink(random), 0)
			for _, s := range all {
				if age := s.came - s.captured; s.age < age-splice-min(s.came/maxDrift, maxJitter) {
					t.Fatalf("%+v is %v old", s, age)
				}
			}
			expectOnTimeAndInStep(t, all, lastMishap+10*time.Second, maxJitter, 2*maxSkew)
		})
	}
}
