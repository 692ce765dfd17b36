package record

import (
	"slices"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

// SavedTracks is what the read-back found in the files of a room's speakers.
type SavedTracks struct {
	Room     string // its Name
	Speakers map[room.Speaker]*SavedTrack
	// Failure says why some file could not be read, or what it held that its speaker did not send.
	Failure string
	// Exposed says who, other than the operator, was given the room's quarantine.
	Exposed string
}

// A SavedTrack lists the frames in one speaker's files.
type SavedTrack struct {
	// Intact is the frames that have all their bytes, whether or not they decode.
	Intact [rtc.Kinds]Numbers
	Held   [rtc.Kinds]Numbers
	// Playable has those of them that are intact and, if they are video, follow a keyframe without a gap.
	Playable [rtc.Kinds]Numbers
	// Mixed is the frames that need no file, as they are in parts of the feed that were announced after its probe had stopped.
	Mixed [rtc.Kinds]Numbers
	// Quarantined is the frames of which the quarantine has any part, and QuarantinedIntact those of which it has all the bytes.
	Quarantined, QuarantinedIntact [rtc.Kinds]Numbers
}

// Of returns a speaker's track, which is empty if they have none.
func (s *SavedTracks) Of(who room.Speaker) *SavedTrack {
	if t := s.Speakers[who]; t != nil {
		return t
	}
	return new(SavedTrack)
}

// Numbers is a set of frame numbers, as ranges that are in order and apart.
type Numbers []Range

// A Range is the frame numbers from First to Last, both included.
type Range struct{ First, Last uint32 }

// Add takes a number that is no lower than any in the set.
func (set *Numbers) Add(n uint32) {
	if last := len(*set) - 1; last >= 0 && n <= (*set)[last].Last+1 {
		(*set)[last].Last = n
	} else {
		*set = append(*set, Range{n, n})
	}
}

// Has reports whether n is in the set.
func (set Numbers) Has(n uint32) bool {
	_, found := set.FirstIn(Range{n, n})
	return found
}

// FirstIn returns the first of the set's ranges that overlaps r, cut to fit it.
func (set Numbers) FirstIn(r Range) (Range, bool) {
	i, _ := slices.BinarySearchFunc(set, r.First, func(have Range, n uint32) int { return int(have.Last) - int(n) })
	if i == len(set) || set[i].First > r.Last {
		return Range{}, false
	}
	return Range{max(set[i].First, r.First), min(set[i].Last, r.Last)}, true
}
