package capture

import (
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/prefetch"
)

// Warm prefetches what a packet of a kind is dated by. It changes no result.
func (c *Connection) Warm(kind rtc.Kind) {
	if c == nil { // Without this, the compiler would read c to check that.
		return
	}
	prefetch.Of(&c.tracks[kind])
	other := &c.tracks[rtc.Kinds-1-kind]
	prefetch.Fields(&other.started, &other.heard)
	prefetch.Fields(&c.layers, &c.expectsExact)
}

// WarmForRTCP prefetches what every RTCP datagram touches, even one with no report. It changes no result.
func (c *Connection) WarmForRTCP() {
	if c == nil { // Without this, the compiler would read c to check that.
		return
	}
	prefetch.Of(&c.tracks[rtc.Audio].heard)
	prefetch.Of(&c.idleAt)
}

// WarmForTick prefetches what says whether the sender is to be probed. It changes no result.
func (c *Connection) WarmForTick() {
	if c == nil { // Without this, the compiler would read c to check that.
		return
	}
	for kind := range c.tracks {
		prefetch.Fields(&c.tracks[kind].converged, &c.tracks[kind].heard)
	}
	prefetch.Of(&c.layers)
	prefetch.Of(&c.resumedAt)
}
