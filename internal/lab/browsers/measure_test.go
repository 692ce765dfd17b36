package browsers

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

const samplesPerMs = sampleRate / 1000

// babble returns syllables of 120 ms, each with a pitch and two formants of its own.
func babble(ms int) []int16 {
	random := rand.New(rand.NewPCG(1, 2))
	pcm := make([]int16, ms*samplesPerMs)
	for syllable := range slices.Chunk(pcm, 120*samplesPerMs) {
		pitch, formants := 100+100*random.Float64(), [2]float64{300 + 600*random.Float64(), 1000 + 2000*random.Float64()}
		for i := range syllable {
			value := 0.0
			for hz := pitch; hz < 3500; hz += pitch {
				gain := 1/(1+math.Abs(hz-formants[0])/60) + 1/(1+math.Abs(hz-formants[1])/60)
				value += gain * math.Sin(2*math.Pi*hz*float64(i)/sampleRate)
			}
			syllable[i] = int16(3000 * value * math.Sin(math.Pi*float64(i)/float64(len(syllable))))
		}
	}
	return pcm
}

// recorded returns audio as a busy page would note it: in chunks of 10 ms from a time on, most of which it hears of late.
func recorded(pcm []int16, from float64) (r recording) {
	r.PCM, _ = binary.Append(nil, binary.LittleEndian, pcm)
	for i := range len(pcm) / (10 * samplesPerMs) {
		r.Chunks = append(r.Chunks, chunk{At: from + float64(10*i+(len(pcm)-i)%4*10), Samples: 10 * samplesPerMs})
	}
	return r
}

func TestMouthToEarFollowsAChangingDelayAndCountsWhatWasNotHeard(t *testing.T) {
	said := babble(9000)
	part := func(from, to int) []int16 { return said[from*samplesPerMs : to*samplesPerMs] }
	silence := func(ms int) []int16 { return make([]int16, ms*samplesPerMs) }
	heard := slices.Concat(silence(250), part(0, 1500), silence(20), part(1520, 3000),
		silence(130), part(3000, 6000), silence(600), part(6600, 9000), silence(100))
	delays := mouthToEar(recorded(said, 10), recorded(heard, 0), window{0, 8800})

	for _, c := range []struct {
		during   window
		p50, p99 float64
	}{
		{window{0, 2900}, 250, 250}, // One packet is concealed.
		{window{3100, 5900}, 380, 380},
		{window{6100, 6500}, math.Inf(1), math.Inf(1)},
		{window{6700, 8800}, 380, 380},
		{window{0, 8800}, 380, math.Inf(1)},
	} {
		if got := summarize(delays, c.during); float64(got.P50) != c.p50 || float64(got.P99) != c.p99 {
			t.Errorf("during %v: got %+v, want a p50 of %v and a p99 of %v", c.during, got, c.p50, c.p99)
		}
	}
	if got := summarize(mouthToEar(recorded(said, 10), recording{}, window{0, 8800}), window{0, 8800}); got.NeverPercent != 100 {
		t.Errorf("a listener who played nothing missed only %v%%", got.NeverPercent)
	}
}

// film returns 10 s of a camera at 10 frames/s, and those of its frames that were displayed, 200 ms later.
func film(displayed func(i int) bool) (captured, shown []frame) {
	for i := range 100 {
		captured = append(captured, frame{At: float64(100 * i), Number: i % (10 * loopSeconds)})
		if displayed(i) {
			shown = append(shown, frame{At: captured[i].At + 200, Number: captured[i].Number})
		}
	}
	return captured, shown
}

func TestAFrameThatWasNotDisplayedWaitsForTheNextThatWas(t *testing.T) {
	w := window{1000, 9000}
	for name, c := range map[string]struct {
		displayed     func(i int) bool
		p99, frozenMs float64
	}{
		"all":             {func(int) bool { return true }, 200, 0},
		"every other":     {func(i int) bool { return i%2 == 0 }, 300, 0},
		"a freeze":        {func(i int) bool { return i < 50 || i >= 55 }, 700, 600},
		"a lasting one":   {func(i int) bool { return i <= 50 }, math.Inf(1), 3800},
		"one in a second": {func(i int) bool { return i%10 == 0 }, 1100, 8000},
		"none":            {func(int) bool { return false }, math.Inf(1), 8000},
	} {
		captured, shown := film(c.displayed)
		if p99, frozen := summarize(glassToGlass(captured, shown, w), w).P99, frozenMs(shown, w); float64(p99) != c.p99 || frozen != c.frozenMs {
			t.Errorf("%s: p99 is %v and %v ms are frozen; want %v and %v", name, p99, frozen, c.p99, c.frozenMs)
		}
	}
}

func TestRecoveryMustLast(t *testing.T) {
	seconds := func(pixels ...float64) (s []Second) {
		for _, p := range pixels {
			s = append(s, Second{pixels: p})
		}
		return s
	}
	before := seconds(100, 100, 20, 100)
	if got := recovery(before, seconds(10, 100, 100, 10, 90, 100, 100)); got != 4 {
		t.Errorf("recovered after %v s, want 4", got)
	}
	if got := recovery(before, seconds(10, 50, 50, 50, 50)); !math.IsInf(float64(got), 1) {
		t.Errorf("half the pixels passed for full quality after %v s", got)
	}
}
