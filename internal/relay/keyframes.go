package relay

import (
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/trunk"
)

const (
	// requestSpacing lets a speaker have two requests from the primary in any three
	// seconds. The standby waits twice as long, which makes the promised three.
	requestSpacing = 1550 * time.Millisecond
	// A request may be lost. One that has brought no keyframe in two round trips and
	// answerTime is made again, in the place of the next.
	answerTime = 300 * time.Millisecond
	// requestPace and requestBurst hold a loop to 200 requests a second, so that a
	// storm's keyframes arrive spread out.
	requestPace  = 5 * time.Millisecond
	requestBurst = 50 * requestPace

	// A stream that has yielded no frame for this long needs a keyframe: soon if
	// it has not shown one yet, and otherwise only once repair has had its chance.
	stuckOpening = 300 * time.Millisecond
	stuckShowing = 800 * time.Millisecond
	// videoPause is the silence after which a stream's picture counts as stopped.
	// It is over a frame interval of the thin profile.
	videoPause = 300 * time.Millisecond
)

// keyframeRequests merges the wishes of listeners, mixers and the relay itself
// for a keyframe of one stream.
type keyframeRequests struct {
	wanted   bool          // until a keyframe comes
	answered bool          // one has come since the last request
	asked    [2]clock.Time // the last request, and the one before
	heard    clock.Time    // the last video packet
	useful   clock.Time    // when the stream last yielded a frame, or started afresh
}

// observe notes a video packet. If showing, the stream is its seat's picture, and
// if grew, the packet completed a frame.
func (r *keyframeRequests) observe(now clock.Time, p *trunk.Packet, showing, grew bool) {
	if p.Key || showing && grew || now.Sub(r.heard) > videoPause {
		r.useful = now
	}
	r.heard = now
	stuck := now.Sub(r.useful)
	r.answered = r.answered || p.Key
	r.wanted = r.wanted && !p.Key || stuck > stuckShowing || stuck > stuckOpening && !showing
}

// take reports whether to send a request now. Only a stream that is running is
// asked: the speaker of one that is not has stopped, or is at the other relay.
// Requests are spacing apart on average, but one without an answer is followed after retry.
func (r *keyframeRequests) take(now clock.Time, spacing, retry time.Duration, pace *allowance) bool {
	since := now.Sub(r.asked[0])
	due := now.Sub(r.asked[1]) >= 2*spacing && (since >= spacing || !r.answered && since >= retry)
	if !r.wanted || !due || now.Sub(r.heard) > videoPause || !pace.take(now, requestPace, requestBurst) {
		return false
	}
	r.answered, r.asked = false, [2]clock.Time{now, r.asked[0]}
	return true
}
