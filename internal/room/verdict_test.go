package room

import (
	"testing"

	"kiteline.dev/kiteline/internal/sys/clock"
)

func TestAPacketIsOnAirWithinOneIntervalAndOffAirIfItTouchesNone(t *testing.T) {
	intervals := []Interval{
		{EarliestFrom: 90, From: 100, To: 200, LatestTo: 210},
		{EarliestFrom: 195, From: 200, To: 300, LatestTo: 310},
		{EarliestFrom: 400, LatestTo: 500}, // forgotten
		{EarliestFrom: 590, From: 600, To: Never, LatestTo: Never},
	}
	for _, c := range []struct {
		earliest, latest clock.Time
		want             Verdict
		within           int
	}{
		{100, 199, OnAir, 0}, {200, 200, OnAir, 1}, {600, 1e9, OnAir, 3},
		{0, 89, OffAir, -1}, {310, 399, OffAir, -1}, {500, 589, OffAir, -1},
		{0, 90, Unverified, -1}, {0, 150, Unverified, -1}, {99, 150, Unverified, -1}, {150, 250, Unverified, -1},
		{250, 300, Unverified, -1}, {309, 350, Unverified, -1}, {420, 430, Unverified, -1}, {350, 700, Unverified, -1},
		{650, 595, Unverified, -1}, // bounds that contradict each other
	} {
		if got, within := Judge(c.earliest, c.latest, intervals...); got != c.want || within != c.within {
			t.Errorf("from %d to %d: %v in interval %d, want %v in %d", c.earliest, c.latest, got, within, c.want, c.within)
		}
	}
}
