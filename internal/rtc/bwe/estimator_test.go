package bwe

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/scenario"
)

var (
	clean = scenario.Link{Delay: 40 * ms}
	good  = scenario.Link{Delay: 40 * ms, Jitter: 20 * ms, Loss: 0.05, ClockPPM: 500}
	lossy = scenario.Link{Delay: 40 * ms, Jitter: 60 * ms, Loss: 0.15, Duplicate: 0.05}
	poor  = scenario.Link{Delay: 90 * ms, Jitter: 80 * ms, Loss: 0.15, Burst: 5}
)

// eachSeed runs a test on each shape, after 5 s without a bottleneck.
func eachSeed(t *testing.T, shapes map[string]shape, test func(*testing.T, *sim)) {
	for name, sh := range shapes {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				s := newSim(sh, seed)
				s.run(5*time.Second + time.Duration(seed)*37*ms)
				test(t, s)
			})
		}
	}
}

func (s *sim) expectEstimate(t *testing.T, within float64) {
	t.Helper()
	if ratio := s.e.Rate() / s.capacity; ratio < 1-within || ratio > 1+within {
		t.Errorf("the estimate is %.0f bit/s, on a link of %.0f", s.e.Rate(), s.capacity)
	}
}

func TestRandomLossAndJitterCostNoQuality(t *testing.T) {
	shapes := map[string]shape{
		"good": {good, 0, 10 * ms}, "lossy": {lossy, 0, 10 * ms}, "poor": {poor, 0, 10 * ms}, "long tick": {lossy, 0, 80 * ms},
	}
	eachSeed(t, shapes, func(t *testing.T, s *sim) {
		if got := s.run(2 * time.Minute); got.degraded > 0 || got.padding > 0 {
			t.Errorf("quality was lowered for %v, and %d bytes of padding were sent", got.degraded, got.padding)
		}
		if got := s.e.RandomLoss(); got < s.Loss/3 || got > 2*s.Loss {
			t.Errorf("the random loss reads %.3f, and is %.2f", got, s.Loss)
		}
	})
}

func TestStallsAndOutagesCostNoQuality(t *testing.T) {
	outages := good
	outages.Outage.Every, outages.Outage.For = 9*time.Second, 2*time.Second
	eachSeed(t, map[string]shape{"stalls": {good, 0, 10 * ms}, "and outages": {outages, 0, 10 * ms}}, func(t *testing.T, s *sim) {
		for stall := 100 * ms; stall <= time.Second; stall += 100 * ms {
			s.stalled = s.now.Add(stall)
			if got := s.run(3 * time.Second); got.degraded > 0 {
				t.Fatalf("a stall of %v lowered the quality", stall)
			}
		}
	})
}

func TestACapIsMeasuredAndItsEndIsFound(t *testing.T) {
	shapes := map[string]shape{
		"clean": {clean, 200 * ms, 10 * ms}, "good": {good, 200 * ms, 10 * ms}, "lossy": {lossy, 200 * ms, 10 * ms},
		"long tick": {good, 200 * ms, 80 * ms}, "deep queue": {good, 2 * time.Second, 10 * ms}, "shallow queue": {clean, 20 * ms, 10 * ms},
	}
	eachSeed(t, shapes, func(t *testing.T, s *sim) {
		s.capacity = 1e6
		s.run(5 * time.Second)
		got := s.run(30 * time.Second)
		s.expectEstimate(t, 0.15)
		if queue := got.audioQuantile(0.99); queue > 80*ms+s.tick/2 || slices.Min(got.frames[:]) < 28*30 || got.switches > 1 {
			t.Errorf("audio was queued for %v at p99; the slots got %v frames, with %d switches", queue, got.frames, got.switches)
		}
		s.capacity = 0
		if got := s.run(20 * time.Second); got.lastDegraded > 15*time.Second || got.switches > 6 {
			t.Errorf("full quality was back after %v and %d switches", got.lastDegraded, got.switches)
		}
	})
}

func TestAFallingCapIsFollowedDownToAudioAlone(t *testing.T) {
	eachSeed(t, map[string]shape{"clean": {clean, 200 * ms, 10 * ms}, "good": {good, 200 * ms, 10 * ms}}, func(t *testing.T, s *sim) {
		for _, s.capacity = range []float64{3e6, 1.5e6, 700e3, 300e3} {
			s.run(3 * time.Second)
			got := s.run(10 * time.Second)
			s.expectEstimate(t, 0.1)
			if queue := got.audioQuantile(0.99); queue > 80*ms {
				t.Errorf("at %.0f bit/s, audio was queued for %v at p99", s.capacity, queue)
			}
		}
		s.capacity = 0
		if got := s.run(20 * time.Second); got.lastDegraded > 15*time.Second {
			t.Errorf("full quality was back after %v", got.lastDegraded)
		}
	})
}

func TestALongerRouteOrAStepOfTheClockIsNotAQueueForEver(t *testing.T) {
	eachSeed(t, map[string]shape{"good": {good, 0, 10 * ms}}, func(t *testing.T, s *sim) {
		s.detour = 150 * ms
		if got := s.run(20 * time.Second); got.lastDegraded > 8*time.Second {
			t.Errorf("on a longer route, full quality was back after %v", got.lastDegraded)
		}
		s.step = time.Hour
		s.run(10 * time.Second)
		if got := s.run(10 * time.Second); got.degraded > 0 || slices.Min(got.frames[:]) < 290 {
			t.Errorf("after a step of the clock, the slots got %v frames, and lower layers for %v", got.frames, got.degraded)
		}
	})
}

func TestALinkThatAudioAloneOverfillsRecovers(t *testing.T) {
	eachSeed(t, map[string]shape{"good": {good, 200 * ms, 10 * ms}}, func(t *testing.T, s *sim) {
		s.capacity = 150e3
		s.run(5 * time.Second)
		if got := s.run(20 * time.Second); got.switches > 0 {
			t.Errorf("video was tried %d times", got.switches)
		}
		s.capacity = 0
		if got := s.run(30 * time.Second); got.lastDegraded > 20*time.Second {
			t.Errorf("full quality was back after %v", got.lastDegraded)
		}
	})
}

// A listener who returns to a relay gets a burst of keyframes. Its packets overtake each other, and those that were
// overtaken count as lost if the feedback that corrects that is lost.
func TestTheTimeThatAListenerWasAwayIsNotPartOfARate(t *testing.T) {
	eachSeed(t, map[string]shape{"good": {good, 0, 10 * ms}}, func(t *testing.T, s *sim) {
		lose := func(packets int) {
			for range packets {
				s.seq++
				s.e.Sent(s.now, s.seq, 1000)
			}
		}
		s.run(10 * time.Second)
		lose(200)
		s.now = s.now.Add(8 * time.Second)
		for range 25 {
			s.send(1000)
			lose(3)
		}
		if s.run(time.Second); s.e.Rate() < 3*layerRates[topLayer-1] {
			t.Errorf("the estimate fell to %.0f bit/s", s.e.Rate())
		}
	})
}
