package link

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/scenario"
)

var (
	inEU, inUS = netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
	rampEnds   = time.Unix(1e9, 0)
)

// american returns the link of a speaker in the second of two regions.
func american(own, between scenario.Link, seed uint64, faults ...scenario.Fault) *Regional {
	s := &scenario.Scenario{Regions: scenario.Regions{Names: []string{"eu", "us"}, Between: between}, Faults: faults}
	return New(own, seed, rampEnds).In(1, s, map[netip.Addr]int{inUS: 1}, rampEnds)
}

func TestOnlyTheWayToAnotherRegionSuffersBothLinks(t *testing.T) {
	const packets, size = 100_000, 72
	r := american(scenario.Link{Delay: 40 * time.Millisecond, Loss: 0.1}, scenario.Link{Delay: 70 * time.Millisecond, Loss: 0.2}, 1)
	for node, want := range map[netip.Addr]scenario.Link{
		inUS: {Delay: 40 * time.Millisecond, Loss: 0.1}, inEU: {Delay: 110 * time.Millisecond, Loss: 0.28},
	} {
		up, down := r.PathsTo(node)
		arrived := 0
		for range packets {
			out, n := up.Pass(rampEnds, size)
			back, m := down.Pass(rampEnds, size)
			if arrived += n + m; n > 0 && out[0] != want.Delay || m > 0 && back[0] != want.Delay {
				t.Fatalf("to %v and back took %v and %v, want %v", node, out[0], back[0], want.Delay)
			}
		}
		if loss := 1 - float64(arrived)/(2*packets); math.Abs(loss-want.Loss) > 0.005 {
			t.Errorf("to %v and back, %.3f were lost, want %v", node, loss, want.Loss)
		}
	}
	// What the speaker's own link loses on the way out never reaches the border.
	for _, sent := range []float64{packets * (size + wireOverhead), 0} {
		to, from := -1.0, -1.0
		r.Crossed(func(_ int, out, back int64) { to, from = float64(out), float64(back) })
		if math.Abs(to-0.9*sent) > 0.005*sent || from != sent {
			t.Errorf("of %v bytes each way, %v set out over the border and %v back", sent, to, from)
		}
	}
}

func TestACutOfARegionDropsDatagramsAndHoldsSignaling(t *testing.T) {
	const s, ocean = time.Second, 70 * time.Millisecond
	r := american(scenario.Link{}, scenario.Link{Delay: ocean}, 1, scenario.Fault{At: 5 * s, For: new(3 * s), Do: scenario.Cut, Region: "us"})
	near, _ := r.PathsTo(inUS)
	up, down := r.PathsTo(inEU)
	stream := newPath(scenario.Link{}, schedule{}, 1, firstConn)
	stream.across = r.borders[0]
	for at, passes := range map[time.Duration]time.Duration{5*s - 1: 5*s - 1, 5 * s: 8 * s, 8*s - 1: 8 * s, 8 * s: 8 * s} {
		now := rampEnds.Add(at)
		_, local := near.Pass(now, 100)
		_, out := up.Pass(now, 100)
		_, back := down.Pass(now, 100)
		if local != 1 || out != back || (out == 1) != (at == passes) {
			t.Errorf("at %v, a datagram arrived %d times within the region, %d beyond it and %d from there", at, local, out, back)
		}
		if got := stream.carry(now, 100).Sub(rampEnds); got != passes+ocean {
			t.Errorf("signaling sent at %v arrived at %v, want %v", at, got, passes+ocean)
		}
	}
}

func TestAnOutageBetweenRegionsStrikesAllAtOnce(t *testing.T) {
	between := scenario.Link{Outage: scenario.Outage{Every: 10 * time.Second, For: 2 * time.Second}}
	one, _ := american(scenario.Link{}, between, 1).PathsTo(inEU)
	_, other := american(scenario.Link{}, between, 2).PathsTo(inEU)
	arrived := 0
	for second := range time.Duration(10) {
		_, n := one.Pass(rampEnds.Add(second*time.Second), 100)
		if _, m := other.Pass(rampEnds.Add(second*time.Second), 100); m != n {
			t.Errorf("in second %d only one of two speakers got through", second)
		}
		arrived += n
	}
	if arrived != 8 {
		t.Errorf("the link was up in %d seconds of 10, want 8", arrived)
	}
}
