package rtc

import "kiteline.dev/kiteline/internal/prefetch"

// WarmToOpen prefetches the key that opens a protocol's datagrams.
func (c *Cipher) WarmToOpen(p Protocol) {
	prefetch.Slice(c.sources)
	if p == RTP {
		c.openRTP.memory.Ask()
	} else {
		c.openRTCP.memory.Ask()
	}
}

// WarmToSeal prefetches the key that seals media.
func (c *Cipher) WarmToSeal() { c.sealRTP.memory.Ask() }

// Warm prefetches what the next packet will be checked against.
func (r *Receiver) Warm() {
	prefetch.Slice(r.losses.gaps)
	prefetch.Of(r.recovery)
}
