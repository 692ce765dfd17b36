package record

import (
	"math"
	"time"
)

// A Histogram counts durations to the millisecond, rounded up. The zero Histogram is empty.
type Histogram struct {
	Counts []int64 // by milliseconds; the last possible bucket also holds everything longer
}

// Longest is what a Histogram makes of any longer duration, an infinite one included.
const Longest = 10 * time.Second

// Add counts d once.
func (h *Histogram) Add(d time.Duration) {
	bucket := int((min(max(d, 0), Longest) + time.Millisecond - 1) / time.Millisecond)
	h.grow(bucket + 1)
	h.Counts[bucket]++
}

// Merge adds the counts of other.
func (h *Histogram) Merge(other Histogram) {
	h.grow(len(other.Counts))
	for bucket, n := range other.Counts {
		h.Counts[bucket] += n
	}
}

func (h *Histogram) grow(buckets int) {
	if missing := buckets - len(h.Counts); missing > 0 {
		h.Counts = append(h.Counts, make([]int64, missing)...)
	}
}

// Total returns how many durations were counted.
func (h Histogram) Total() (total int64) {
	for _, n := range h.Counts {
		total += n
	}
	return total
}

// Quantile returns the least duration that the given share of those counted do not exceed, or zero if there are none.
func (h Histogram) Quantile(share float64) time.Duration {
	rank := max(1, int64(math.Ceil(share*float64(h.Total()))))
	for bucket, n := range h.Counts {
		if rank -= n; rank <= 0 {
			return time.Duration(bucket) * time.Millisecond
		}
	}
	return 0
}

// Peaks holds the greatest duration that was seen in each second from the end of the ramp.
type Peaks []time.Duration

// Add notes that d was seen at a time that is not negative.
func (p *Peaks) Add(at Time, d time.Duration) {
	second := int(at / time.Second)
	if missing := second + 1 - len(*p); missing > 0 {
		*p = append(*p, make(Peaks, missing)...)
	}
	(*p)[second] = max((*p)[second], d)
}

// Merge adds all that other has seen.
func (p *Peaks) Merge(other Peaks) {
	for second, d := range other {
		p.Add(Time(second)*time.Second, d)
	}
}

// Max returns the greatest that was seen in the seconds that touch span.
func (p Peaks) Max(span Span) (greatest time.Duration) {
	for second, d := range p {
		if at := Time(second) * time.Second; span.From < at+time.Second && at < span.To {
			greatest = max(greatest, d)
		}
	}
	return greatest
}
