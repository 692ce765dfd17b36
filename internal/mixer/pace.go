package mixer

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// warmUp is how long a room's first part may take after it starts or resumes. That part starts a codec, and decodes
// each camera from its last keyframe.
const warmUp = 2 * time.Second

// A Pace measures how far a room has fallen behind for lack of CPU alone. A part is timed from when the relays have delivered it
// until it is encoded. Time beyond the part's own length adds to a deficit, and a quicker part pays some of that off. So a room that is
// behind because of a takeover, a relay or an outage has no deficit, as long as the mixer works faster than real time.
type Pace struct {
	deficit time.Duration
	began   clock.Time // the part that is under way, or 0
	warm    bool
}

// Begin notes that a part waits for nothing but the mixer.
func (p *Pace) Begin(now clock.Time) {
	if p.began == 0 {
		p.began = now
	}
}

// Resume notes that the room goes back to an earlier part, which is a first part again.
func (p *Pace) Resume() { p.began, p.warm = 0, false }

// Wait notes that the part waits for a relay after all.
func (p *Pace) Wait() { p.began = 0 }

// overrun returns the time that the present part has taken, less its length. For a first part that is within warmUp, it returns 0.
func (p *Pace) overrun(now clock.Time) time.Duration {
	if took := now.Sub(p.began); p.warm || took > warmUp {
		return took - feed.PartLength
	}
	return 0
}

// Finish notes that the part has been encoded.
func (p *Pace) Finish(now clock.Time) {
	if p.began != 0 {
		p.deficit = min(max(0, p.deficit+p.overrun(now)), longestFill)
	}
	p.began, p.warm = 0, true
}

// Behind returns the deficit, with what the present part has added so far.
func (p *Pace) Behind(now clock.Time) time.Duration {
	if p.began == 0 {
		return p.deficit
	}
	return p.deficit + max(0, p.overrun(now))
}

// A Majority finds the median lateness of the rooms of one kind, so that one costly room does not make its mixer look overloaded.
type Majority struct {
	rooms  int
	behind []time.Duration // of those that are
}

// Add counts a room that is so far behind.
func (m *Majority) Add(behind time.Duration) {
	if m.rooms++; behind > 0 {
		m.behind = append(m.behind, behind)
	}
}

// Lateness returns the median.
func (m *Majority) Lateness() time.Duration {
	if 2*len(m.behind) <= m.rooms {
		return 0
	}
	slices.Sort(m.behind)
	return m.behind[len(m.behind)-1-m.rooms/2]
}
