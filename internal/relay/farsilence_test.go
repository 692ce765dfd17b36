package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

func TestAFarTrunkIsReportedOnlyWhileItsTicksHaveStopped(t *testing.T) {
	t.Parallel()
	var watch silenceWatch
	for _, step := range []struct {
		ms     int64
		tick   clock.Time
		silent bool
	}{{0, 0, false}, {2000, 0, false}, {4000, 0, true}, {4100, 7, false}, {4700, 7, false}, {4900, 7, true}, {5000, 8, false}} {
		if got := watch.silent(time.UnixMilli(step.ms), map[string]clock.Time{"far": step.tick}); len(got) > 0 != step.silent {
			t.Errorf("after %d ms the silent peers are %v", step.ms, got)
		}
	}
}
