package mixer

import (
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/mixer/cut"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// fallBehind makes the present the time of the next part, and lets a minute pass.
func (r *rig) fallBehind() (since clock.Time) {
	r.since, r.catchingUp, r.rewound = clock.At(time.Now()), true, true
	r.report(progress{r.since, r.since})
	time.Sleep(time.Minute)
	return r.since
}

func TestAFeedThatIsFarBehindWaitsForRelaysThatMayHaveTheOnlyArchive(t *testing.T) {
	const back = 5 * time.Minute
	for name, test := range map[string]struct {
		away                              int
		posted, covered, offered, removed bool
		want                              time.Duration
	}{
		"the cell's only relay":            {away: 1, want: back},
		"one that has been removed":        {away: 1, removed: true, want: 0},
		"one beside others":                {away: 1, posted: true, want: cut.ReplayGrace},
		"two beside others":                {away: 2, posted: true, want: cut.RestartGrace},
		"two beside one that has the time": {away: 2, posted: true, covered: true, want: 0},
		"one that has said that it has it": {away: 1, posted: true, offered: true, want: cut.RestartGrace},
		"that one, once it is removed":     {away: 1, posted: true, offered: true, removed: true, want: 0},
		"that one, beside another copy":    {away: 1, posted: true, offered: true, covered: true, want: 0},
	} {
		withRig(t, func(ends [2]*farEnd, r *rig, _ func() time.Duration) {
			// The relays that are away had the room at the part's time. One alone had it together with the present primary.
			had := [2]*relay{}
			if test.posted {
				had[1] = r.primary
			}
			for i := range test.away {
				had[i] = r.add(&farEnd{cut: !test.offered, oldest: clock.At(time.Now()), queued: true, linked: 1})
				had[i].irreplaceable = !test.posted
			}
			ends[0].set(func(*farEnd) { r.placement.Sources = nil })
			r.close()
			r.appoint(had[0], had[1])
			since := r.fallBehind()
			ends[1].set(func(f *farEnd) { f.linked = 1 })
			ends[0].set(func(f *farEnd) {
				if f.oldest, f.linked = clock.At(time.Now()), 1; test.covered {
					f.oldest = since
				}
			})
			if test.posted {
				r.appoint(r.primary, r.standby)
			}
			for _, end := range r.ends[2:] {
				if test.removed {
					delete(r.cell, end.relay.name)
				}
				defer time.AfterFunc(200*time.Millisecond, func() { end.set(func(f *farEnd) { f.cut = true }) }).Stop()
				defer time.AfterFunc(back, func() { end.set(func(f *farEnd) { f.cut, f.queued = false, false }) }).Stop()
			}
			r.follow(&r.placement, r.cell, since)
			began := time.Now()
			for !r.round(clock.At(began)) {
				continue
			}
			if waited := time.Since(began); waited > test.want+time.Second || waited < test.want-time.Second {
				t.Errorf("for %s it waited %v, want %v", name, waited, test.want)
			}
		})
	}
}

func TestAFeedThatIsFarBehindAsksForTheStandbysCopyOnlyIfThePrimaryMayLackSome(t *testing.T) {
	for name, test := range map[string]struct {
		fault func(*farEnd)
		asks  bool
	}{
		"has all":                {func(*farEnd) {}, false},
		"has dropped some":       {func(f *farEnd) { f.lost = f.oldest.Add(time.Second) }, true},
		"does not know the room": {func(f *farEnd) { f.unknown = true }, true},
		"falls silent":           {func(f *farEnd) { f.cut = true }, true},
	} {
		withRig(t, func(ends [2]*farEnd, r *rig, wait func() time.Duration) {
			since := r.fallBehind()
			for _, end := range ends {
				end.set(func(f *farEnd) { f.oldest = since })
			}
			wait()
			ends[0].set(test.fault)
			wait()
			wait()
			ends[1].set(func(f *farEnd) {
				if asked := slices.Contains(f.scopes, trunk.Copies); asked != test.asks {
					t.Errorf("if the primary %s, the standby is asked for its copy: %v", name, asked)
				}
			})
		})
	}
}

// Both relays have the room's archive, in which nobody sends for half a minute. One dies before the feed has come to that time.
func TestAFeedThatCatchesUpPassesASilenceWithoutADeadRelay(t *testing.T) {
	withRig(t, func(ends [2]*farEnd, r *rig, wait func() time.Duration) {
		since := r.fallBehind()
		for _, end := range ends {
			end.set(func(f *farEnd) { f.oldest = since })
		}
		wait()
		ends[1].set(func(f *farEnd) { f.cut = true })
		if r.appoint(r.primary, nil); wait() > time.Second {
			t.Fatal("the feed waits although the live relay has its next part")
		}
		ends[0].set(func(f *farEnd) { f.oldest = since.Add(30 * time.Second) })
		if waited := wait(); waited > time.Second {
			t.Errorf("the feed has waited for %v", waited)
		}
	})
}

// As above, but the primary cannot say that nobody sent.
func TestAFeedThatCatchesUpWaitsForADeadStandbyAtAGapOfThePrimary(t *testing.T) {
	withRig(t, func(ends [2]*farEnd, r *rig, wait func() time.Duration) {
		since := r.fallBehind()
		for _, end := range ends {
			end.set(func(f *farEnd) { f.oldest = since })
		}
		wait()
		ends[1].set(func(f *farEnd) { f.cut = true })
		r.appoint(r.primary, nil)
		ends[0].set(func(f *farEnd) { f.oldest, f.linked = since.Add(30*time.Second), since })
		defer time.AfterFunc(time.Minute, func() { ends[1].set(func(f *farEnd) { f.cut = false }) }).Stop()
		if waited := wait(); waited < time.Minute {
			t.Errorf("after %v it skipped a time that the standby had offered", waited)
		}
	})
}

// They were drained before the room opened. Then the whole cell restarted, so no relay has the part's time.
func TestAFeedThatIsFarBehindWaitsForNoRelayThatNeverHadItsRoom(t *testing.T) {
	withRig(t, func(ends [2]*farEnd, r *rig, wait func() time.Duration) {
		r.add(&farEnd{refuses: true})
		r.add(&farEnd{cut: true})
		r.fallBehind()
		for _, end := range ends {
			end.set(func(f *farEnd) { f.oldest, f.linked = clock.At(time.Now()), 1 })
		}
		if r.resubscribe(); wait() > cut.Silence {
			t.Error("the feed waits")
		}
	})
}

// The standby was starved or down for a while, so only the dead relay has said that it holds the part.
func TestAFeedThatIsFarBehindGoesOnWithTheStandbyOfADeadRelay(t *testing.T) {
	withRig(t, func(ends [2]*farEnd, r *rig, wait func() time.Duration) {
		r.catchingUp, r.standby.alive = true, true
		ends[0].set(func(f *farEnd) { f.oldest = 1 })
		ends[1].set(func(f *farEnd) { f.linked, f.talking = 1, true })
		wait()
		ends[0].set(func(f *farEnd) { f.cut = true })
		r.appoint(r.standby, nil)
		if waited := wait(); waited > cut.ReplayGrace+time.Second {
			t.Errorf("it waited %v for the dead relay", waited)
		}
	})
}
