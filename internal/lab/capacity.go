package lab

import "math"

const (
	// Confirmations is how many runs out of as many must pass for a size to count.
	Confirmations = 3
	// growth is the step by which the search looks for a size that fails, or for one that passes.
	growth = 1.5
)

// Capacity returns the largest number of rooms that passes Confirmations runs in a row, to within a share, or zero if
// not even one room does. It begins at start. One failure condemns a size, and all above it, for good: no run is
// ever repeated in the hope of a better result.
//
// The search makes one run of each size, and spends the others only on the size that it is about to name.
func Capacity(start int, within float64, passes func(rooms, run int) (bool, error)) (int, error) {
	var passed []int // the sizes whose first run passed, in rising order
	failed := math.MaxInt
	for rooms := start; ; {
		first, last := 1, 1
		best := 0
		if len(passed) > 0 {
			best = passed[len(passed)-1]
		}
		if float64(failed-best) <= max(1, within*float64(best)) {
			if best == 0 {
				return 0, nil
			}
			rooms, first, last, passed = best, 2, Confirmations, passed[:len(passed)-1]
		} else if best > 0 || failed < math.MaxInt {
			rooms = between(best, failed)
		}

		ok := true
		for run := first; run <= last && ok; run++ {
			var err error
			if ok, err = passes(rooms, run); err != nil {
				return 0, err
			}
		}
		switch {
		case !ok:
			failed = rooms
		case last == Confirmations:
			return rooms, nil
		default:
			passed = append(passed, rooms)
		}
	}
}

// between returns the next size to try, above one that passed and below one that failed.
func between(passed, failed int) int {
	switch {
	case failed == math.MaxInt:
		return int(math.Ceil(float64(passed) * growth))
	case passed == 0:
		return int(float64(failed) / growth)
	}
	return (passed + failed) / 2
}
