package synthetic

import (
	"fmt"
	"slices"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A Part is what one fragment of a feed holds.
type Part struct {
	Number  feed.Part
	Profile feed.Profile
	// Video and Audio are the container's timestamps, in ticks of media.VideoClockRate
	// and of SampleRate.
	Video, Audio Interval
	Frames       []Frame
	// Spans are by seat, and within a seat in order of time.
	Spans []Span
}

// An Interval runs from Start up to End.
type Interval struct{ Start, End uint64 }

// A Frame is one picture of a feed.
type Frame struct {
	Number uint64
	// At is the moment on the room clock that the frame shows.
	At     clock.Time
	Key    bool
	Inputs []Input
	work   uint64
}

// An Input is one speaker's picture in a frame.
type Input struct {
	Seat int
	FrameTag
	// Held says that the frame before showed the same picture.
	Held  bool
	depth int // frames since the camera's keyframe
	work  uint64
}

// A Span is a stretch of one speaker's packet in a part's sound. A packet that
// straddles two parts has a span in each.
type Span struct {
	Seat int
	FrameTag
	// At is the moment on the room clock at which the packet's first sample is
	// heard, or would be if From were 0.
	At clock.Time
	// The Len samples at From in the packet are at Offset in the part.
	From, Len, Offset int
}

func (f *Frame) frameTags(dst []FrameTag) []FrameTag {
	for _, in := range f.Inputs {
		dst = append(dst, in.FrameTag)
	}
	return dst
}

// VerifyWork repeats the fixed work of the frame, and that of each input back to
// its camera's keyframe. It takes about a millisecond.
func (f *Frame) VerifyWork() error {
	if encodeWork(f) != f.work {
		return fmt.Errorf("frame %d: the work of encoding was not done", f.Number)
	}
	for _, in := range f.Inputs {
		var work uint64
		for back := in.depth; back >= 0; back-- {
			work = decodeWork(work, in.Source, in.Index-uint32(back))
		}
		if work != in.work {
			return fmt.Errorf("frame %d: the work of decoding source %d up to its frame %d was not done", f.Number, in.Source, in.Index)
		}
	}
	return nil
}

// Samples returns the mix of the sound that the part names. It reports false if
// some of that is not synthetic, and so cannot be known.
func (p *Part) Samples() ([]int16, bool) { return p.mixInto(make([]int16, longestPart)) }

// mixInto is Samples, in a part's worth of silence.
func (p *Part) mixInto(samples []int16) ([]int16, bool) {
	if slices.ContainsFunc(p.Spans, func(s Span) bool { return s.Source == 0 }) {
		return nil, false
	}
	var payload [longestSynthetic]byte
	var pcm [longestSynthetic]int16
	out := mixer{out: samples[:samplesIn(p.Profile, p.Number)]}
	for _, s := range p.Spans {
		packet := NewMicrophone(p.Profile, s.Source).Capture(payload[:0], s.Index, s.Captured)
		out.add(expand(pcm[:], packet[s.From:s.From+s.Len]), s.Offset)
	}
	return out.out, true
}

func samplesIn(p feed.Profile, part feed.Part) int {
	return int(firstSample(p, p.FirstFrame(part+1)) - firstSample(p, p.FirstFrame(part)))
}
