package onair

import (
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/prefetch"
)

// Warm prefetches what [Queue.Admit] reads for a packet that need not wait. It changes no result.
func (q *Queue) Warm(kind rtc.Kind) {
	if q == nil { // Without this, the compiler would read q to check that.
		return
	}
	prefetch.Of(&q.forwarding[kind])
	prefetch.Fields(&q.arrivedAt, &q.tracks)
	prefetch.Of(&q.context.packets)
}

// WarmTracks prefetches the tracks in which packets wait. Call it some time after Warm.
func (q *Queue) WarmTracks() { prefetch.Slice(q.tracks) }

// WarmTrack prefetches the track that a packet of a kind is likely to join. Call it some time after WarmTracks.
func (q *Queue) WarmTrack(kind rtc.Kind) {
	if n := len(q.tracks); n > 0 {
		prefetch.Of(q.tracks[min(int(kind), n-1)])
	}
}
