package browsers

import (
	"math"
	"slices"
	"sort"
	"time"
)

// A frame is one that a camera gave or a page displayed.
type frame struct {
	At            float64
	Number        int // within the camera's loop
	Width, Height int
}

// glassToGlass returns a delay for each frame that was captured in a window: the time until it, or a later frame,
// was displayed. So a frame that was lost or left out counts for as long as the listener had to wait.
func glassToGlass(captured, shown []frame, w window) (delays []delay) {
	shownAt := slices.Repeat([]float64{math.Inf(1)}, len(captured)+1)
	for _, f := range shown {
		i := sort.Search(len(captured), func(i int) bool { return captured[i].At > f.At }) - 1
		for ; i >= 0 && f.At-captured[i].At < 1000*loopSeconds; i-- {
			if captured[i].Number == f.Number {
				shownAt[i] = min(shownAt[i], f.At)
				break
			}
		}
	}
	for i, f := range slices.Backward(captured) {
		if shownAt[i] = min(shownAt[i], shownAt[i+1]); !w.holds(f.At) {
			continue
		}
		d := delay{at: f.At, ms: shownAt[i] - f.At}
		if d.ms > float64(longestDelay/time.Millisecond) {
			d.ms = math.Inf(1)
		}
		delays = append(delays, d)
	}
	return delays
}

// frozenMs returns for how much of a window the video stood still. As in getStats, a freeze is a gap between frames of
// three times the mean of the last 30, and at least 150 ms more than that mean. Unlike there, a gap of a second is always
// one, and so is a gap that never ends.
func frozenMs(shown []frame, w window) (total float64) {
	var gaps []float64
	last := math.Inf(-1)
	for _, f := range append(slices.Clone(shown), frame{At: math.Inf(1)}) {
		gap, usual := f.At-last, mean(gaps[max(0, len(gaps)-30):])
		if gap >= min(1000, max(3*usual, usual+150)) {
			total += max(0, min(f.At, w.to)-max(last, w.from))
		}
		if !math.IsInf(gap, 0) {
			gaps = append(gaps, gap)
		}
		last = f.At
	}
	return total
}

// distinct drops each frame that repeats the one before it.
func distinct(shown []frame) []frame {
	return slices.CompactFunc(slices.Clone(shown), func(a, b frame) bool { return a.Number == b.Number })
}

func framesIn(frames []frame, w window) []frame {
	return slices.DeleteFunc(slices.Clone(frames), func(f frame) bool { return !w.holds(f.At) })
}
