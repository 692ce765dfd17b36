package browsers

import (
	"encoding/json"
	"math"
	"slices"
	"strconv"
)

// A window is a span of time, in milliseconds since 1970.
type window struct{ from, to float64 }

func (w window) ms() float64           { return w.to - w.from }
func (w window) holds(at float64) bool { return w.from <= at && at < w.to }

// A delay is how long the audio or video that was captured at one time took. It is infinite if that never arrived.
type delay struct{ at, ms float64 }

// A Figure is a number to report. It is infinite for what never arrived, and NaN where there was nothing to
// measure. JSON has null for both.
type Figure float64

// MarshalJSON rounds to two decimals.
func (f Figure) MarshalJSON() ([]byte, error) {
	if math.IsNaN(float64(f)) || math.IsInf(float64(f), 0) {
		return []byte("null"), nil
	}
	return json.Marshal(math.Round(100*float64(f)) / 100)
}

func (f Figure) text(decimals int) string {
	switch {
	case math.IsNaN(float64(f)):
		return "-"
	case math.IsInf(float64(f), 0):
		return "never"
	}
	return strconv.FormatFloat(float64(f), 'f', decimals, 64)
}

// Delays sums up delays. What never arrived counts as infinitely late, so over 1% of it leaves no p99.
type Delays struct {
	P50          Figure `json:"p50_ms"`
	P95          Figure `json:"p95_ms"`
	P99          Figure `json:"p99_ms"`
	NeverPercent Figure `json:"never_percent"`
	Samples      int    `json:"samples"`
}

func summarize(delays []delay, w window) Delays {
	var ms []float64
	never := 0.0
	for _, d := range delays {
		if w.holds(d.at) {
			if ms = append(ms, d.ms); math.IsInf(d.ms, 0) {
				never++
			}
		}
	}
	return Delays{percentile(ms, 0.5), percentile(ms, 0.95), percentile(ms, 0.99), Figure(100 * never / float64(len(ms))), len(ms)}
}

func percentile(values []float64, share float64) Figure {
	if len(values) == 0 {
		return Figure(math.NaN())
	}
	return Figure(slices.Sorted(slices.Values(values))[int(math.Ceil(share*float64(len(values))))-1])
}

func sum(values []float64) (total float64) {
	for _, v := range values {
		total += v
	}
	return total
}

func mean(values []float64) float64 { return sum(values) / float64(max(1, len(values))) }

// stats is a selection of getStats' samples.
type stats []statsSample

// of selects the samples of one type and kind in a window.
func (s stats) of(statsType, kind string, w window) stats {
	return slices.DeleteFunc(slices.Clone(s), func(x statsSample) bool { return x.Type != statsType || x.Kind != kind || !w.holds(x.At) })
}

func (s stats) from(speaker int) stats {
	return slices.DeleteFunc(slices.Clone(s), func(x statsSample) bool { return x.From != speaker })
}

// grown returns how much a counter grew.
func (s stats) grown(field string) (total Figure) {
	for _, x := range s {
		total += Figure(x.Grown[field])
	}
	return total
}

// meanMs returns the growth of a counter of seconds for each unit of another counter.
func (s stats) meanMs(seconds, count string) Figure { return 1000 * s.grown(seconds) / s.grown(count) }

// kbps returns the rate at which a counter of bytes grew.
func (s stats) kbps(bytes string, w window) Figure { return 8 * s.grown(bytes) / Figure(w.ms()) }
