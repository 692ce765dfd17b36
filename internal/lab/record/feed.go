package record

import (
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

// A Part is what a room's probe found in one part of the feed.
type Part struct {
	File
	Captured  Span // the capture time that the playlist claims for it
	Announced Time // when the probe first saw it listed
	Played    Time // when the probe's player reached it or, if it never did, when the probe had it

	// Flaw says why the part does not decode, or is not what it names. If Frames is zero, it could not even be parsed.
	Flaw         string
	Frames       int // of video, evenly spread over Captured
	Video, Audio Timestamps
	Pictures     []Input // what each frame shows, in order
	Sounds       []Sound // what the audio is the mix of; each speaker's are in order
	Worked       int     // how many of the frames had their work verified
}

// Timestamps are those at which a track begins and ends within a part, in the track's own units.
type Timestamps struct{ From, To uint64 }

// An Input is a speaker's frame at its place in a part.
type Input struct {
	Speaker room.Speaker
	Frame   uint32
	At      time.Duration // from the start of the part
}

// A Sound is a stretch of a speaker's audio packet. At is where the packet's first sample is, or would be.
type Sound struct {
	Input
	From, To uint16 // the samples of the packet that are heard
}

// EachMixed visits every picture that consecutive parts show, and every audio packet of which they play all the samples.
// The time is that of the frame's place in the feed.
func EachMixed(parts []Part, packetSamples int, visit func(rtc.Kind, Input, Time)) {
	type packet struct{ number, heard uint32 }
	playing := map[room.Speaker]packet{}
	for _, part := range parts {
		for _, in := range part.Pictures {
			visit(rtc.Video, in, part.Captured.From+in.At)
		}
		for _, in := range part.Sounds {
			p := playing[in.Speaker]
			if p.number != in.Frame {
				p = packet{number: in.Frame}
			}
			p.heard += uint32(in.To - in.From)
			if playing[in.Speaker] = p; int(p.heard) >= packetSamples {
				visit(rtc.Audio, in.Input, part.Captured.From+in.At)
			}
		}
	}
}
