package mixer

import (
	"math"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A reader pulls one room's packets from one relay.
type reader struct {
	relay *relay
	trunk *trunk.Client // one of the relay's
	// own brings what speakers send to that relay. copies brings what it holds of the room's
	// other sources, and is nil unless one of those cannot speak for itself.
	own, copies *subscription
	closed      atomic.Bool
	// dropped says that the relay has told of packets that it has dropped.
	dropped atomic.Bool
	// fillsGap says that the relay is far, and its live packets come through copies. What it sends us itself is then
	// only for the tracks: old packets among the live ones would make the mix take a stream for stopped.
	fillsGap atomic.Bool
	// These are the relay's latest tick when it last passed on packets of its own speakers, and of an encoder.
	speakerAt, encoderAt atomic.Int64
}

type subscription struct {
	*trunk.Subscription
	since   clock.Time
	resumes clock.Time // its Resumes, when the room was last told
}

// subscriptions yields those that are open.
func (r *reader) subscriptions(yield func(*subscription) bool) {
	if yield(r.own) && r.copies != nil {
		yield(r.copies)
	}
}

func (r *reader) close() {
	r.closed.Store(true)
	for s := range r.subscriptions {
		s.Close()
	}
}

// sentTo returns up to when the relay has sent all that we have asked for. One that does not know the room has nothing to send.
func (r *reader) sentTo() clock.Time {
	upTo := clock.Time(math.MaxInt64)
	for s := range r.subscriptions {
		if !s.Refused() || r.relay.silent() {
			upTo = min(upTo, s.UpTo())
		}
	}
	return upTo
}

// offers reports whether the relay has said that its replay from long ago begins by a time.
func (r *reader) offers(by clock.Time) bool {
	for s := range r.subscriptions {
		if from := s.Resumes(); from != 0 && from <= by {
			return true
		}
	}
	return false
}

// stillSends reports whether the sender of speakerAt or encoderAt was sending as far as the relay has delivered, and may have gone on.
func (r *reader) stillSends(at *atomic.Int64) bool {
	last := clock.Time(at.Load())
	return last != 0 && r.own.UpTo().Sub(last) < time.Second && !r.relay.trunk.Gone()
}
