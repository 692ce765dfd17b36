package sim

import (
	"flag"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	first  = flag.Uint64("first", 0, "the first seed to run")
	seeds  = flag.Uint64("seeds", 200, "how many seeds to run; with 1, its story is told")
	census = flag.Bool("census", false, "count the seeds that find each planted bug, instead of stopping at the first")
	until  = flag.String("until", "", "stop at the first seed that breaks this promise")
)

// each calls do for n seeds, on every core, until it returns false.
func each(n uint64, do func(seed uint64) bool) {
	var taken atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := taken.Add(1) - 1; i < n; i = taken.Add(1) - 1 {
				if !do(*first + i) {
					taken.Store(n)
				}
			}
		})
	}
	workers.Wait()
}

func TestSeeds(t *testing.T) {
	t.Run("faults", func(t *testing.T) {
		total := runSeeds(t, Faults)
		if *seeds >= 100 && min(total.Takeovers, total.Refused, total.Unanswered, total.Jumps, total.Collected) == 0 {
			t.Error("some kind of trouble never came about")
		}
	})
	t.Run("moderation", func(t *testing.T) {
		if total := runSeeds(t, Moderation); *seeds >= 100 && min(total.Takeovers, total.Refused, total.Unanswered, total.Quarantined) == 0 {
			t.Error("some kind of trouble never came about")
		}
	})
	t.Run("overloads", func(t *testing.T) {
		if total := runSeeds(t, Overloads); *seeds >= 100 && min(total.Shed, total.Evacuations, total.Unanswered, total.Jumps) == 0 {
			t.Error("some kind of trouble never came about")
		}
	})
}

func runSeeds(t *testing.T, trouble Trouble) (total Tally) {
	var transcript io.Writer
	if *seeds == 1 {
		transcript = t.Output()
	}
	var mu sync.Mutex
	ran := 0
	each(*seeds, func(seed uint64) bool {
		result := Run(trouble, seed, transcript)
		if result.Breach != nil {
			t.Errorf("seed %d breaks %v", seed, result.Breach)
		}
		mu.Lock()
		defer mu.Unlock()
		total.Add(result.Tally)
		if ran++; ran%10_000 == 0 {
			t.Logf("%d seeds have run", ran)
		}
		return result.Breach == nil || string(result.Breach.Promise) != *until
	})
	t.Logf("%d seeds: %+v", ran, total)
	return total
}

func TestASeedReplaysExactly(t *testing.T) {
	each(10, func(seed uint64) bool {
		for _, trouble := range []Trouble{Faults, Overloads, Moderation, Staging, Logs, Heads} {
			if a, b := Run(trouble, seed, nil), Run(trouble, seed, io.Discard); a.Digest != b.Digest || a.Tally != b.Tally {
				t.Errorf("seed %d of the %s gave %+v, and then %+v", seed, trouble, a, b)
			}
		}
		return true
	})
}

// Any change to the simulated code gives these seeds other stories. The last three once showed a mixer degraded for catching up.
func TestNoOverloadGetsAHealthyNodeDegraded(t *testing.T) {
	for _, seed := range []uint64{200420, 201262, 202346, 702398, 703414, 706460, 706676} {
		if b := Run(Overloads, seed, nil).Breach; b != nil && b.Promise == Containment {
			t.Errorf("seed %d breaks %v", seed, b)
		}
	}
}
