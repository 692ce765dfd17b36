package tariff

import (
	"testing"
	"time"
)

func TestSpeakersWhoComeAndGoMakeNoExcess(t *testing.T) {
	var m Meter
	for _, speakers := range []int{1, 9, 2, 6, 1} {
		price := standardTariff.Relay(speakers)
		for range 20 {
			if m.Observe(time.Duration(price.CPU)*time.Microsecond, int(price.Bytes), price, time.Second); m.Excess() != (Cost{}) {
				t.Fatalf("with %d speakers the excess is %+v", speakers, m.Excess())
			}
		}
	}
}

func TestAnExcessComesAndGoesInSeconds(t *testing.T) {
	var m Meter
	price := Cost{CPU: 1000}
	for range 15 {
		m.Observe(10*time.Millisecond, 0, price, time.Second)
	}
	if got := m.Excess().CPU; got < 7500 || got > 8500 {
		t.Errorf("at ten times the price, the excess is %d", got)
	}
	for range 20 {
		m.Observe(time.Millisecond, 0, price, time.Second)
	}
	if got := m.Excess().CPU; got != 0 {
		t.Errorf("back at the price, the excess is %d", got)
	}
}
