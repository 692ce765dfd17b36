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

const idleCores = 0.1

func newHost(benchmark, carries float64) *host {
	return &host{Gauge{Benchmark: benchmark, Price: price, Fixed: idleCores, Full: 1}, carries}
}

// serve has some rooms, each counting a share of its price, for some seconds.
func (h *host) serve(seconds, rooms int, counted float64, late bool) Speed {
	for range seconds {
		for range rooms {
			h.CreditUse(price, time.Second, time.Duration(counted*price)*time.Microsecond, 0.8)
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
				if s := h.serve(1, int(0.7*carries)*second/19, 1, false); s.Now > max(benchmark, carries+1) {
					t.Fatalf("cores that carry %.0f claim %.0f", carries, s.Now)
				}
			}
			wantNear(t, "after a ramp", h.Speed.Now, carries)
		}
	}
}

func TestAnIdleNodeGoesByItsBenchmark(t *testing.T) {
	for _, rooms := range []int{0, 1, 5} {
		if s := newHost(200, 220).serve(10, rooms, 1, false); s != (Speed{200, 200, 200}) {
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

// ramp opens rooms evenly, and each takes setup times its cost for one second. The gauge is told of credited times that.
func (h *host) ramp(seconds, rooms int, setup, credited float64) Speed {
	opened := float64(rooms) / float64(seconds)
	for second := range seconds {
		serving := opened * (float64(second) + 0.5)
		h.Credit(int64(serving*price), time.Second)
		h.CreditSetup(time.Duration(opened*credited*price) * time.Microsecond)
		h.Read(time.Duration((idleCores+(serving+opened*setup)/h.carries)*float64(time.Second)), time.Second, false)
	}
	return h.Speed
}

func TestARampShowsTheSpeedThatTheNodeWillHave(t *testing.T) {
	for _, seconds := range []int{15, 20, 60} {
		for _, carries := range []float64{130, 260} {
			h, rooms := newHost(100, carries), int(0.55*carries)
			inRamp := h.ramp(seconds, rooms, 4, 4).Now
			if settled := h.serve(30, rooms, 1, false).Now; inRamp < 0.96*settled || inRamp > 1.02*settled {
				t.Errorf("a ramp of %d s ends at %.0f rooms a core, and the node then shows %.0f", seconds, inRamp, settled)
			}
		}
	}
}

func TestExcludedTimeChangesNoSpeed(t *testing.T) {
	const rooms, touching = 80, time.Second / 8
	h := newHost(100, 200)
	before := h.serve(10, rooms, 1, false)
	for range 5 {
		h.Credit(rooms*price, time.Second)
		h.Exclude(touching)
		if after := h.Read(time.Duration((idleCores+rooms/h.carries)*float64(time.Second))+touching, time.Second, false); after != before {
			t.Fatalf("the speed went from %+v to %+v", before, after)
		}
	}
	if after := h.serve(10, rooms, 1, false); after != before {
		t.Errorf("once nothing was excluded, the speed went from %+v to %+v", before, after)
	}
}

func TestHandshakesAloneProveNoSpeed(t *testing.T) {
	if s := newHost(100, 200).ramp(3, 100, 0, 50); s.Best > (1+mostSetup)*200 {
		t.Errorf("after a flood of handshakes that cost nothing, the speed is %+v", s)
	}
}

func TestANodeShowsTheSameSpeedAtHalfItsLoad(t *testing.T) {
	half, full := newHost(100, 200).serve(10, 54, 1, false), newHost(100, 200).serve(10, 108, 1, false)
	if math.Abs(half.Now-full.Now) > 0.02*full.Now {
		t.Errorf("%.0f rooms a core at half load, and %.0f when full", half.Now, full.Now)
	}
}

func TestWhatANearlyLateNodeSavesIsNotBooked(t *testing.T) {
	h := newHost(100, 200)
	pressed := func(carries float64) Speed {
		for range 20 {
			h.carries = carries
			h.Press()
			h.serve(1, 120, 1, false)
		}
		return h.Speed
	}
	if before := h.serve(10, 120, 1, false); pressed(250) != before {
		t.Errorf("the speed went from %+v to %+v", before, h.Speed)
	}
	wantNear(t, "on a host that has slowed", pressed(150).Now, 150)
}

func TestANodeThatIsFullAlreadyShowsNoHigherSpeed(t *testing.T) {
	h := newHost(100, 200)
	h.Full = 0.65
	before := h.serve(10, 80, 1, false)
	if h.carries = 220; h.serve(20, 130, 1, false) != before {
		t.Errorf("the speed went from %+v to %+v", before, h.Speed)
	}
}

func TestAFloodThatFillsAnIdleNodeAtOnceRefutesItsBenchmark(t *testing.T) {
	h := newHost(300, 200)
	h.Full = 0.65
	h.serve(3, 0, 1, false)
	wantNear(t, "after the flood", h.serve(2, 150, 1, false).Now, 200)
}

func TestAFailoverTakesLittleFromGuestsAndGivesItBack(t *testing.T) {
	h := newHost(100, 200)
	h.Full = 0.64
	before := h.serve(20, 84, 1, false)
	if h.carries = 165; h.serve(8, 112, 1, false).Guests < 0.94*before.Guests {
		t.Errorf("in the failover the speed went from %+v to %+v", before, h.Speed)
	}
	if h.carries = 190; h.serve(30, 112, 1, false).Guests < 0.98*before.Guests {
		t.Errorf("after the failover the speed is %+v, and was %+v", h.Speed, before)
	}
}

func TestTheSecondInWhichRoomsAreInheritedRaisesNoSpeed(t *testing.T) {
	h := newHost(100, 200)
	before := h.serve(20, 66, 1, false)
	h.carries = 225
	h.serve(1, 99, 1, false)
	if h.carries = 200; h.serve(10, 99, 1, false).Guests > 1.02*before.Guests {
		t.Errorf("the speed went from %+v to %+v", before, h.Speed)
	}
}

func TestOneGoodSecondLetsNoFloodIn(t *testing.T) {
	h := newHost(100, 200)
	before := h.serve(30, 120, 1, false)
	h.carries = 240
	if after := h.serve(1, 120, 1, false); after.Now > 1.03*before.Now {
		t.Errorf("the speed went from %+v to %+v", before, after)
	}
}

func TestASlowSpellStopsRoomsAndThenGuestsAndLeavesNoTrace(t *testing.T) {
	h := newHost(100, 200)
	before := h.serve(30, 120, 1, false)
	h.carries = 130
	if s := h.serve(2, 120, 1, false); s.Now > 0.9*before.Now || s.Guests < 0.97*before.Guests {
		t.Errorf("two slow seconds took the speed from %+v to %+v", before, s)
	}
	during := h.serve(30, 120, 1, false)
	wantNear(t, "for rooms in the spell", during.Now, 130)
	if wantNear(t, "for guests in the spell", during.Guests, guestTolerance*130); during.Best != before.Best {
		t.Errorf("the best speed went from %.0f to %.0f", before.Best, during.Best)
	}
	h.carries = 200
	after := h.serve(30, 120, 1, false)
	wantNear(t, "for rooms afterwards", after.Now, 200)
	wantNear(t, "for guests afterwards", after.Guests, 200)
}

func TestGuestsDoNotGoByABenchmarkThatRoomsHaveRefuted(t *testing.T) {
	h := newHost(300, 200)
	h.serve(5, 10, 1, false)
	wantNear(t, "for guests", h.serve(20, 100, 1, false).Guests, guestTolerance*200)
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
	wantNear(t, "for guests meanwhile", h.Speed.Guests, 200)
	wantNear(t, "afterwards", steal(60, 0).Now, 200)
}
