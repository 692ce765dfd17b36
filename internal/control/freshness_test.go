package control

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/ledger"
)

func TestOnlyANodeThatHearsLaterThanAnotherIsBehind(t *testing.T) {
	const ms = time.Millisecond
	var ours, theirs freshness
	now := clock.Time(time.Hour)
	for _, step := range []struct {
		what                string
		ours, theirs, lasts time.Duration
		behind              bool
	}{
		{"all is well", 3 * ms, 2 * ms, 3 * time.Second, false},
		{"an election's backlog", 400 * ms, 2 * ms, 400 * ms, false},
		{"a distant site", 80 * ms, 2 * ms, 3 * time.Second, false},
		{"a ledger that is slow for all", 300 * ms, 250 * ms, 3 * time.Second, false},
		{"our own bad network", 300 * ms, 2 * ms, 3 * time.Second, true},
	} {
		for end := now.Add(step.lasts); now < end; now = now.Add(20 * ms) {
			theirs.hear(now, ledger.Beat{At: now.Add(-step.theirs)})
			ours.hear(now, ledger.Beat{At: now.Add(-step.ours), Prompt: theirs.prompt(now)})
			if ours.behind.Load() && !step.behind {
				t.Fatalf("behind during %s", step.what)
			}
		}
		if step.behind && !ours.behind.Load() {
			t.Fatalf("not behind after %s", step.what)
		}
	}
}
