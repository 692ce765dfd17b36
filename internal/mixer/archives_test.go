package mixer

import (
	"context"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/ledger"
)

func TestAFeedThatIsFarBehindWaitsForRelaysThatMayHaveTheOnlyArchive(t *testing.T) {
	const since, back = clock.Time(time.Hour), 5 * time.Minute
	for name, test := range map[string]struct {
		away                              int
		posted, covered, offered, removed bool
		want                              time.Duration
	}{
		"the cell's only relay":            {away: 1, want: back},
		"one that has been removed":        {away: 1, removed: true, want: longestReplay},
		"one beside others":                {away: 1, posted: true, want: longestReplay},
		"two beside others":                {away: 2, posted: true, want: longestRestart},
		"two beside one that has the time": {away: 2, posted: true, covered: true, want: longestReplay},
		"one that has said that it has it": {away: 1, posted: true, offered: true, want: back},
		"that one, once it is removed":     {away: 1, posted: true, offered: true, removed: true, want: longestCatchUp},
		"that one, beside another copy":    {away: 1, posted: true, offered: true, covered: true, want: longestReplay},
	} {
		withTaps(t, func(ends [2]*farEnd, taps *taps, _ func() time.Duration) {
			ctx, stop := context.WithCancel(context.Background())
			defer stop()
			ends[0].set(func(f *farEnd) {
				if f.oldest = clock.At(time.Now()); test.covered {
					f.oldest = since
				}
			})
			if taps.replaying = true; !test.posted {
				taps.follow(nil, nil, 0)
			}
			var others []*relay
			for range test.away {
				end := &farEnd{cut: !test.offered, oldest: since, queued: true}
				others = append(others, connect(ctx, end, ledger.Node{}))
				others[len(others)-1].removed = test.removed
				defer time.AfterFunc(200*time.Millisecond, func() { end.set(func(f *farEnd) { f.cut = true }) }).Stop()
				defer time.AfterFunc(back, func() { end.set(func(f *farEnd) { f.cut, f.queued = false, false }) }).Stop()
			}
			if test.posted {
				others = append(others, taps.primary.relay, taps.standby.relay)
			}
			taps.search(others, since)
			taps.report(progress{since, since})
			began := time.Now()
			for done := false; !done; done = time.Since(began) > time.Second && taps.delivered(clock.At(time.Now()), clock.At(began)) {
				time.Sleep(round)
				if test.offered && time.Since(began) == 2*time.Second {
					taps.dismiss(others[0]) // as when it loses its post
					taps.search(others, since)
				}
				for _, tp := range taps.all() {
					tp.relay.listen()
				}
			}
			if waited := time.Since(began); waited > test.want+time.Second || waited < test.want-time.Second && !test.removed {
				t.Errorf("for %s it waited %v, want %v", name, waited, test.want)
			}
		})
	}
}

// Both relays have the room's archive, in which nobody sends for half a minute. One dies before the feed has come to that time.
func TestAFeedThatCatchesUpPassesASilenceWithoutADeadRelay(t *testing.T) {
	const since = clock.Time(time.Hour)
	withTaps(t, func(ends [2]*farEnd, taps *taps, _ func() time.Duration) {
		for _, end := range ends {
			end.set(func(f *farEnd) { f.oldest = since })
		}
		live, dead := taps.primary.relay, taps.standby.relay
		passes := func(due clock.Time) (passed bool) {
			for began := time.Now(); time.Since(began) < time.Second || !passed && time.Since(began) < 2*longestRestart; {
				time.Sleep(round)
				live.listen()
				dead.listen()
				passed = taps.delivered(clock.At(time.Now()), due)
			}
			return passed
		}
		taps.replaying = true
		taps.search([]*relay{live, dead}, since)
		taps.report(progress{since, since})
		passes(since)
		ends[1].set(func(f *farEnd) { f.cut = true })
		dead.alive = false
		taps.follow(live, nil, since)
		if !passes(clock.At(time.Now().Add(time.Second))) {
			t.Fatal("the feed waits although the live relay has its next part")
		}
		silent := since.Add(time.Minute)
		taps.report(progress{silent, silent})
		ends[0].set(func(f *farEnd) { f.oldest, f.silence = silent.Add(30*time.Second), true })
		if !passes(clock.At(time.Now().Add(time.Second))) {
			t.Errorf("the feed has waited for %v", 2*longestRestart)
		}
	})
}

// As above, but the primary cannot say that nobody sent.
func TestAFeedThatCatchesUpWaitsForADeadStandbyAtAGapOfThePrimary(t *testing.T) {
	const since = clock.Time(time.Hour)
	withTaps(t, func(ends [2]*farEnd, taps *taps, wait func() time.Duration) {
		for _, end := range ends {
			end.set(func(f *farEnd) { f.oldest = since })
		}
		live, dead := taps.primary.relay, taps.standby.relay
		taps.replaying = true
		taps.search([]*relay{live, dead}, since)
		taps.report(progress{since, since})
		wait()
		ends[1].set(func(f *farEnd) { f.cut = true })
		taps.follow(live, nil, since)
		for range 2 * longestWait / round {
			time.Sleep(round)
			dead.listen()
		}
		taps.follow(live, nil, since)
		ends[0].set(func(f *farEnd) { f.oldest = since.Add(time.Minute) })
		time.Sleep(time.Second)
		defer time.AfterFunc(time.Minute, func() { ends[1].set(func(f *farEnd) { f.cut = false }) }).Stop()
		if waited := wait(); waited < time.Minute {
			t.Errorf("after %v it skipped a time that the standby had offered", waited)
		}
	})
}
