package codec

import (
	"math"

	"kiteline.dev/kiteline/internal/media/real/job"
)

const (
	// bestQP is the finest quantizer. Below it, bits and CPU go to copying the noise of the cameras' own encoders.
	bestQP, worstQP = 21, 46
	// coarsestQP is H.264's. Only a segment's budget takes a frame beyond worstQP.
	coarsestQP = 51
	// keyBonus is how much finer a keyframe is, since the whole segment is predicted from it.
	keyBonus = 5
	// halvingQP is the rise in the quantizer that halves a frame's size.
	halvingQP = 6
	// aim is the share of its bit rate that a segment is planned to take. The rest is for surprises.
	aim = 0.95
	// horizon is the fewest frames over which an excess is paid back, so that a segment's last frames are not starved.
	horizon = 8
	// maxFall is how far the quantizer may fall from one frame to the next. A finer frame must also mend the one before, so it is large.
	maxFall = 1
	// learning is the weight of the latest frame in what the next is expected to take.
	learning = 0.25
)

// A rateControl chooses each frame's quantizer so that a segment stays within its rung's bit rate. It goes by the sizes of
// the frames before. A segment that overshoots leaves a debt to the next, and one that undershoots leaves no credit.
type rateControl struct {
	perFrame float64 // bytes
	// key and delta are the bytes that a frame is expected to take at a quantizer of 0.
	key, delta float64
	// debt is the bytes that were spent beyond perFrame. Within a segment it may be negative.
	debt float64
	// qp and left are those of the last frame.
	qp, left int
}

func newRateControl(f job.Format) rateControl {
	// Until it has seen some, it expects the detail and the motion of a room of handheld cameras.
	const keyPerPixel, deltaPerPixel = 0.8, 0.12
	pixels := float64(f.Width * f.Height)
	return rateControl{perFrame: aim * float64(f.BitRate) / 8 / float64(f.FrameRate), key: keyPerPixel * pixels, delta: deltaPerPixel * pixels}
}

// choose returns the quantizer of a frame that has left frames to the end of its segment, itself included.
// That of a delta frame is no lower than finest. Nor is a keyframe's, if the frames behind it would not fit at worstQP.
func (r *rateControl) choose(key bool, left, finest int) int {
	if left >= r.left {
		r.debt = max(0, r.debt)
	}
	frames := float64(max(left, horizon))
	need := frames * r.delta
	if key {
		need += r.key*scaleOf(keyBonus) - r.delta
	}
	qp := int(math.Round(halvingQP * math.Log2(need/max(1, frames*r.perFrame-r.debt))))
	if !key {
		qp = max(qp, r.qp-maxFall)
	}
	if r.qp, r.left = min(max(qp, bestQP), worstQP), left; key && finest <= worstQP {
		return r.qp - keyBonus
	}
	return max(r.qp, finest)
}

// spend takes the size of a frame that goes into the segment.
func (r *rateControl) spend(bytes int) {
	const longestDebt = 60 // frames. What even the worst quantizer cannot hold down is forgiven.
	r.debt = min(r.debt+float64(bytes)-r.perFrame, longestDebt*r.perFrame)
}

// learn takes the size that a frame has come to, whether or not it goes into the segment.
func (r *rateControl) learn(key bool, qp, bytes int) {
	if seen := float64(bytes) * scaleOf(qp); key {
		r.key = seen
	} else {
		r.delta += learning * (seen - r.delta)
	}
}

func scaleOf(qp int) float64 { return math.Exp2(float64(qp) / halvingQP) }
