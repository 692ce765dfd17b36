package rtc

import "kiteline.dev/kiteline/internal/sys/prefetch"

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

// WarmCopy prefetches where the next packet will be copied to, if the stream has FEC. Call it some time after Warm.
func (r *Receiver) WarmCopy() {
	if r.recovery != nil {
		prefetch.Slice(r.recovery.slot(r.losses.newest + 1).bytes)
	}
}
