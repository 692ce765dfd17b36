package load

import (
	"math"
	"testing"
)

func TestRegionsAreDrawnByWeight(t *testing.T) {
	const draws = 30_000
	for want, weights := range map[[3]float64]map[string]float64{
		{1, 0, 0}: nil, {0, 1, 0}: {"us": 5}, {0.5, 0.25, 0.25}: {"eu": 2, "us": 1, "asia": 1},
	} {
		var got [3]float64
		draw := seeded(1, "regions")
		for range draws {
			got[drawRegion([]string{"eu", "us", "asia"}, weights, draw)] += 1.0 / draws
		}
		for i := range got {
			if math.Abs(got[i]-want[i]) > 0.04*want[i] {
				t.Errorf("the weights %v gave the shares %.3f", weights, got)
			}
		}
	}
}
