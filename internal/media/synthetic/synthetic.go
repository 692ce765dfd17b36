// Package synthetic is media that is a function of who sent it and when: cheap
// to make, possible to check to the bit, and still legal H.264, G.711 and FLAC
// that any player shows.
//
// A Camera and a Microphone stand in for a speaker's. Each frame of theirs
// carries a FrameTag, from which its picture or its samples follow. The Engine pays
// a fixed work for every frame in place of a codec's, and writes a feed that
// names its inputs. A Reader proves that a feed holds what it names, and nothing
// else. docs/design/mixer.md has the format.
package synthetic

import (
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
)

// A FrameTag says which frame of which camera or microphone this is. The zero
// Source marks media that is not synthetic.
type FrameTag struct {
	// Source also chooses the face and the voice. Twelve consecutive ones all differ.
	Source uint32
	Index  uint32
	// Captured is the true time of capture, in nanoseconds on a clock of the
	// sender's choice. Servers carry it along and never act on it.
	Captured int64
}

const (
	// SampleRate is G.711's, which the feed keeps.
	SampleRate = 8000
	// keyInterval is the seconds between a camera's unrequested keyframes.
	keyInterval = 2
	// keyWeight is how many delta frames a camera's keyframe weighs.
	keyWeight = 4
)

// rates are what docs/reference/scenarios.md fixes for a profile, and the scenery that fits them.
type rates struct {
	cameraBits int // per second
	feedBits   int // per second, at least
	packetTime time.Duration
	camera     canvas
	feed       canvas
}

var (
	standard = rates{
		cameraBits: 250_000,
		feedBits:   800_000,
		packetTime: 20 * time.Millisecond,
		camera:     canvas{width: 20, height: 11, step: 2, faces: [...]int{3, 3, 3, 3}},
		feed:       canvas{width: 43, height: 25, gutter: 1, step: 2, faces: [...]int{7, 5, 4, 3}},
	}
	thin = rates{
		cameraBits: 32_000,
		feedBits:   96_000,
		packetTime: 60 * time.Millisecond,
		camera:     canvas{width: 7, height: 4, step: mbSize, faces: [...]int{1, 1, 1, 1}},
		feed:       canvas{width: 25, height: 13, gutter: 1, step: mbSize, faces: [...]int{2, 1, 1, 1}},
	}
)

func ratesOf(p feed.Profile) *rates {
	if p == feed.Thin {
		return &thin
	}
	return &standard
}

// PacketTime returns how much sound one of a microphone's packets holds.
func PacketTime(p feed.Profile) time.Duration { return ratesOf(p).packetTime }

// PacketSamples returns the samples in one of a microphone's packets, which is also its size.
func PacketSamples(p feed.Profile) int { return int(PacketTime(p) * SampleRate / time.Second) }
