package machine

import "testing"

func TestStealIsTheShareSinceTheLastReading(t *testing.T) {
	var meter StealMeter
	for _, reading := range []struct {
		stat string
		want float64
	}{
		{"cpu  100 0 100 700 0 0 0 100 0 0\ncpu0 1 2 3", 0},
		{"cpu  120 0 110 745 0 0 0 125 0 0\ncpu0 1 2 3", 0.25},
		{"cpu  120 0 110 745 0 0 0 125 0 0", 0},
		{"", 0},
	} {
		if got := meter.take(reading.stat); got != reading.want {
			t.Errorf("%q gave %g, want %g", reading.stat, got, reading.want)
		}
	}
}
