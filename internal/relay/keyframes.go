package relay

import (
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/trunk"
)

const (
	// requestSpacing lets a speaker have two requests from one relay in any three seconds.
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
	// handover is how long after a speaker has come the other relay may still take them for
	// its own: a pause, and what the way to it may be longer.
	handover = videoPause + 150*time.Millisecond
)

// keyframeRequests merges the wishes of listeners, mixers and the relay itself
// for a keyframe of one stream.
type keyframeRequests struct {
	wanted   bool       // until a keyframe comes
	answered bool       // one has come since the last request
	asked    clock.Time // the last request
	heard    clock.Time // the last video packet
	useful   clock.Time // when the stream last yielded a frame, or started afresh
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
// Requests are spacing apart, but one without an answer is followed after retry.
func (r *keyframeRequests) take(now clock.Time, spacing, retry time.Duration, pace *allowance) bool {
	since := now.Sub(r.asked)
	due := since >= spacing || !r.answered && since >= retry
	if !r.wanted || !due || now.Sub(r.heard) > videoPause || !pace.take(now, requestPace, requestBurst) {
		return false
	}
	r.answered, r.asked = false, now
	return true
}

// A tally keeps a speaker to three requests in any three seconds, from both relays together.
//
// Each relay may make one without asking anybody. It may make a second only if it knows that
// the other has made one at most. Of four requests, the last would break that rule. It does not
// matter which relay is the primary, or thinks so, and one that knows nothing just waits.
//
// A relay knows it of the time that the speaker has been sending to it, since they send to one at
// a time, and only that one asks. The other relay's word can reach further back.
type tally struct {
	asked [2]clock.Time // our last request, and the one before
	seen  clock.Time    // the speaker's last packet that was no repair, or the start of their spell
	away  clock.Time    // when they may last have been sending to another relay
	here  clock.Time    // that, or the start of their spell if it is later
	clear clock.Time    // since when other relays have made one request at most
}

func (t *tally) see(now clock.Time) {
	if now.Sub(t.seen) > videoPause {
		t.away, t.here, t.clear = now, now, now
	}
	t.seen = now
}

// turn notes the start or the end of a spell. No relay asks a speaker who is off air.
func (t *tally) turn(now clock.Time, wasLive bool) {
	if wasLive {
		t.see(now)
	}
	t.seen, t.here = now, now
}

// hear takes the other relay's word, if it is from after the last request that it can have made.
func (t *tally) hear(insisted, upTo clock.Time) {
	if upTo >= t.away.Add(handover) {
		t.clear = min(t.clear, insisted)
	}
}

// allows reports whether there is room for another request, beside those since a time. A
// second waits until the speaker has been here for so long that the other relay has missed them.
func (t *tally) allows(now, since clock.Time) bool {
	second := t.asked[1] <= since && t.clear <= since && t.seen.Sub(t.here) >= handover
	return now.Sub(t.seen) <= videoPause && (t.asked[0] <= since || second)
}

// takeRequest reports whether to ask for a keyframe now. It allows for a path on which
// one request may catch up with the last.
func (c *conn) takeRequest(now clock.Time) bool {
	s, core := c.stage, c.core()
	t := &s.seats[c.seat].tally
	spacing, retry := requestSpacing+c.path.queue(), answerTime+2*c.path.roundTrip()
	since := now.Add(-2 * spacing)
	if !s.paired {
		t.clear, t.here = 0, 0 // a gap in their packets was no visit to another
	} else if s.link != nil && t.clear > since {
		upTo := s.link.UpTo() // first, as it vouches only for what came before it
		t.hear(s.link.Insisted().Add(-core.lead), upTo.Add(-core.lead))
	}
	if s.inherited > since || !t.allows(now, since) || !c.stream.requests.take(now, spacing, retry, &core.requestPace) {
		return false
	}
	t.asked, s.insisted = [2]clock.Time{now, t.asked[0]}, max(s.insisted, t.asked[0])
	return true
}
