// Package feed describes a room's merged feed: how it is cut into numbered
// segments and parts, and where the saved bytes of each part are.
//
// Time comes from the number. Segment n covers n to n+1 s of the room's media
// time, whoever mixes it, so any mixer can continue any other.
package feed

import "time"

const (
	// SegmentDuration is the length of every segment.
	SegmentDuration = time.Second
	// PartLength is the mean length of a part. [Profile.Duration] gives the exact one.
	PartLength = SegmentDuration / PartsPerSegment
	// PartsPerSegment is how many LL-HLS parts a segment is cut into.
	PartsPerSegment = 2
	// MaxBacklog is how much of a feed its mixer keeps in memory while the ledger or the stores
	// are down, with the input to compose it again. The rest of a longer outage is in the spool alone.
	MaxBacklog = 40 * time.Second
	// Replayable is how long after it is due a part can surely still be composed by another mixer, from
	// what the relay has kept. After that its mixer has the only copy, and is said to have a backlog.
	Replayable = 2 * time.Second
)

// Part numbers a room's parts from 0, across segments.
type Part uint64

// FirstPart returns the part that opens a segment.
func FirstPart(segment uint64) Part { return Part(segment * PartsPerSegment) }

// Segment returns the number of the segment that p belongs to.
func (p Part) Segment() uint64 { return uint64(p / PartsPerSegment) }

// Index returns p's place within its segment.
func (p Part) Index() int { return int(p % PartsPerSegment) }

// A Profile names a set of media rates. A room keeps its profile for life.
type Profile string

// The profiles of docs/reference/scenarios.md.
const (
	Standard Profile = "standard"
	Thin     Profile = "thin"
)

// Valid reports whether p is a known profile.
func (p Profile) Valid() bool { return p == Standard || p == Thin }

// FrameRate returns the frames in a second, of synthetic speakers and of a feed with no [Ladder]. Parts begin on these frames in any feed.
func (p Profile) FrameRate() int {
	if p == Thin {
		return 5
	}
	return 15
}

// FirstFrame returns the number of the feed frame that opens a part. Both frame
// rates are odd, and LL-HLS lets only a segment's last part be short, so the
// first part gets the extra frame.
func (p Profile) FirstFrame(part Part) uint64 {
	return (uint64(part)*uint64(p.FrameRate()) + PartsPerSegment - 1) / PartsPerSegment
}

// Ticks returns where a part begins, on a clock whose rate is a multiple of the profile's frame rate. A ladder's frames count as one.
func (p Profile) Ticks(part Part, rate int) uint64 {
	return p.FirstFrame(part) * uint64(rate/p.FrameRate())
}

// FrameTime returns the media time of a feed frame.
func (p Profile) FrameTime(frame uint64) time.Duration {
	return time.Duration(frame) * time.Second / time.Duration(p.FrameRate())
}

// Start returns the media time at which a part begins, and the one before ends.
func (p Profile) Start(part Part) time.Duration { return p.FrameTime(p.FirstFrame(part)) }

// Duration returns a part's length.
func (p Profile) Duration(part Part) time.Duration { return p.Start(part+1) - p.Start(part) }
