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
