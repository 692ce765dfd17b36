package scenario

import (
	"cmp"
	"time"
)

// A Link says what a network does to packets, in each direction on its own, and how wrong the clock behind it is.
// The zero Link is perfect.
type Link struct {
	Loss        float64       `yaml:"loss"`      // the share of packets that is lost
	Burst       float64       `yaml:"burst"`     // the mean length of a run of losses; zero makes them independent
	Delay       time.Duration `yaml:"delay"`     // one way
	Jitter      time.Duration `yaml:"jitter"`    // a uniform extra delay, which may reorder
	Duplicate   float64       `yaml:"duplicate"` // the share of packets that arrives twice
	Kbps        float64       `yaml:"kbps"`      // a cap on the rate, behind a queue of 200 ms; zero is none
	Outage      Outage        `yaml:"outage"`
	Stall       Outage        `yaml:"stall"`        // an outage after which the link delivers all that it has held, in order
	RebindEvery time.Duration `yaml:"rebind_every"` // how often the source port changes; zero is never
	ClockOffset time.Duration `yaml:"clock_offset"` // the speaker's clock is off by up to this, either way
	ClockPPM    float64       `yaml:"clock_ppm"`    // and drifts by up to this, either way
}

// An Outage is a recurring time in which a link carries nothing. The zero Outage never happens.
type Outage struct {
	Every time.Duration `yaml:"every"`
	For   time.Duration `yaml:"for"`
}

// Break returns the link's outage or its stall. It has at most one of them, and time limits take them alike.
func (l Link) Break() Outage { return cmp.Or(l.Outage, l.Stall) }

// A Class says what is promised to a client on a link.
type Class uint8

// The classes of link, from the best to the worst.
const (
	Good  Class = iota // every promise holds
	Poor               // most of the sound and half of the pictures get through
	Worse              // nothing is promised, except to be back soon after an outage, and the feed to a [Link.Long]
)

func (c Class) String() string { return [...]string{"good", "poor", "worse"}[c] }

// Class returns the best class whose limits the link keeps.
func (l Link) Class() Class {
	switch {
	case l.Break() != Outage{} || l.Kbps > 0:
		return Worse
	case l.Loss <= 0.05 && l.Burst == 0 && l.Delay <= 40*time.Millisecond && l.Jitter <= 20*time.Millisecond:
		return Good
	case l.Loss <= 0.15 && l.Burst <= 5 && l.Delay <= 90*time.Millisecond && l.Jitter <= 80*time.Millisecond:
		return Poor
	}
	return Worse
}

// Long reports whether the link is clean but far, as across an ocean. Its speaker is promised a place in the feed, and nothing else.
func (l Link) Long() bool {
	clean := l.Loss <= 0.01 && l.Burst == 0 && l.Jitter <= 40*time.Millisecond
	unlimited := l.Break() == Outage{} && l.Kbps == 0
	return clean && unlimited && l.Delay > 90*time.Millisecond && l.Delay <= 450*time.Millisecond
}
