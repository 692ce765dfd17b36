package downlink

import (
	"iter"

	"kiteline.dev/kiteline/internal/sys/prefetch"
)

// These prefetch, one level of pointers at a time. They change no result.

// Warm prefetches the fields that every tick needs.
func (l *Link) Warm() {
	if l != nil { // Without this, the compiler would read l to check that.
		prefetch.Fields(&l.out, &l.Bandwidth)
	}
}

// WarmLogs prefetches the state of transport-cc, if the listener has that, and the requests. Call it some time after Warm.
func (l *Link) WarmLogs() {
	if log := l.log; log != nil {
		prefetch.Fields(&log.next, &log.margin)
		l.Bandwidth.Warm()
	}
	if len(l.waiting)+len(l.repeats) > 0 {
		prefetch.Slice(l.waiting)
		prefetch.Slice(l.repeats)
		prefetch.Fields(&l.answers, &l.rtxSeq)
	}
}

// WarmToAsk prefetches what a request needs, beyond what Warm does.
func (l *Link) WarmToAsk() {
	if l != nil {
		prefetch.Of(&l.answers)
	}
}

// WarmToPlan prefetches where the next request will wait. Call it some time after Warm.
func (l *Link) WarmToPlan() { prefetch.Slice(l.waiting[:min(len(l.waiting)+1, cap(l.waiting))]) }

// WarmToSend prefetches where so many packets will be noted. Call it some time after WarmLogs.
func (l *Link) WarmToSend(packets int) {
	if log := l.log; log != nil {
		packets += Copies*len(l.waiting) + len(l.repeats)
		first := int(log.next % LogSize)
		prefetch.Slice(log.entries[first:min(first+packets, LogSize)])
		l.Bandwidth.WarmToSend(packets)
	}
}

// WarmForFeedback prefetches the packets that the next feedback will name. Call it some time after WarmLogs.
func (l *Link) WarmForFeedback() {
	const perLine, most = 5, 40 // entries
	if log := l.log; log != nil {
		for seq := log.judged; seq < min(log.next, log.judged+most); seq += perLine {
			prefetch.Of(log.entry(seq))
		}
		l.Bandwidth.WarmForFeedback()
	}
}

// Requests yields the packets that wait to be retransmitted or repeated.
func (l *Link) Requests() iter.Seq[PacketID] {
	return func(yield func(PacketID) bool) {
		for _, requests := range [...][]request{l.waiting, l.repeats} {
			for i := range requests {
				if !yield(requests[i].PacketID) {
					return
				}
			}
		}
	}
}
