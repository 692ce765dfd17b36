package shed

import (
	"testing"
	"time"
)

func TestAPauseIsKnownBeforeAndAfterItsWatcherRuns(t *testing.T) {
	var p Pauses
	now := time.Now()
	for i, step := range []struct {
		after        time.Duration
		ran, resumed bool
	}{
		{0, false, false}, {0, true, false}, {shortestPause, true, false},
		{2 * shortestPause, false, true}, {0, true, true}, {afterPause / 2, true, true}, {afterPause / 2, true, false},
	} {
		if now = now.Add(step.after); step.ran {
			p.run(now)
		}
		if p.JustResumed(now) != step.resumed {
			t.Errorf("step %d: want %v", i, step.resumed)
		}
	}
}
