package hog

import (
	"math"
	"testing"
	"time"
)

// taken returns, for each millisecond of ten minutes, whether a load has a core.
func taken(t *testing.T, l Load, core int) (busy []bool) {
	busy = make([]bool, 10*time.Minute/time.Millisecond)
	s := l.on(core)
	for from, until := s.next(0); until < int64(10*time.Minute); from, until = s.next(until) {
		if length := time.Duration(until - from); length < time.Millisecond || length > 40*time.Millisecond {
			t.Fatalf("%+v takes the core for %v", l, length)
		}
		for at := from / int64(time.Millisecond); at < until/int64(time.Millisecond); at++ {
			busy[at] = true
		}
	}
	return busy
}

func TestBurstsTakeTheirShareOfEachCoreApart(t *testing.T) {
	for _, l := range []Load{
		{Share: 0.05, Bursty: true, Seed: 1}, {Share: 0.2, Bursty: true, Seed: 2}, {Share: 0.9, Bursty: true, Seed: 3},
		{Share: 1, Bursty: true, Seed: 4}, {Share: 0.7, Bursty: true, Seed: 5, Together: true, Longest: 20 * time.Millisecond},
		{Share: 0.25}, {Share: 1},
	} {
		first, second := taken(t, l, 0), taken(t, l, 1)
		var one, both float64
		for at := range first {
			if first[at] {
				one += 1 / float64(len(first))
			}
			if first[at] && second[at] {
				both += 1 / float64(len(first))
			}
		}
		wantBoth := l.Share
		if l.Bursty && !l.Together {
			wantBoth *= l.Share
		}
		if math.Abs(one-l.Share) > 0.01 || math.Abs(both-wantBoth) > 0.01 {
			t.Errorf("%+v takes one core for %.3f of the time, and two at once for %.3f", l, one, both)
		}
	}
}
