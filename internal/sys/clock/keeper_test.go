package clock

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A cell is some keepers on a network with 10 ms each way, in virtual time.
type cell struct {
	t       *testing.T
	mu      sync.Mutex
	keepers map[string]*Keeper
	skew    map[string]time.Duration
}

var sources = []string{"a", "b", "c"}

func inCell(t *testing.T, test func(*cell)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Second) }) // lets the last requests land
		test(&cell{t: t, keepers: map[string]*Keeper{}, skew: map[string]time.Duration{}})
	})
}

func (c *cell) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(10 * time.Millisecond)
	defer time.Sleep(10 * time.Millisecond)
	c.mu.Lock()
	k := c.keepers[r.URL.Host]
	c.mu.Unlock()
	if k == nil {
		return nil, errors.New("down")
	}
	w := httptest.NewRecorder()
	k.ServeHTTP(w, r)
	return w.Result(), nil
}

func (c *cell) step(name string, by time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.skew[name] = by
}

// boot starts a node whose wall clock is off by skew. It has no time yet.
func (c *cell) boot(name string, skew time.Duration) *Keeper {
	c.step(name, skew)
	k := &Keeper{Clock: New(), HTTP: &http.Client{Transport: c}, Sources: func() ([]string, bool) { return sources, len(name) == 1 }}
	k.Clock.steer(skew, 0)
	k.Wall = func() time.Time {
		c.mu.Lock()
		defer c.mu.Unlock()
		return time.Now().Add(c.skew[name])
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.keepers[name] = k
	return k
}

func (c *cell) run(keepers ...*Keeper) (stop func()) {
	ctx, stop := context.WithCancel(c.t.Context())
	var set sync.WaitGroup
	for _, k := range keepers {
		set.Go(func() { _ = k.Set(ctx, []string{"mixer"}) })
	}
	set.Wait()
	for _, k := range keepers {
		go k.Keep(ctx)
	}
	return stop
}

func (c *cell) expectUTC(within time.Duration) {
	c.t.Helper()
	for name, k := range c.keepers {
		if off := k.Clock.Now().Sub(At(time.Now())); off.Abs() > within {
			c.t.Errorf("%s is %v off", name, off)
		}
	}
}

func TestOneWrongWallClockIsOutvoted(t *testing.T) {
	inCell(t, func(c *cell) {
		c.run(c.boot("a", -time.Hour), c.boot("b", 0), c.boot("c", 0), c.boot("mixer", 90*time.Second))
		c.expectUTC(time.Millisecond)
	})
}

func TestAWrongWallClockThatIsUpFirstDoesNotSetTheTime(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		inCell(t, func(c *cell) {
			var started sync.WaitGroup
			for _, name := range sources {
				k := c.boot(name, map[string]time.Duration{"a": skew}[name])
				started.Go(func() { c.run(k) })
				time.Sleep(time.Minute)
			}
			started.Wait()
			c.expectUTC(time.Millisecond)
		})
	}
}

func TestWallClocksThatStepHardlyMoveIt(t *testing.T) {
	inCell(t, func(c *cell) {
		c.run(c.boot("a", 0), c.boot("b", 0), c.boot("c", 0), c.boot("mixer", 0))
		for _, name := range sources {
			c.step(name, -30*time.Second)
		}
		time.Sleep(time.Minute)
		c.expectUTC(7 * time.Millisecond)
	})
}

func TestTheLagIsThatOfMostWallClocks(t *testing.T) {
	inCell(t, func(c *cell) {
		c.run(c.boot("a", -time.Hour), c.boot("b", -time.Hour), c.boot("c", -time.Hour))
		for i, want := range []time.Duration{0, time.Hour} {
			c.step(sources[i], 0)
			mixer := c.boot("mixer", 0)
			if c.run(mixer); (mixer.Clock.Lag() - want).Abs() > time.Second {
				t.Errorf("with %d wall clocks put right, the lag is %v", i+1, mixer.Clock.Lag())
			}
		}
	})
}

func TestOneWallClockOfTwoDoesNotChangeTheLag(t *testing.T) {
	for _, lag := range []time.Duration{0, time.Hour} {
		inCell(t, func(c *cell) {
			mixer := c.boot("mixer", -lag)
			c.run(c.boot("a", -lag), c.boot("b", -lag), c.boot("c", -lag), mixer)
			c.step("a", time.Hour-2*lag)
			c.step("b", 0)
			c.step("c", 0)
			time.Sleep(3 * period)
			c.mu.Lock()
			delete(c.keepers, "c")
			c.mu.Unlock()
			if time.Sleep(3 * period); (mixer.Clock.Lag() - lag).Abs() > time.Second {
				t.Errorf("the lag is %v, and was %v before a source stopped", mixer.Clock.Lag(), lag)
			}
		})
	}
}

func TestTheTimeOutlivesAllControlNodes(t *testing.T) {
	inCell(t, func(c *cell) {
		stop := c.run(c.boot("a", 0), c.boot("b", 0), c.boot("c", 0))
		c.run(c.boot("mixer", 0))
		stop()
		c.run(c.boot("a", time.Hour), c.boot("b", time.Hour), c.boot("c", time.Hour))
		c.expectUTC(time.Millisecond)
	})
}

func TestAnErrorIsSlewedAwayWithoutGoingBack(t *testing.T) {
	inCell(t, func(c *cell) {
		mixer := c.boot("mixer", 0)
		c.run(c.boot("a", 0), c.boot("b", 0), c.boot("c", 0), mixer)
		mixer.Clock.steer(50*time.Millisecond, 0)
		for range 30_000 {
			before := mixer.Clock.Now()
			time.Sleep(time.Millisecond)
			if ran := mixer.Clock.Now().Sub(before); (ran - time.Millisecond).Abs() > 3*time.Microsecond {
				c.t.Fatalf("a millisecond took %v", ran)
			}
		}
		c.expectUTC(time.Millisecond)
	})
}

func TestANodeKnowsHowFarItIsAheadOfASourceThatItHasLatelyRead(t *testing.T) {
	inCell(t, func(c *cell) {
		mixer, slow := c.boot("mixer", 0), c.boot("c", 0)
		stop := c.run(c.boot("a", 0), c.boot("b", 0), slow, mixer)
		slow.Clock.steer(-800*time.Millisecond, 0)
		time.Sleep(3 * period)
		for peer, want := range map[string]time.Duration{"a": 0, "c": 800 * time.Millisecond} {
			if ahead, known := mixer.Clock.AheadOf(peer); !known || (ahead-want).Abs() > 10*time.Millisecond {
				c.t.Errorf("it is %v ahead of %s (known: %v), want %v", ahead, peer, known, want)
			}
		}
		stop()
		time.Sleep(readingLife + period)
		if _, known := mixer.Clock.AheadOf("a"); known {
			c.t.Error("an old reading still counts")
		}
	})
}
