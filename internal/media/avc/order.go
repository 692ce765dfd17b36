package avc

import (
	"cmp"
	"slices"
)

const (
	// orderMemory is how many frames are remembered: a second of them at 60 frames/s, in which any retransmission comes.
	orderMemory = 64
	// maxReordering, in ticks of 90 kHz, is how far a B-frame may precede the last frame. More is a jump of the sender's clock.
	maxReordering = 2 * 90000
	// maxDepth is the most frames that H.264 lets a decoder hold back.
	maxDepth = 16
)

// A decodeOrder gives rising times to frames that are not sent in the order of their capture.
//
// A decoder of such a stream holds some pictures back, and for each frame that it takes it yields the earliest that it holds.
// A frame's decoding time is the timestamp of that picture. So whoever shows a decoder's output
// at the decoding time of its input shows each picture at its own time, and need not know of B-frames.
type decodeOrder struct {
	frames []orderedFrame // by sequence number
	depth  int            // the most frames that have preceded one that was captured before them
}

type orderedFrame struct {
	seq            int64
	shown, decoded uint32
}

func before(a, b uint32) bool { return int32(a-b) < 0 }

// time returns the decoding time of a packet's frame.
func (o *decodeOrder) time(seq int64, shown uint32) uint32 {
	for _, f := range slices.Backward(o.frames) {
		if f.shown == shown {
			return f.decoded
		}
	}
	at, _ := slices.BinarySearchFunc(o.frames, seq, func(f orderedFrame, seq int64) int { return cmp.Compare(f.seq, seq) })
	if at == 0 {
		return o.frames[0].decoded - 1
	}
	last := o.frames[at-1]
	next := orderedFrame{seq, shown, last.decoded + 1}
	switch {
	case at < len(o.frames): // All of it was lost, and later frames have had their times.
	case before(shown, last.shown-maxReordering):
		o.frames, at, next.decoded = o.frames[:0], 0, shown
	default:
		if yielded := o.yield(shown); before(next.decoded, yielded) {
			next.decoded = yielded
		}
	}
	if o.frames = slices.Insert(o.frames, at, next); len(o.frames) > orderMemory {
		o.frames = slices.Delete(o.frames, 0, 1)
	}
	return next.decoded
}

// yield returns the timestamp of the picture that a decoder puts out when it takes the next frame.
func (o *decodeOrder) yield(shown uint32) uint32 {
	leads, later := make([]int32, 1, orderMemory+1), 0
	for _, f := range o.frames {
		if leads = append(leads, int32(f.shown-shown)); before(shown, f.shown) {
			later++
		}
	}
	o.depth = min(maxDepth, max(o.depth, later))
	slices.Sort(leads)
	return shown + uint32(leads[max(0, len(leads)-1-o.depth)])
}
