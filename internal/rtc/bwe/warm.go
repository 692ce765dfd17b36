package bwe

import "kiteline.dev/kiteline/internal/sys/prefetch"

// Warm prefetches where the estimator has got to, and the loss. Call it some time after prefetching e.
func (e *Estimator) Warm() {
	if t := e.transport; t != nil {
		prefetch.Fields(&t.newest, &t.loss)
	}
}

// WarmToSend prefetches where so many packets will be noted. Call it some time after Warm.
func (e *Estimator) WarmToSend(packets int) {
	if t := e.transport; t != nil {
		first := int((t.newest + 1) % historySize)
		prefetch.Slice(t.history[first:min(first+packets, historySize)])
	}
}

// WarmForFeedback prefetches the detector of queues, and the packets that the next feedback will name. Call it some time after Warm.
func (e *Estimator) WarmForFeedback() {
	const perLine, most = 4, 32 // packets
	if t := e.transport; t != nil {
		prefetch.Of(&t.queue)
		for seq := t.settled; seq <= min(t.newest, t.settled+most); seq += perLine {
			prefetch.Of(t.packet(seq))
		}
	}
}
