package feed

import (
	"cmp"
	"slices"
)

// Latest keeps, in place, the n offsets that are furthest on. It goes by their times and not by their
// sources' age, since a room's first relay may outlast any number of standbys.
func (o Offsets) Latest(n int) Offsets {
	for len(o) > n {
		oldest := slices.MinFunc(o, func(a, b Offset) int { return cmp.Compare(a.Before, b.Before) })
		o = slices.DeleteFunc(o, func(other Offset) bool { return other == oldest })
	}
	return o
}
