package tariff

import (
	"slices"
	"testing"
	"time"
)

// onOneLink returns 20 rooms whose prices are so many times what their link may book.
func onOneLink(fill float64) []*Meter {
	meters, size := onOneNode(20, 0), int64(20*price/fill)
	meters[0].Pools.Resize(Cost{Bytes: size})
	meters[0].Pools.Bytes.Ration(size, LinkShare)
	return meters
}

// send has the rooms send so many times their price, by turns, and reports for each whether it was ever over its allowance.
func send(d time.Duration, meters []*Meter, times ...float64) []bool {
	over := make([]bool, len(meters))
	for range d / reading {
		for i, m := range meters {
			standing := m.Observe(0, int(times[i%len(times)]*price*reading.Seconds()), Cost{CPU: 1, Bytes: price}, reading)
			over[i] = over[i] || standing != Within
		}
	}
	return over
}

func TestALinkRationsNoOrdinaryRoom(t *testing.T) {
	for _, fill := range []float64{1, 1.5, 100} {
		for _, times := range [][]float64{{1}, {1.06}, {1.7, 0.8, 0.8, 0.8}} {
			m := onOneLink(fill)
			over := send(30*time.Second, m[:8], times...)
			over = append(over, send(time.Second, m[8:], 2.5)...) // They have come from another relay, with keyframes and retransmissions.
			if over = append(over, send(time.Minute, m, times...)...); slices.Contains(over, true) {
				t.Errorf("rooms at %v times their price were cut back on a link that is filled %v times", times, fill)
			}
		}
	}
}

func TestOnlyTheCostliestRoomsAreRationedAndOnlyWhileTheyDoNotFit(t *testing.T) {
	m := onOneLink(1)
	if over := send(time.Minute, m, 1.95, 1.95, 1.1, 0.8); !slices.Equal(over[:4], []bool{true, true, false, false}) {
		t.Errorf("over their allowance: %v", over)
	}
	for _, gone := range m[8:] {
		gone.Close()
	}
	send(time.Minute, m[:8], 1.5)
	if slices.Contains(send(time.Minute, m[:8], 1.95), true) {
		t.Error("rooms that have ended still count")
	}
}

func TestEstimatedCPUIsNotRationed(t *testing.T) {
	m := onOneNode(2, 2)
	m[0].Pools.CPU.Ration(2*price, MixerShare)
	m[1].Timed = true
	if got := use(5*time.Minute, m, 1.9, 1.05); slices.Max(got) != Within {
		t.Errorf("the standings are %v", got)
	}
}

func TestEstimatedCPUIsRationedWhileARelayIsSaturated(t *testing.T) {
	m := onOneNode(4, 4)
	m[0].Pools.CPU.Ration(4*price, RelayShare)
	saturate := func(is bool) {
		for _, each := range m {
			each.Saturated = is
		}
	}
	saturate(true)
	if got := use(time.Minute, m, 1.7, 1.7, 1.2, 1.2); slices.Max(got) != Within {
		t.Errorf("rooms that fit the cores stand at %v", got)
	}
	if got := use(time.Minute, m, 1.95, 1.95, 1.95, 1.2); !slices.Equal(got, []Standing{Over, Over, Over, Within}) {
		t.Errorf("rooms that overfill the cores stand at %v", got)
	}
	saturate(false)
	use(time.Minute, m, 1.2, 1.2, 1.2, 1.2)
	if got := use(time.Minute, m, 1.95, 1.95, 1.95, 1.2); slices.Max(got) != Within {
		t.Errorf("with CPU to spare they stand at %v", got)
	}
}
