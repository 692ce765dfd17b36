package capture

import (
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	// maxPath is the longest round trip whose speaker is mixed: 1 s, and 20 ms for the drift between two round trips.
	maxPath = 1020 * time.Millisecond
	// A queue grows and drains, and a path does not. So a path's length is known once pathSamples
	// round trips in a row have been within pathJitter of each other, and of the quickest ever.
	pathSamples = 6
	pathJitter  = 100 * time.Millisecond

	// Frames whose bounds are no wider than safeWidth are mixed within 300 ms of their capture, even if all of that is a queue on the way up.
	safeWidth = 520 * time.Millisecond
	// An uplink may lose one packet in tolerableLoss without counting as full. It counts as full once it has lost fullLosses packets beyond
	// that rate, and until enough good packets have made up for those. The count of excess losses is capped at maxLosses.
	tolerableLoss, fullLosses, maxLosses = 25, 3, 12
	// A connection that was set up while its speaker was already sending may have measured a queue. Its uplink counts as full if it has any
	// excess loss during its first lossProbation of media.
	lossProbation = time.Second
)

// A path estimates a connection's RTT without queues, which we call the path's length. The first sample is the DTLS handshake, which ends
// before any of the speaker's media can queue.
type path struct {
	least   time.Duration // the shortest of all round trips
	longest time.Duration // the longest in the present run of similar round trips
	run     int
}

// measure takes in a round trip. Once the length is known, a slower round trip does not change it, but a much
// quicker one restarts the measurement.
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

// measurePath takes in a round trip. If that shows a supposedly long path to have been a queue, the tracks with wide
// bounds lose their convergence.
func (c *Connection) measurePath(rtt time.Duration) {
	wasLong := c.path.long()
	if c.path.measure(rtt); wasLong && !c.path.long() {
		for t := range c.all() {
			t.converged = t.converged && t.offset.width() <= longRTT+2*rttJitter
		}
	}
}

// An uplink tells a long path from a queue that has stood since before the handshake. A standby's connection meets such a queue if
// the speaker sends more than their link carries. A queue stands only because it is full, and a full queue drops packets, so the
// sign that we look for is loss.
type uplink struct {
	expected, lost int64 // at the last report
	excess         int64 // losses beyond the tolerable, in units of 1/tolerableLoss packets
	full           bool
	provenAt       clock.Time // the end of its probation
}

// Losses takes in how many packets of all tracks have been expected so far, and how many of those did not come at their first sending.
// It is to be called at least twice a second while media comes.
func (c *Connection) Losses(now clock.Time, expected, lost int64) {
	u := &c.uplink
	u.excess = min(max(0, u.excess+(lost-u.lost)*tolerableLoss-(expected-u.expected)), maxLosses*tolerableLoss)
	u.expected, u.lost = expected, lost
	u.full = u.excess >= fullLosses*tolerableLoss || (u.full || now < u.provenAt) && u.excess > 0
}

// mayHideQueue reports whether bounds are so wide that a queue in them would matter, and the uplink has not been seen to be free of one.
func (c *Connection) mayHideQueue(now clock.Time, width time.Duration) bool {
	return max(width, c.path.least) > safeWidth && (c.uplink.full || now < c.uplink.provenAt)
}
