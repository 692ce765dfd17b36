package tariff

import (
	"math"
	"testing"
	"time"
)

// A host is one core, which carries so many rooms of the benchmark's kind, and spends some of its time even when idle.
type host struct {
	Gauge
	carries float64
}

const idleCores = 0.02

func newHost(benchmark, carries float64) *host {
	return &host{Gauge{Benchmark: benchmark, Price: price, Trust: 1}, carries}
}

// serve has some rooms, each counting a share of its price, for some seconds.
func (h *host) serve(seconds, rooms int, counted float64, late bool) Speed {
	for range seconds {
		for range rooms {
			h.Credit(price, time.Second, time.Duration(counted*price)*time.Microsecond, 0.8)
		}
		cores := idleCores + float64(rooms)*min(1, counted/0.8)/h.carries
		h.Read(time.Duration(cores*float64(time.Second)), time.Second, late)
	}
	return h.Speed
}

func wantNear(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got-want) > 0.07*want {
		t.Errorf("%s: %.0f rooms a core, want about %.0f", what, got, want)
	}
}

func TestAFilledNodeShowsItsSpeedWhateverItsBenchmark(t *testing.T) {
	for _, benchmark := range []float64{114, 194, 600} {
		for _, carries := range []float64{170, 340} {
			h := newHost(benchmark, carries)
			for second := range 20 {
				if s := h.serve(1, int(0.7*carries)*second/19, 1, false); s.Now > max(benchmark, carries) {
					t.Fatalf("cores that carry %.0f claim %.0f", carries, s.Now)
				}
			}
			wantNear(t, "after a ramp", h.Speed.Now, max(carries, min(benchmark, 1.12*carries)))
		}
	}
}

func TestAnIdleNodeGoesByItsBenchmark(t *testing.T) {
	for _, rooms := range []int{0, 1, 5} {
		if s := newHost(200, 220).serve(10, rooms, 1, false); s != (Speed{200, 200}) {
			t.Errorf("with %d rooms the speed is %+v", rooms, s)
		}
	}
}

func TestMutedRoomsDoNotMakeANodeLookFast(t *testing.T) {
	wantNear(t, "with rooms that send a third", newHost(100, 200).serve(10, 400, 0.3, false).Best, 200)
}

func TestALateNodeShowsNothing(t *testing.T) {
	h := newHost(100, 200)
	before := h.serve(10, 120, 1, false)
	h.carries = 400 // It sheds video.
	if after := h.serve(10, 120, 1, true); after != before {
		t.Errorf("the speed went from %+v to %+v", before, after)
	}
}

func TestASlowSpellStopsRoomsButNotGuestsAndLeavesNoTrace(t *testing.T) {
	h := newHost(100, 200)
	before := h.serve(10, 120, 1, false)
	h.carries = 130
	during := h.serve(10, 120, 1, false)
	if wantNear(t, "in the spell", during.Now, 130); during.Best != before.Best {
		t.Errorf("the best speed went from %.0f to %.0f", before.Best, during.Best)
	}
	h.carries = 200
	wantNear(t, "afterwards", h.serve(10, 120, 1, false).Now, 200)
}

func TestAnUnsteadyHostCountsForLessThanItsMean(t *testing.T) {
	h := newHost(100, 200)
	steady := h.serve(20, 120, 1, false).Now
	for second := range 20 {
		h.carries = []float64{170, 243}[second%2] // The same cost on average.
		h.serve(1, 120, 1, false)
	}
	if h.Speed.Now > 0.9*steady {
		t.Errorf("%.0f rooms a core, and %.0f when steady", h.Speed.Now, steady)
	}
}

func TestLastingStealLowersTheSpeedForNewRoomsAlone(t *testing.T) {
	h := newHost(200, 200)
	steal := func(seconds int, share float64) Speed {
		for range seconds {
			h.Stolen(share)
			h.serve(1, 0, 1, false)
		}
		return h.Speed
	}
	if s := steal(3, 0.5); s.Now != 200 {
		t.Errorf("after a burst of steal the speed is %+v", s)
	}
	wantNear(t, "with 40% stolen", steal(120, 0.4).Now, 133)
	wantNear(t, "for guests meanwhile", h.Speed.Best, 200)
	wantNear(t, "afterwards", steal(60, 0).Now, 200)
}
