package bwe

import (
	"math"
	"slices"
	"testing"
	"time"
)

func TestAllocation(t *testing.T) {
	unlimited, single := math.Inf(1), [MaxLayers]float64{600e3}
	simulcast, noMiddle := layerRates, [MaxLayers]float64{150e3, 0, 1200e3}
	at := func(rates [MaxLayers]float64, layer int) Video { return Video{Rates: rates, Layer: layer} }
	screen := Video{Rates: simulcast, Screen: true}
	for _, c := range []struct {
		name              string
		estimate, ceiling float64
		videos            []Video
		want              []int
	}{
		{"audio comes first", 300e3, unlimited, []Video{at(simulcast, 2)}, []int{Paused}},
		{"all move before one is sharp", 800e3, unlimited, []Video{at(simulcast, 2), at(simulcast, 2), at(simulcast, 2)}, []int{0, 0, 0}},
		{"the talker is sharp first", 1250e3, unlimited, []Video{at(simulcast, 0), at(simulcast, 1), at(simulcast, 0)}, []int{1, 0, 0}},
		{
			"the talker takes over a layer that only just fits", 1050e3, unlimited,
			[]Video{at(simulcast, 0), at(simulcast, 1), at(simulcast, 0)}, []int{1, 0, 0},
		},
		{"a screen is sharp before any face", 2.15e6, unlimited, []Video{screen, at(simulcast, 1), at(simulcast, 1)}, []int{2, 0, 0}},
		{"a layer that only just fits is kept", 750e3, unlimited, []Video{at(simulcast, 1)}, []int{1}},
		{"but is not moved up to", 750e3, unlimited, []Video{at(simulcast, 0)}, []int{0}},
		{"what a large video can't use goes to a small one", 600e3, unlimited, []Video{at(single, 0), at(simulcast, 0)}, []int{Paused, 0}},
		{"a stopped layer is passed over", 2e6, unlimited, []Video{at(noMiddle, 0)}, []int{2}},
		{"the ceiling holds higher layers down", 0, 1e6, []Video{at(simulcast, 2), at(simulcast, 2)}, []int{1, 0}},
		{"but pauses nobody", 0, 1e6, []Video{at(single, 0), at(single, 0)}, []int{0, 0}},
	} {
		e := Estimator{rate: c.estimate}
		e.Allocate(200e3, c.ceiling, c.videos)
		if !slices.EqualFunc(c.videos, c.want, func(v Video, layer int) bool { return v.Layer == layer }) {
			t.Errorf("%s: got %v, want the layers %v", c.name, c.videos, c.want)
		}
	}
}

func TestTheOrderFollowsSpeechAndNotNoise(t *testing.T) {
	const voice, noise, noExtension = 25, 60, 0
	talkers := NewTalkers()
	play := func(d time.Duration, levels map[int]uint8, first uint8, why string) {
		t.Helper()
		for range d / (10 * audioEvery) {
			for seat, level := range levels {
				for range 10 {
					talkers.Hear(seat, level)
				}
			}
			talkers.Update(10 * audioEvery)
		}
		if order := talkers.Order(); order[0] != first {
			t.Errorf("%s: the order is %v", why, order)
		}
	}
	play(time.Second, map[int]uint8{0: noise, 4: voice}, 4, "a voice passes noise")
	play(10*time.Second, map[int]uint8{2: voice, 4: voice}, 4, "to talk over someone does not displace them")
	play(time.Minute, map[int]uint8{0: noise}, 4, "silence changes nothing")
	play(400*ms, map[int]uint8{7: voice}, 4, "nor does one word")
	play(2*time.Second, map[int]uint8{8: noExtension}, 8, "a sender without levels talks by sending")
	play(10*time.Second, map[int]uint8{8: voice}, 8, "a talker stays")
	play(3*time.Second, map[int]uint8{1: voice}, 1, "the next talker takes over")
}
