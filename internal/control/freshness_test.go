package control

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/heartbeat"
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
			theirs.hear(now, heartbeat.Report{At: now.Add(-step.theirs)})
			ours.hear(now, heartbeat.Report{At: now.Add(-step.ours), Prompt: theirs.prompt(now)})
			if ours.behind.Load() && !step.behind {
				t.Fatalf("behind during %s", step.what)
			}
		}
		if step.behind && !ours.behind.Load() {
			t.Fatalf("not behind after %s", step.what)
		}
	}
}

func TestANodeThatHearsNothingLagsOnlyWhileItIsOutrun(t *testing.T) {
	heard := clock.Time(time.Hour)
	for name, c := range map[string]struct {
		silence      time.Duration
		outrun, lags bool
	}{
		"a slow disk, with prompt news":    {stalePatience, true, false},
		"a ledger that is stopped for all": {time.Minute, false, false},
		"our own bad network":              {stalePatience + time.Millisecond, true, true},
	} {
		f := freshness{outrun: func() bool { return c.outrun }}
		f.hear(heard, heartbeat.Report{At: heard})
		if got := f.lags(heard.Add(c.silence)); got != c.lags {
			t.Errorf("%s: lags is %v", name, got)
		}
	}
}
