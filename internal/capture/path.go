package capture

import "time"

const (
	// maxPath is the longest round trip whose speaker is mixed: 1 s, and 20 ms for the drift between two echoes.
	maxPath = 1020 * time.Millisecond
	// A queue grows and drains, and a path does not. So a path's length is known once pathSamples
	// round trips in a row have been within pathJitter of each other, and of the quickest ever.
	pathSamples = 6
	pathJitter  = 100 * time.Millisecond
)

// A path is what a connection's round trips take without a queue. The first is
// the DTLS handshake, which ends before any of the speaker's media can queue.
type path struct {
	least   time.Duration // of all round trips
	longest time.Duration // of the present run
	run     int
}

// measure takes in a round trip. A slow one casts no doubt on a length that is known, but a much quicker one does.
func (p *path) measure(rtt time.Duration) {
	if p.least = min(p.least, rtt); p.run < pathSamples {
		p.run, p.longest = p.run+1, max(p.longest, rtt)
	}
	if p.longest-p.least > pathJitter {
		p.run, p.longest = 0, 0
	}
}

// long reports whether the path is known to be longer than a poor link's.
func (p *path) long() bool { return p.run == pathSamples && p.least > longRTT }

// explains reports whether a long path, and no queue, is why some bounds are so wide.
func (p *path) explains(width time.Duration) bool {
	return p.long() && max(width, p.least) <= min(p.least+2*rttJitter, maxPath)
}

// measurePath takes in a round trip. If that casts doubt on a long path, it does on the bounds that the path explained.
func (c *Connection) measurePath(rtt time.Duration) {
	wasLong := c.path.long()
	if c.path.measure(rtt); wasLong && !c.path.long() {
		for t := range c.all() {
			t.converged = t.converged && t.offset.width() <= longRTT+2*rttJitter
		}
	}
}
