package record

import (
	"time"

	"kiteline.dev/kiteline/internal/room"
)

// A Part is what a room's probe found in one part of the feed.
type Part struct {
	Segment   int
	Index     int
	Captured  Span // the capture time that the playlist claims for it
	Announced Time // when the probe first saw it listed
	Played    Time // when the probe's player reached it, or else when the probe had it

	Video, Audio Stamps
	Frames       int     // of video, evenly spread over Captured
	Pictures     []Input // what each frame shows, in order
	Sounds       []Input // what the audio is the mix of
	Worked       int     // how many of the frames had their work verified
	Flaw         string  // why the part does not decode, or is not what it says it is
}

// Stamps are the timestamps at which a track begins and ends within a part, in the track's own units.
type Stamps struct{ From, To int64 }

// An Input is a speaker's frame at its place in a part.
type Input struct {
	Speaker room.Speaker
	Frame   uint32
	At      time.Duration // from the start of the part
}
