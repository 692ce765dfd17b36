// Package cut decides when a part that is due may be cut. The mixer and the simulation both run [Awaited].
//
// A saved part never changes, so a part waits until each source that may have some of its media has delivered
// that. Control ends a wait for a live relay by moving the room. Any other source gets a grace, and what it
// delivers after that is saved in its speakers' tracks.
package cut

import (
	"math"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/room"
)

const (
	// Silence is how long a trunk may bring nothing before its relay counts as silent.
	// A trunk ticks every 50 ms, and speakers give a relay up after as long as this.
	Silence = 300 * time.Millisecond
	// LiveGrace is how late a live feed may become for a source that it can do without. A viewer's buffer is a little longer.
	LiveGrace = 1100 * time.Millisecond
	// EncoderGrace replaces it for an encoder's source, since an encoder has no other. With the part's
	// own length it is within the 3 s for which a failover may hold the feed.
	EncoderGrace = 2200 * time.Millisecond
	// ReplayGrace is how long a replay may take to come when many others are asked for at once.
	ReplayGrace = 4 * time.Second
	// RestartGrace is how long a feed that is far behind in any case waits for the only relay that has a part's media.
	RestartGrace = time.Minute

	forever = time.Duration(math.MaxInt64)
)

// A Part is a room's next.
type Part struct {
	// It needs the packets that reached the room's sources between Since and Due.
	Since, Due clock.Time
	// CatchingUp says that the feed is too far behind for a viewer to be following it.
	CatchingUp bool
	// Isolated says that the mixer lacks the ledger, or has only just got it back. Silence may then be its own fault.
	Isolated bool
}

// Needs reports whether a source may have media of the part.
func (p Part) Needs(s room.Source) bool { return s.To == 0 || s.From < p.Due && !s.Passed(p.Since) }

// A Source is what a mixer knows of one of a room's sources. Its durations leave out any pause of the mixer itself.
type Source struct {
	room.Source
	Primary bool

	// Watermark is up to when its relay has sent all that the mixer has asked for.
	Watermark clock.Time
	// Covered is up to when another relay has sent a copy of its packets, or knows that it got none.
	Covered clock.Time
	// Offers says that its relay is replaying a log which has the part's time.
	Offers bool
	// InUse says that somebody was sending to it as far as it has delivered, and Encoder that an encoder was.
	InUse, Encoder bool

	// Alive says that it may be taking in media, and that control sees no cause to fail it over, or no way.
	Alive bool
	// Removed says that the operator has given its relay up.
	Removed bool
	// Quiet is for how long its relay's trunk has brought nothing.
	Quiet time.Duration
	// Late is by how much the feed has been delayed for its sake.
	Late time.Duration
}

// Silent reports whether the mixer does not hear the source's relay.
func (s *Source) Silent() bool { return s.Removed || s.Quiet > Silence }

// A Set has a bit for each index in a list of sources.
type Set uint32

// Has reports whether the source at an index is in the set.
func (s Set) Has(i int) bool { return s&(1<<i) != 0 }

// Awaited returns the sources for which a part must still wait. It may be cut when there are none.
func Awaited(p Part, sources []Source) (awaited Set) {
	for i := range sources {
		if s := &sources[i]; p.Needs(s.Source) && !s.Removed && !s.Delivered(p) && s.inGrace(p, othersOf(s, p, sources)) {
			awaited |= 1 << i
		}
	}
	return awaited
}

// Delivered reports whether the part has all of the source's packets. A relay that is heard gets a moment to say so itself.
func (s *Source) Delivered(p Part) bool {
	byProxy := s.Silent() || s.Late > Silence && !p.CatchingUp
	return s.Watermark >= p.Due || byProxy && s.Covered >= p.Due
}

// others is what a part's other sources make up for.
type others struct {
	heard   bool // one of them is
	primary bool // the primary is heard
	inUse   bool // one that is heard has speakers
	offer   bool // one offers the part
	witness bool // one that had the room as early has sent all that it holds
}

func othersOf(s *Source, p Part, sources []Source) (o others) {
	for i := range sources {
		if other := &sources[i]; other != s && p.Needs(other.Source) && !other.Silent() {
			o.heard = true
			o.primary = o.primary || other.Primary
			o.inUse = o.inUse || other.InUse
			o.offer = o.offer || other.Offers
			o.witness = o.witness || other.Watermark >= p.Due && other.From <= max(s.From, p.Since)
		}
	}
	return o
}

// inGrace reports whether a source that has not delivered is still worth the wait.
func (s *Source) inGrace(p Part, o others) bool {
	countedOn := s.To == 0 && s.Alive
	switch {
	case countedOn && !s.dispensable(p, o):
		return true
	case s.Encoder && s.Late <= EncoderGrace, countedOn && s.Late <= LiveGrace:
		return true
	case s.Silent():
		return s.Quiet <= s.silenceGrace(p, o)
	}
	return s.Late <= s.lagGrace(p, o)
}

// dispensable reports whether the source is a standby that must not hold the feed. Control keeps a standby for as long
// as anyone sends to it, even one that has lost the primary's assignment for its faults, and viewers are owed the other speakers.
func (s *Source) dispensable(p Part, o others) bool {
	watched := !p.CatchingUp && !p.Isolated
	return o.primary && (s.Led || o.inUse && watched)
}

// lagGrace returns how late the feed may become for a source that is heard.
func (s *Source) lagGrace(p Part, o others) time.Duration {
	leads := s.To == 0 && !o.primary
	switch {
	case p.CatchingUp && !o.offer:
		return RestartGrace
	case p.CatchingUp || leads:
		return ReplayGrace
	case s.To != 0: // It may have been dismissed for being slow.
		return 2 * Silence
	}
	return LiveGrace
}

// silenceGrace returns for how long a source may have been silent.
func (s *Source) silenceGrace(p Part, o others) time.Duration {
	lacking := p.CatchingUp && !o.offer
	switch {
	case p.Isolated && !o.heard:
		return forever
	case lacking && (s.Offers || !o.witness):
		return RestartGrace
	case lacking: // Both of a room's relays keep all of it, so this one is unlikely to have more.
		return ReplayGrace
	case !o.heard:
		return 2 * Silence
	}
	return 0
}
