package align

import (
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/sys/prefetch"
)

// A speaker's part usually has up to partPackets in each track, and partFrames of video.
const partPackets, partFrames = 20, 8

// Touches returns the memory that Receive uses each time.
func (a *Aligner) Touches() prefetch.Opaque { return prefetch.Behind(&a.arena) }

// warm asks for the memory that a part will use. A room has left the cache since its last part, and to follow its pointers
// would take one trip to memory after another. Here each level of them takes one trip, for all speakers at once.
func (a *Aligner) warm() {
	prefetch.Of(a)
	for _, s := range a.speakers {
		prefetch.Of(s)
	}
	for _, s := range a.speakers {
		prefetch.Slice(s.streams)
		prefetch.Tail(s.frames, 2*partFrames+1, 0)
		prefetch.Tail(s.audio, partPackets, 0)
	}
	for st := range a.streams {
		prefetch.Of(st)
	}
	for st := range a.streams {
		prefetch.Slice(st.layers)
		if len(st.audio.packets) > 0 { // Most speakers are silent.
			prefetch.Tail(st.audio.packets, partPackets, partPackets)
		}
	}
	for st := range a.streams {
		for _, l := range st.layers {
			prefetch.Of(l)
		}
	}
	for st := range a.streams {
		for _, l := range st.layers {
			prefetch.Tail(l.packets, partPackets, partPackets)
			prefetch.Slice(l.payloads)
		}
	}
}

// warmOutput asks for the lists that a speaker's decoded media will be added to. Decoding gives them time to come.
func (s *speaker) warmOutput(c *media.Composition) {
	prefetch.Tail(s.frames, 0, partFrames)
	prefetch.Tail(s.receipts, 0, partPackets)
	for _, tiles := range c.Frames {
		prefetch.Tail(tiles, 0, 1)
	}
	if len(s.audio) > 0 {
		prefetch.Tail(s.audio, 0, partPackets)
		prefetch.Tail(c.Spans, 0, partPackets)
	}
}

func (a *Aligner) streams(yield func(*stream) bool) {
	for _, s := range a.speakers {
		for _, st := range s.streams {
			if !yield(st) {
				return
			}
		}
	}
}
