package bwe

import (
	"math"
	"slices"

	"kiteline.dev/kiteline/internal/room"
)

const (
	// MaxLayers is how many simulcast layers a speaker may have.
	MaxLayers = 4
	// Paused is the layer of a slot that gets no video.
	Paused = -1

	// Each switch of layer costs a keyframe, and bitrates waver. So a slot moves up only if all would then fit in
	// upgradeShare of the estimate, and keeps its layer while all fit in keepShare. The rest drains keyframes from the pacer.
	upgradeShare = 0.8
	keepShare    = 0.92
)

// A Video is what one slot could show.
type Video struct {
	// Rates has what each layer costs, lowest first, with repair. A layer that is not running has 0.
	Rates [MaxLayers]float64
	// Layer is the slot's present layer, which Allocate replaces.
	Layer int
	// Screen is set for a shared screen, whose text can't be read in a small layer.
	Screen bool
}

// A demand is what a listener uses, and could use.
type demand struct {
	used float64 // the rate of the present allocation
	all  float64 // the rate of the allocation that an unlimited link would get
	next float64 // the least estimate that would improve on the present allocation, or 0 if none would
}

// Fits reports whether the link can carry a rate, and have some room left.
func (e *Estimator) Fits(rate float64) bool { return rate <= keepShare*e.Rate() }

// Allocate chooses a layer for each of a listener's videos, which are in order of priority, from what the audio's rate
// leaves of the estimate. Every video gets its lowest layer, then a screen all the rest of its own, and then every video
// its second before any its third. The higher layers must also fit under a ceiling.
func (e *Estimator) Allocate(audio, ceiling float64, videos []Video) {
	ideal := allocation{estimate: math.Inf(1), ceiling: ceiling, total: audio}
	ideal.fill(videos)
	e.demand.all = ideal.total

	a := allocation{estimate: e.Rate(), ceiling: ceiling, total: audio, hold: e.rising() || e.congested}
	a.fill(videos)
	e.demand.used, e.demand.next = a.total, a.next
	for i := range videos {
		videos[i].Layer = a.layers[i]
	}
}

// An allocation is the working of Allocate.
type allocation struct {
	estimate, ceiling float64
	// With hold set, no more is sent than before. A climb of the estimate then costs one keyframe, and not one for each step.
	hold bool

	layers      [room.Slots]int
	total, next float64 // see demand
}

func (a *allocation) fill(videos []Video) {
	for i := range videos {
		a.layers[i] = Paused
		a.raise(videos, i)
	}
	for i := range videos {
		for videos[i].Screen && a.layers[i] != Paused && a.raise(videos, i) == raised {
			continue
		}
	}
	for range MaxLayers - 1 {
		for i := range videos {
			if a.layers[i] != Paused && !videos[i].Screen && a.raise(videos, i) == refused {
				a.hold = true // Those after it keep what they have, but must not pass it.
			}
		}
	}
}

type outcome uint8

const (
	raised outcome = iota
	refused
	atTop
)

// raise moves a video to its next running layer, if that fits.
func (a *allocation) raise(videos []Video, i int) outcome {
	v, present := &videos[i], a.layers[i]
	layer := v.runningAbove(present)
	if layer == Paused {
		return atTop
	}
	total, share := a.total+v.Rates[layer], keepShare
	if present != Paused {
		total -= v.Rates[present]
	}
	// A video that takes over a layer from one of lower priority, which costs about as much, adds nothing.
	adds := !slices.ContainsFunc(videos[i:], func(other Video) bool {
		return other.Layer >= layer && other.Rates[layer]*keepShare >= v.Rates[layer]*upgradeShare
	})
	if adds {
		share = upgradeShare
	}
	switch {
	case present != Paused && total > a.ceiling*share/keepShare:
		return refused
	case total > a.estimate*share || a.hold && adds:
		if a.next == 0 || total/share < a.next {
			a.next = total / share
		}
		return refused
	}
	a.total, a.layers[i] = total, layer
	return raised
}

// runningAbove returns the next running layer above one, or Paused if there is none.
func (v *Video) runningAbove(layer int) int {
	for layer++; layer < MaxLayers; layer++ {
		if v.Rates[layer] > 0 {
			return layer
		}
	}
	return Paused
}
