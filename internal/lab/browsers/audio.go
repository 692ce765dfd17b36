package browsers

import (
	"math"
	"slices"
	"time"
)

// Mouth-to-ear delay comes from aligning two spectrograms: of what a microphone gave, and of what a listener played.
// Waveforms would not do, because Opus does not preserve them and the jitter buffer stretches them.
const (
	sampleRate = 8000 // of the pages' recordings
	hopMs      = 5    // between two spectra, and so the resolution of a delay
	blockHops  = 4    // each 20 ms of speech gets a delay
	bands      = 12

	// longestDelay is how late audio or video may be, and still count as having arrived.
	longestDelay = 2 * time.Second
	lags         = int(longestDelay/time.Millisecond) / hopMs

	// floorDB is the level, against full scale, below which a band counts as silent. It lies above the room's noise.
	floorDB = -62
	// speechDB is how far above the floor a block's bands must be on average to be speech.
	speechDB = 6
	// The alignment pays this much, in decibels of mismatch, to change its delay by one hop or by any amount.
	stepCost, jumpCost = 1.5, 25
	// A block is missing if it differs by more than missingDB from what was played. Opus alone makes it differ by 1 dB.
	missingDB = 5
	// A missing block was not heard if most of the blocks within unheardReach of it are missing too, which takes 80 ms.
	// A shorter gap is concealed, and counts in that figure alone.
	unheardReach = 3
)

// A recording is the audio of one track.
type recording struct {
	PCM    []byte
	Chunks []chunk
}

// A chunk is the next so many samples of a recording, with the time at which they reached the page.
type chunk struct {
	At      float64
	Samples int
}

// place returns the samples between two times, with silence where there were none. A page may be told of a chunk
// late, but never early, so each chunk is put at the earliest time that its own arrival and the later ones allow.
// A microphone's chunk ends at that time, and a chunk that is played begins at it.
func (r recording) place(w window, microphone bool) []float64 {
	placed := make([]float64, int(w.ms()*sampleRate/1000))
	pcm, next := decodePCM(r.PCM), math.Inf(1)
	for _, chunk := range slices.Backward(r.Chunks) {
		length, start := float64(chunk.Samples)*1000/sampleRate, chunk.At
		if microphone {
			start -= length
		}
		next = min(start, next-length)
		first := int(math.Round((next - w.from) * sampleRate / 1000))
		for i, sample := range pcm[len(pcm)-chunk.Samples:] {
			if first+i >= 0 && first+i < len(placed) {
				placed[first+i] = float64(sample) / math.MaxInt16
			}
		}
		pcm = pcm[:len(pcm)-chunk.Samples]
	}
	return placed
}

// coverage returns the share of a window for which the track gave audio.
func (r recording) coverage(w window) float64 {
	samples := 0
	for _, chunk := range r.Chunks {
		if w.holds(chunk.At) {
			samples += chunk.Samples
		}
	}
	return float64(samples) * 1000 / sampleRate / w.ms()
}

// A spectrum is each band's level over one block, in decibels above the floor.
type spectrum [bands]float64

func (s *spectrum) distance(other *spectrum) (mean float64) {
	for band := range s {
		mean += math.Abs(s[band] - other[band])
	}
	return mean / bands
}

// spectrogram returns the spectrum of the block that starts at each hop. Its bands are second-order band-pass
// filters, evenly spaced in pitch from 200 to 3,200 Hz.
func spectrogram(samples []float64) []spectrum {
	const hop, q = sampleRate * hopMs / 1000, 4
	spectra := make([]spectrum, len(samples)/hop)
	for band := range bands {
		omega := 2 * math.Pi * 200 * math.Pow(16, float64(band)/(bands-1)) / sampleRate
		alpha, cos := math.Sin(omega)/(2*q), math.Cos(omega)
		energy := make([]float64, len(spectra)+blockHops)
		var x1, x2, y1, y2 float64
		for i, x := range samples {
			y := (alpha*(x-x2) + 2*cos*y1 - (1-alpha)*y2) / (1 + alpha)
			x1, x2, y1, y2 = x, x1, y, y1
			energy[i/hop] += y * y
		}
		for i := range spectra {
			power := sum(energy[i:i+blockHops]) / (blockHops * hop)
			spectra[i][band] = max(0, 10*math.Log10(power)-floorDB)
		}
	}
	return spectra
}

// mouthToEar returns a delay for each block of speech in a window. Speech that was not heard has an infinite one.
func mouthToEar(mouth, ear recording, w window) (delays []delay) {
	said := spectrogram(mouth.place(w, true))
	heard := spectrogram(ear.place(window{w.from, w.to + float64(lags*hopMs)}, false))
	path := align(said, heard)
	missing := make([]float64, len(path)) // 1 or 0
	for block, lag := range path {
		if said[block*blockHops].distance(&heard[block*blockHops+lag]) > missingDB {
			missing[block] = 1
		}
	}
	for block, lag := range path {
		if said[block*blockHops].distance(&spectrum{}) < speechDB {
			continue
		}
		d := delay{at: w.from + float64(block*blockHops*hopMs), ms: float64(lag * hopMs)}
		if nearby := missing[max(0, block-unheardReach):min(len(path), block+unheardReach+1)]; missing[block] > 0 && mean(nearby) > 0.5 {
			d.ms = math.Inf(1)
		}
		delays = append(delays, d)
	}
	return delays
}

// align returns each block's lag, in hops, on the path with the least mismatch and the fewest changes (Viterbi).
func align(said, heard []spectrum) []int {
	path := make([]int, len(said)/blockHops)
	cameFrom := make([][lags]uint16, len(path))
	var cost [lags]float64
	cheapest := func() int { return slices.Index(cost[:], slices.Min(cost[:])) }
	for block := range path {
		before, best := cost, cheapest()
		for lag := range lags {
			from, least := best, before[best]+jumpCost
			for other := max(0, lag-2); other <= min(lags-1, lag+2); other++ {
				if c := before[other] + stepCost*math.Abs(float64(other-lag)); c < least {
					from, least = other, c
				}
			}
			cameFrom[block][lag] = uint16(from)
			// Capping the mismatch keeps speech that was lost from being matched with other speech that merely resembles it.
			cost[lag] = least + min(missingDB, said[block*blockHops].distance(&heard[block*blockHops+lag]))
		}
	}
	for block, lag := len(path)-1, cheapest(); block >= 0; block-- {
		path[block], lag = lag, int(cameFrom[block][lag])
	}
	return path
}
