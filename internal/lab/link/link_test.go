package link

import (
	"bytes"
	"io"
	"math"
	"net"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/scenario"
)

const ms = time.Millisecond

var start = time.Date(2027, 1, 4, 12, 0, 0, 0, time.UTC)

// A trial is what became of 200,000 datagrams of 972 bytes, sent 1 ms apart.
type trial struct {
	loss, burst, duplicates float64
	delays                  []time.Duration // in rising order
}

func try(p *Path) (tr trial) {
	const sent = 200_000
	var lost, runs, twice float64
	for i, last := 0, 1; i < sent; i++ {
		delays, n := p.Pass(start.Add(time.Duration(i)*ms), 972)
		tr.delays = append(tr.delays, delays[:n]...)
		if n == 0 && last != 0 {
			runs++
		}
		lost, twice, last = lost+float64(max(0, 1-n)), twice+float64(n/2), n
	}
	slices.Sort(tr.delays)
	tr.loss, tr.burst, tr.duplicates = lost/sent, lost/max(1, runs), twice/(sent-lost)
	return tr
}

func TestALinkDeliversWhatWasAskedFor(t *testing.T) {
	for name, c := range map[string]struct {
		link                    scenario.Link
		loss, burst, duplicates float64
		least, median, most     time.Duration
	}{
		"perfect":     {},
		"independent": {scenario.Link{Loss: 0.05, Delay: 40 * ms, Jitter: 20 * ms}, 0.05, 1 / 0.95, 0, 40 * ms, 50 * ms, 60 * ms},
		"bursty":      {scenario.Link{Loss: 0.15, Burst: 4, Delay: 80 * ms, Jitter: 60 * ms}, 0.15, 4, 0, 80 * ms, 110 * ms, 140 * ms},
		"duplicating": {scenario.Link{Duplicate: 0.05, Delay: 900 * ms}, 0, 0, 0.05, 900 * ms, 900 * ms, 900 * ms},
		"outages":     {scenario.Link{Outage: scenario.Outage{Every: 2 * time.Second, For: 200 * ms}}, 0.1, 200, 0, 0, 0, 0},
		// With its headers each datagram is 8,000 bits, so a quarter of them fit.
		"capped": {scenario.Link{Kbps: 2000, Delay: 50 * ms}, 0.75, 3, 0, 54 * ms, 254 * ms, 254 * ms},
	} {
		l := New(c.link, 1, start)
		for direction, p := range map[string]*Path{"up": l.Up, "down": l.Down} {
			got := try(p)
			near := func(what string, got, want float64) {
				if math.Abs(got-want) > 0.04*want {
					t.Errorf("%s, %s: %s = %v, want %v", name, direction, what, got, want)
				}
			}
			near("loss", got.loss, c.loss)
			near("burst", got.burst, c.burst)
			near("duplicates", got.duplicates, c.duplicates)
			near("least delay", got.delays[0].Seconds(), c.least.Seconds())
			near("median delay", got.delays[len(got.delays)/2].Seconds(), c.median.Seconds())
			near("most delay", got.delays[len(got.delays)-1].Seconds(), c.most.Seconds())
		}
	}
}

func TestASeedFixesEveryDrawAndDirectionsDiffer(t *testing.T) {
	settings := scenario.Link{Loss: 0.05, Jitter: 20 * ms}
	first := try(New(settings, 7, start).Up).delays
	same := func(p *Path) bool { return slices.Equal(first, try(p).delays) }
	if !same(New(settings, 7, start).Up) || same(New(settings, 8, start).Up) || same(New(settings, 7, start).Down) {
		t.Error("only the same seed and direction should give the same fates")
	}
}

func TestClocksAndRebindsAreDrawnWithinTheirLimits(t *testing.T) {
	settings := scenario.Link{ClockOffset: 90 * time.Second, ClockPPM: 200, RebindEvery: 25 * time.Second}
	var offsets, drifts, phases []float64
	for seed := range uint64(1000) {
		l := New(settings, seed, start)
		offset, ppm := l.Clock()
		first, _ := l.NextRebind(start)
		if second, _ := l.NextRebind(first); second.Sub(first) != settings.RebindEvery {
			t.Fatalf("rebinds at %v and %v", first, second)
		}
		offsets, drifts = append(offsets, offset.Seconds()/90), append(drifts, ppm/200)
		phases = append(phases, first.Sub(start).Seconds()/12.5-1)
	}
	for what, draws := range map[string][]float64{"offset": offsets, "drift": drifts, "phase": phases} {
		if least, most := slices.Min(draws), slices.Max(draws); least < -1 || least > -0.95 || most < 0.95 || most > 1 {
			t.Errorf("%s spans %v to %v of its limits", what, least, most)
		}
	}
}

func TestAStreamIsLateButWholeAndInOrder(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	want := bytes.Repeat([]byte("0123456789abcdefg"), 10_000)
	go func() {
		if c, err := listener.Accept(); err == nil {
			_, _ = io.CopyN(c, c, int64(len(want)))
			_ = c.Close()
		}
	}()

	began := time.Now()
	c, err := New(scenario.Link{Loss: 0.05, Delay: 20 * ms, Jitter: 10 * ms}, 1, began).Dial(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	go func() {
		for piece := range slices.Chunk(want, 1000) {
			_, _ = c.Write(piece)
		}
	}()
	got, err := io.ReadAll(c)
	if took := time.Since(began); err != nil || !bytes.Equal(got, want) || took < 80*ms {
		t.Errorf("got %d of %d bytes in %v (two round trips take 80ms): %v", len(got), len(want), took, err)
	}
}

func TestACapIsFilledOnceItQueuesAPacketFor100ms(t *testing.T) {
	start := time.Now()
	path := New(scenario.Link{Kbps: 1000}, 1, start).Up
	for i := range 20 { // Each packet takes 10 ms to send.
		path.Pass(start.Add(time.Duration(i)*10*time.Millisecond), 1250-wireOverhead)
	}
	burst := start.Add(time.Second)
	for range 10 {
		if !path.Filled().IsZero() {
			t.Fatal("the cap was filled by a queue of under 100 ms")
		}
		path.Pass(burst, 1250-wireOverhead)
	}
	if path.Pass(burst.Add(time.Millisecond), 1250); path.Filled() != burst {
		t.Errorf("filled at %v, want %v", path.Filled(), burst)
	}
}

func TestAStallHoldsAllPacketsAndThenDeliversThemInOrder(t *testing.T) {
	l := New(scenario.Link{Delay: 30 * ms, Jitter: 20 * ms, Stall: scenario.Outage{Every: 20 * time.Second, For: 6 * time.Second}}, 1, start)
	began, _ := l.NextOutage(start)
	last := began.Add(6 * time.Second)
	for sent := time.Duration(0); sent < 6*time.Second; sent += 10 * ms {
		delays, n := l.Up.Pass(began.Add(sent), 1000)
		arrives := began.Add(sent + delays[0])
		if n != 1 || !arrives.After(last) || arrives.Sub(began) > 7*time.Second {
			t.Fatalf("what is sent %v into the stall arrives %d times, after %v", sent, n, delays[0])
		}
		last = arrives
	}
	if delays, _ := l.Up.Pass(began.Add(7*time.Second), 1000); delays[0] > 50*ms {
		t.Errorf("a second after the stall, a packet takes %v", delays[0])
	}
}
