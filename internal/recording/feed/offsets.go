package feed

import (
	"cmp"
	"slices"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// lossBit is in no source's ID, and is the highest bit that a trunk's messages have for one.
const lossBit = 1 << 31

// LossOf returns the key under which Offsets record up to when a source has dropped packets, for lack of memory and disk. The source's
// own offset passes those packets, but does not show them to be saved, so any relay that has a copy must hand that in.
// The record takes the form of another source's offset, so that it is committed with the offset, and travels wherever that does.
func LossOf(source uint64) uint64 { return source | lossBit }

// IsLoss reports whether a key is from [LossOf].
func IsLoss(key uint64) bool { return key&lossBit != 0 }

// Saves reports whether the offsets show a packet to be dealt with, given when it arrived at a source.
func (o Offsets) Saves(source uint64, arrived clock.Time) bool {
	return arrived <= o.Of(source) && arrived > o.Of(LossOf(source))
}

// Latest keeps, in place, the n offsets that are furthest on. It goes by their times and not by their
// sources' age, since a room's first relay may outlast any number of standbys.
func (o Offsets) Latest(n int) Offsets {
	for len(o) > n {
		oldest := slices.MinFunc(o, func(a, b Offset) int { return cmp.Compare(a.Before, b.Before) })
		o = slices.DeleteFunc(o, func(other Offset) bool { return other == oldest })
	}
	return o
}
