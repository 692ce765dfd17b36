package codec

import (
	"image"
	"math"
)

const (
	// taps is how many samples of the source make one of the result, each way.
	taps = 4
	// wholeWeight is the sum of their weights.
	wholeWeight = 64
	// window is the bytes of a row from which one shuffle picks the taps of four samples. So a picture can shrink by at most maxShrink.
	window, maxShrink = 16, 4
	// leastWidth is that of one vector.
	leastWidth = 32
)

// A resampler scales planes of one size to another, with SIMD. It is several times as fast as
// libswscale's "area", and sharper (journal/room-cost.md). It scales each row down the picture first, and then across.
type resampler struct {
	from, to image.Point
	rows     []filter
	columns  []columnGroup
	row      []byte
}

// A filter makes one sample from taps neighbouring ones.
type filter struct {
	first   int
	weights [taps]int8
}

// A columnGroup has the filters of 16 neighbouring samples, as four windows of four samples each.
type columnGroup struct {
	picks   [16][taps]uint8 // within the window
	weights [16][taps]int8
	offsets [4]uint32 // of the windows
}

// canResample reports whether a resampler can scale a plane.
func canResample(from, to image.Point) bool {
	largeEnough := from.X >= leastWidth && from.Y >= taps
	shrinksLittle := from.X < maxShrink*to.X && from.Y < maxShrink*to.Y
	return hasSIMD && largeEnough && shrinksLittle
}

func newResampler(from, to image.Point) *resampler {
	r := &resampler{from: from, to: to, columns: make([]columnGroup, (to.X+15)/16), row: make([]byte, from.X+window)}
	for y := range to.Y {
		r.rows = append(r.rows, newFilter(y, from.Y, to.Y))
	}
	for x := range to.X {
		g, f := &r.columns[x/16], newFilter(x, from.X, to.X)
		offset := &g.offsets[x%16/4]
		if g.weights[x%16] = f.weights; x%4 == 0 {
			*offset = uint32(f.first)
		}
		for i := range taps {
			g.picks[x%16][i] = uint8(f.first + i - int(*offset))
		}
	}
	return r
}

// newFilter returns the filter of one of to samples, in a line that had from. It is Lanczos's, with the weight
// of each sample beyond its taps given to the nearest tap, which is the best guess at that sample.
func newFilter(at, from, to int) (f filter) {
	const lobes = 3
	ratio := float64(from) / float64(to)
	centre, stretch := (float64(at)+.5)*ratio-.5, max(1, ratio)
	f.first = min(max(0, int(math.Floor(centre))-1), from-taps)
	var weights [taps]float64
	total := 0.0
	for i := int(math.Ceil(centre - lobes*stretch)); float64(i) <= centre+lobes*stretch; i++ {
		x := math.Pi * (float64(i) - centre) / stretch
		w := sinc(x) * sinc(x/lobes)
		weights[min(max(0, i-f.first), taps-1)] += w
		total += w
	}
	// Rounding the running sum keeps the whole exact.
	sum, given := 0.0, 0
	for i, w := range weights {
		sum += w
		upTo := int(math.Round(sum / total * wholeWeight))
		f.weights[i], given = int8(upTo-given), upTo
	}
	return f
}

func sinc(x float64) float64 {
	if x == 0 {
		return 1
	}
	return math.Sin(x) / x
}

// resample writes whole vectors, so the rows of dst must be padded as resize pads them.
func (r *resampler) resample(dst []byte, dstStride int, src []byte, srcStride int) {
	for y := range r.rows {
		f := &r.rows[y]
		from, to := src[f.first*srcStride:][:(taps-1)*srcStride+r.from.X], dst[y*dstStride:][:16*len(r.columns)]
		blendRows(&r.row[0], &from[0], srcStride, r.from.X, &f.weights)
		blendColumns(&to[0], &r.row[0], &r.columns[0], len(r.columns))
	}
}
