package bwe

import (
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/prefetch"
)

// Warm prefetches the detectors that feedback goes through, and where the estimator has got to.
func (e *Estimator) Warm() {
	if t := e.transport; t != nil {
		prefetch.Of(&t.newest)
		prefetch.Of(&t.queue)
		prefetch.Of(&t.loss)
	}
}

// WarmToSend prefetches where the next packets will be noted. Call it some time after Warm.
func (e *Estimator) WarmToSend() {
	if t := e.transport; t != nil {
		prefetch.Of(t.packet(t.newest + 1))
		prefetch.Of(t.packet(t.newest + 5))
	}
}

// WarmForFeedback prefetches the packets that the next feedback will name. Call it some time after Warm.
func (e *Estimator) WarmForFeedback() {
	const perLine, lines = 4, 6
	for i := 0; e.transport != nil && i < lines; i++ {
		prefetch.Of(e.transport.packet(e.transport.settled + 1 + perLine*rtc.Seq(i)))
	}
}
