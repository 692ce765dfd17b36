package real

import (
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/real/job"
)

const (
	// ceiling is the limiter's, 1 dB under full scale, which leaves space for AAC's own error.
	ceiling = 29_200
	// cell is the samples over which the limiter's gain moves in a straight line, and so is its attack: 5 ms.
	cell = 256
	// release is how far the gain recovers in a cell: 6 dB in 200 ms.
	release = 1.0186

	// lookahead is the samples past a part's end that its AAC depends on: the rest of its last block, the blocks ahead, and a cell.
	lookahead = (1+job.BlocksAhead)*job.BlockSize + cell
)

// blockAt returns the number of the first block of AAC that begins at or after a sample of the feed.
// A part has the blocks that begin in it.
func blockAt(sample uint64) uint64 { return (sample + job.BlockSize - 1) / job.BlockSize }

// sum adds up the spans of a part.
func sum(spans []media.Span, samples int) []int32 {
	sum := make([]int32, samples)
	for _, s := range spans {
		to := sum[s.Offset:][:s.Len]
		for i, v := range s.Sound.PCM[s.From:][:len(to)] {
			to[i] += int32(v)
		}
	}
	return sum
}

// A limiter turns the mix down ahead of a peak that would clip, and otherwise leaves it exactly as it is. Its zero value is at rest.
type limiter struct {
	cut float64 // 1 less the gain, where the next call begins
}

// limit returns all of some cells but the last, which it only looks at. The next call begins at the sample next.
func (l *limiter) limit(samples []int32, next int) []int16 {
	allowed := func(at int) float64 {
		peak := int32(ceiling)
		for _, v := range samples[at:][:cell] {
			peak = max(peak, v, -v)
		}
		return ceiling / float64(peak)
	}
	out, here := make([]int16, len(samples)-cell), allowed(0)
	gain := min(1-l.cut, here)
	for at := 0; at < len(out); at += cell {
		if at == next {
			l.cut = 1 - gain
		}
		following := allowed(at + cell)
		end := min(gain*release, here, following)
		for i, v := range samples[at:][:cell] {
			out[at+i] = int16(float64(v) * (gain + (end-gain)*float64(i)/cell))
		}
		gain, here = end, following
	}
	return out
}

// sound returns the samples that a codec needs for a part's AAC, and the sample of the feed at which they begin.
func (e *encoder) sound(c *media.Composition) (samples []int16, start uint64) {
	from, to := e.firstSample(c.Part), e.firstSample(c.Part+1)
	start = blockAt(from) * job.BlockSize
	own := int(blockAt(to)*job.BlockSize - start)
	mix := sum(c.Spans, int(to-from)+lookahead)[start-from:]
	return e.limiter.limit(mix[:own+job.BlocksAhead*job.BlockSize+cell], own), start
}
