package codec

import (
	"math"

	"kiteline.dev/kiteline/internal/media/real/job"
)

// A budget holds each segment of a rung to the peak rate that its playlist declares. A rateControl plans a segment by the frames
// before it, so it needs one when the picture suddenly becomes harder. All sizes are in bytes.
type budget struct {
	perFrame int
	// reserve is kept back for the keyframe that takes the place of a frame that is too large. least is kept for each later frame.
	reserve, least int
	// yields is the most of a segment that goes to a burst of the audio.
	yields int

	inherited     int // what an earlier codec has overdrawn of the first segment
	owed, yielded int // to the audio: for the present job, and in the present segment
	unspent       int // of the present segment
	left          int // frames to its end, the present one included
	passed        int // frames in a row that could not be afforded
}

func newBudget(f job.Format) budget {
	const (
		// The rest of the overshoot is for the container, and for a keyframe that is demanded when nothing is left.
		margin = 2
		// These are the sizes of a blurred keyframe for each macroblock, and of a frame that changes nothing.
		blurredSize, emptySize, macroblocksPerByte = 2, 20, 128
	)
	rate, macroblocks := f.BitRate/8, f.Width*f.Height/256
	return budget{
		perFrame: rate * (100 + job.Overshoot - margin) / 100 / f.FrameRate,
		yields:   job.YieldsToAudio(f) / 8,
		reserve:  min(blurredSize*macroblocks, rate/10),
		least:    max(rate/f.FrameRate/8, emptySize+macroblocks/macroblocksPerByte),
	}
}

// begin takes a frame that has left frames to the end of its segment, itself included.
// An encoder that starts in mid-segment gets only its frames' share, less what it has inherited.
func (b *budget) begin(left int) {
	if left >= b.left {
		b.unspent, b.inherited, b.passed, b.yielded = left*b.perFrame-b.inherited, 0, 0, 0
	}
	paid := min(b.owed, b.yields-b.yielded)
	b.left, b.unspent, b.yielded, b.owed = left, b.unspent-paid, b.yielded+paid, 0
}

// room returns the most that the present frame may take, without the reserve.
func (b *budget) room() int { return b.unspent - b.reserve - (b.left-1)*b.least }

// affords reports whether the present frame may take some size. If each frame needs more than its share,
// they take turns, so that the picture does not stand still at the segment's end.
func (b *budget) affords(size int) bool {
	share := (b.unspent - b.reserve) / (b.left + b.passed) * (1 + b.passed)
	if b.passed++; max(size, b.least) <= min(share, b.room()) {
		b.passed = 0
	}
	return b.passed == 0
}

// finest returns the lowest quantizer at which the rest of the segment is expected to fit, given a frame's size at a quantizer of 0.
func (b *budget) finest(delta float64) int {
	return quantizerFor(float64(b.left)*delta, b.unspent-b.reserve)
}

// quantizerFor returns the one at which what takes some size at a quantizer of 0 takes no more than another.
func quantizerFor(size float64, room int) int {
	return min(int(math.Ceil(halvingQP*math.Log2(max(1, size)/float64(max(1, room))))), coarsestQP)
}
