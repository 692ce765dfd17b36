package mixer

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
)

const (
	partLength = feed.SegmentDuration / feed.PartsPerSegment
	// warmUp is how long a room's first part may take after it starts or resumes. That part starts a codec, and decodes
	// each camera from its last keyframe.
	warmUp = 2 * time.Second
)

// A pace measures how far a room has fallen behind for lack of CPU alone. A part is timed from when the relays have delivered it
// until it is encoded. Time beyond the part's own length adds to a deficit, and a quicker part pays some of that off. So a room that is
// behind because of a takeover, a relay or an outage has no deficit, as long as the mixer works faster than real time.
type pace struct {
	deficit time.Duration
	began   clock.Time // the part that is under way, or 0
	warm    bool
}

// begin notes that a part waits for nothing but the mixer.
func (p *pace) begin(now clock.Time) {
	if p.began == 0 {
		p.began = now
	}
}

// overrun returns the time that the present part has taken, less its length. For a first part that is within warmUp, it returns 0.
func (p *pace) overrun(now clock.Time) time.Duration {
	if took := now.Sub(p.began); p.warm || took > warmUp {
		return took - partLength
	}
	return 0
}

// finish notes that the part has been encoded.
func (p *pace) finish(now clock.Time) {
	if p.began != 0 {
		p.deficit = min(max(0, p.deficit+p.overrun(now)), longestFill)
	}
	p.began, p.warm = 0, true
}

func (p *pace) behind(now clock.Time) time.Duration {
	if p.began == 0 {
		return p.deficit
	}
	return p.deficit + max(0, p.overrun(now))
}

// A majority finds the median lateness of the rooms of one kind, so that one costly room does not make its mixer look overloaded.
type majority struct {
	rooms  int
	behind []time.Duration // of those that are
}

func (m *majority) add(behind time.Duration) {
	if m.rooms++; behind > 0 {
		m.behind = append(m.behind, behind)
	}
}

func (m *majority) lateness() time.Duration {
	if 2*len(m.behind) <= m.rooms {
		return 0
	}
	slices.Sort(m.behind)
	return m.behind[len(m.behind)-1-m.rooms/2]
}
