package sim

import (
	"slices"
	"sync"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/control"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// timeKicks returns how long kicks took that were asked for in the first 2 s of a fault, in the rooms of the mixer that it struck.
// It returns none if the seed draws no run in which work takes time.
func timeKicks(t *testing.T, family Trouble, seed uint64, strike fault) (took []time.Duration) {
	c := newCell(family, seed, nil)
	if c.trouble != Overloads {
		return nil
	}
	if c.trial.seatPace = 4; family == Logs {
		c.trial.logsFrom = 0
	}
	c.planTrouble = func() {
		c.after(3*time.Second, func() {
			victim := pick(c.world, c.hostsOf(ledger.Mixer))
			for _, s := range c.opened {
				for i := 0; i < 4 && s.placement.Mixer.Node == victim.name; i++ {
					s.inviteAndKick(c.between(time.Second, 3*time.Second), func(d time.Duration) { took = append(took, d) })
				}
			}
			c.after(time.Second, func() {
				c.result.Faults++
				c.after(6*time.Second, strike(c, victim))
			})
		})
	}
	if b := c.run().Breach; b != nil {
		t.Errorf("seed %d of the %s breaks %v", seed, family, b)
	}
	return took
}

func (s *show) inviteAndKick(after time.Duration, took func(time.Duration)) {
	c, at := s.cell, s.cell.now.Add(after)
	s.ask(control.Request{Change: room.Change{Op: room.Invite, By: s.host()}}, func(invited *control.Request) {
		c.after(at.Sub(c.now), func() {
			asked := c.now
			s.ask(control.Request{Change: room.Change{Op: room.Kick, Speaker: invited.Event.Speaker, By: s.host()}}, func(r *control.Request) {
				if r.Refusal == nil {
					took(c.now.Sub(asked))
				}
			})
		})
	})
}

// With -v, this prints the figures of journal/commit-log.md.
func TestKicksAreAcknowledgedInTime(t *testing.T) {
	for _, tc := range []struct {
		mixer  string
		strike fault
		limit  time.Duration // of the slowest
	}{
		{"well", func(*cell, *host) func() { return func() {} }, time.Second},
		{"behind with its mirror", stallWatch, time.Second},
		{"cut off from one control node", cutFromOneControl, time.Second},
		{"dead", crash, 5 * time.Second},
		{"paused", pause, 5 * time.Second},
		{"starved", func(c *cell, h *host) func() { return slowDown(c, h, slowest) }, 5 * time.Second},
		{"up, and answers no question", ignoreQuestions, 5 * time.Second},
	} {
		for _, family := range []Trouble{Heads, Logs} {
			var mu sync.Mutex
			var all []time.Duration
			each(*seeds/4, func(seed uint64) bool {
				took := timeKicks(t, family, seed, tc.strike)
				mu.Lock()
				defer mu.Unlock()
				all = append(all, took...)
				return true
			})
			if len(all) == 0 {
				t.Fatalf("no kick was made where a mixer is %s", tc.mixer)
			}
			slices.Sort(all)
			at := func(percent int) time.Duration { return all[(len(all)-1)*percent/100].Round(time.Millisecond) }
			t.Logf("%-5s %-29s %4d kicks: median %v, p99 %v, slowest %v", family, tc.mixer, len(all), at(50), at(99), at(100))
			if at(100) > tc.limit {
				t.Errorf("with %s, a kick took %v where its mixer is %s", family, at(100), tc.mixer)
			}
		}
	}
}

// The relays go on forwarding a revoked speaker here, and the mixer hears of the revocation late.
// So only the revocation's position keeps the speaker out of the feed.
func TestARevocationBindsTheFeedThoughControlsClocksAreAhead(t *testing.T) {
	leaks := func(noRelayTime bool) (seeds []uint64) {
		for seed := range uint64(10) {
			c := newCell(Logs, seed, nil)
			c.noRelayTime, c.trial.logsFrom, c.trial.seatPace = noRelayTime, 0, 1
			c.planTrouble = func() {
				c.after(3*time.Second, func() {
					c.result.Faults++
					for _, h := range c.hostsOf(ledger.Control) {
						h.clockError = 7600 * time.Millisecond
						c.after(5*time.Second, func() { h.clockError = 0 })
					}
					for _, h := range c.hostsOf(ledger.Relay) {
						c.after(5*time.Second, stallWatch(c, h))
					}
					for _, h := range c.hostsOf(ledger.Mixer) {
						c.after(4*time.Second, stallWatch(c, h))
					}
				})
			}
			if b := c.run().Breach; b != nil && b.Promise == Absent {
				seeds = append(seeds, seed)
			}
		}
		return seeds
	}
	if seeds := leaks(false); len(seeds) > 0 {
		t.Errorf("the seeds %v have a speaker after the acknowledgement", seeds)
	}
	if len(leaks(true)) == 0 {
		t.Error("no seed shows the leak where control goes by its own clock")
	}
}
