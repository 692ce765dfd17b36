package lab

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"

	"kiteline.dev/kiteline/internal/lab/proc"
	"kiteline.dev/kiteline/internal/lab/record"
)

func TestStealIsMeteredForEachSecondAndSetOfCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := record.Clock{Zero: time.Now().Add(time.Second), Duration: 2 * time.Second}
		// The host takes half of core 0 from the end of the ramp on.
		read := func() proc.Steal { return proc.Steal{0: time.Hour + max(0, clock.Now())/2, 1: time.Minute} }
		got := meterSteal(t.Context(), clock, []record.Steal{{Cores: []int{0}}, {Cores: []int{0, 1}}}, read)
		want := []record.Steal{
			{Cores: []int{0}, From: -time.Second, PerSecond: []float64{0, 0.5, 0.5}},
			{Cores: []int{0, 1}, From: -time.Second, PerSecond: []float64{0, 0.25, 0.25}},
		}
		if diff := cmp.Diff(want, got); diff != "" {
			t.Error(diff)
		}
	})
}
