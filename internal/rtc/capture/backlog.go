package capture

import (
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// A sender that has stalled may answer our checks first, and only then send what it has captured meanwhile. No round trip shows
// such a backlog. Its pace does: each frame has waited less than the one before.

// paceProof is how much media must come without gaining over rttJitter on the clock, to show that no backlog is draining.
// A keyframe or a busy moment can hold up the draining, and for longer the slower that is. So a track that has gained more must
// keep its pace for as long, up to maxPaceProof, and up to holdUp times as long as it took to gain that.
const (
	paceProof, maxPaceProof = 200 * time.Millisecond, time.Second
	holdUp                  = 4
)

// A pace follows by how much a track's frames gain on the clock.
type pace struct {
	transit, media clock.Time    // of the last frame that gained
	gained         time.Duration // in all
	begun          clock.Time    // the first frame's arrival
	even           bool
}

func (p *pace) take(transit, media clock.Time) {
	if gain := p.transit.Sub(transit); p.begun == 0 {
		*p = pace{transit: transit, media: media, begun: transit + media}
	} else if gain > rttJitter {
		p.transit, p.media, p.gained, p.even = transit, media, p.gained+gain, false
	}
	took := (p.transit + p.media).Sub(p.begun)
	p.even = p.even || media.Sub(p.media) >= max(paceProof, min(p.gained, holdUp*took, maxPaceProof))
}

// Draining reports whether a track's latest frames may be from a backlog in their sender, and so be older than any round trip says.
func (c *Connection) Draining(ssrc uint32) bool {
	t := c.trackOf(ssrc)
	return !t.pace.even && (!t.exact || !t.converged)
}
