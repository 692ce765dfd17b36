package load

import (
	"maps"
	"math"
	"testing"

	"kiteline.dev/kiteline/internal/wire/api"
)

func TestEachNumberGoesToOneWorkerAndEachShardGetsItsWeightAllAlong(t *testing.T) {
	weights := []float64{0.5, 0.3, 0.2}
	job := Job{Scenario: load(t, "main"), Weights: weights}
	holders := make([]int, job.Scenario.ViewerCount())
	for shard, weight := range weights {
		for worker := range 2 {
			job.Shard, job.Worker = Share{shard, len(weights)}, Share{worker, 2}
			dealt := job.hand()
			for n := range holders {
				if rank, _ := dealt.rank(n); math.Abs(float64(rank)-weight*float64(n)) > 1 {
					t.Fatalf("a shard of weight %g has %d of the first %d", weight, rank, n)
				}
				if dealt.holds(n) {
					holders[n]++
				}
			}
		}
	}
	for n, count := range holders {
		if count != 1 {
			t.Fatalf("%d workers hold number %d", count, n)
		}
	}
}

func TestAZonesShareOfTheRoomsAsksForItsRelayAndItsMixers(t *testing.T) {
	zone, asked := Zone{Every: 10, Site: "small", Mixers: []string{"mixer-1", "mixer-3"}}, map[string]int{}
	for turn := range 100 {
		wish := api.NewRoom{Site: "large"}
		zone.steer(&wish, turn)
		asked[wish.Site+" "+wish.Mixer]++
	}
	if want := map[string]int{"large ": 90, "small mixer-1": 5, "small mixer-3": 5}; !maps.Equal(asked, want) {
		t.Errorf("the rooms asked for %v, want %v", asked, want)
	}
}
