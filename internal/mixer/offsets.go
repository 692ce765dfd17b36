package mixer

import (
	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
)

// Watermark takes the word that the room has received each packet that reached a source before upTo, and is past that
// source's committed offset. The driver gives it ahead of each of the source's runs, and ahead of each cut. It may repeat, or go back.
func (r *Room) Watermark(source uint64, upTo clock.Time) {}

// Offsets returns the offsets of the room's committed head. The caller keeps the slice.
func (r *Room) Offsets() feed.Offsets { return nil }
