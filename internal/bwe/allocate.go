package bwe

import "math"

const (
	// MaxLayers is how many simulcast layers a speaker may have.
	MaxLayers = 3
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
}

// A demand is what a listener uses, and could use.
type demand struct {
	used float64 // the rate of the present allocation
	all  float64 // the rate of the allocation that an unlimited link would get
	next float64 // the least estimate that would improve on the present allocation, or 0 if none would
}

// Fits reports whether the link can carry a rate, and have some room left.
func (e *Estimator) Fits(rate float64) bool { return rate <= keepShare*e.Rate() }

// Allocate chooses a layer for each video, in order of priority, from what the audio's rate leaves of the estimate.
// Every video gets its lowest layer before any gets its second. Higher layers must also fit under a ceiling.
func (e *Estimator) Allocate(audio, ceiling float64, videos []Video) {
	e.demand.all, _ = fill(audio, math.Inf(1), ceiling, videos, false, false)
	e.demand.used, e.demand.next = fill(audio, e.Rate(), ceiling, videos, e.rising() || e.congested, true)
}

// fill returns the rate of the allocation that fits an estimate, and the least estimate at which more would fit.
// With hold set, the layers may only stay or fall: a climb then costs one keyframe and not one for each step.
func fill(audio, estimate, ceiling float64, videos []Video, hold, apply bool) (total, next float64) {
	const maxVideos = 8
	var chosen [maxVideos]struct {
		layer   int
		rate    float64
		stopped bool
	}
	total = audio
	for step := range MaxLayers {
		full := false // A video has been refused a higher layer, so those after it must not move up.
		for i := range videos {
			v, c := &videos[i], &chosen[i]
			if step == 0 {
				c.layer = Paused
			}
			layer := v.runningAbove(c.layer)
			if layer == Paused || c.stopped {
				continue
			}
			share, sum := keepShare, total-c.rate+v.Rates[layer]
			if layer > v.Layer {
				share = upgradeShare
			}
			switch {
			case step > 0 && sum > ceiling*share/keepShare || full && layer > v.Layer:
				c.stopped, full = true, true
			case sum > estimate*share || hold && layer > v.Layer:
				if c.stopped, full = true, step > 0; next == 0 || sum/share < next {
					next = sum / share
				}
			default:
				total, c.layer, c.rate = sum, layer, v.Rates[layer]
			}
		}
	}
	for i := range videos {
		if apply {
			videos[i].Layer = chosen[i].layer
		}
	}
	return total, next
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
