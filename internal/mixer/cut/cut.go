// Package cut decides when a part that is due may be cut, which is to say composed from the packets that have come.
// The mixer and the simulation both run [Awaited].
//
// A saved part never changes. So a part waits for each source (a relay's run) that may have some of its media. The wait for a
// live relay that the room relies on has no limit here: control ends it by moving the room. Any other source is waited for
// only for a grace period. What it delivers after that misses the mix, and is saved in its speakers' own tracks.
package cut

import (
	"math"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	// Silence is how long a trunk may bring nothing before its relay counts as silent.
	// A trunk ticks every 50 ms, and speakers give a relay up after as long as this.
	Silence = 300 * time.Millisecond
	// LiveGrace is how long a live feed may be delayed by a source that it can do without. A viewer's buffer is a little longer.
	LiveGrace = 1100 * time.Millisecond
	// EncoderGrace replaces LiveGrace for a source to which an encoder sends, since an encoder has no second relay.
	// Together with the part's own length, it is within the 3 s for which a failover may hold the feed.
	EncoderGrace = 2200 * time.Millisecond
	// ReplayGrace is how long a replay may take to come when many others are asked for at once.
	ReplayGrace = 4 * time.Second
	// RestartGrace is how long a feed waits for the only relay that has a part's media, if the feed is far behind already.
	RestartGrace = time.Minute
	// worthRestart is the least media for which a show that goes on without a relay may be held that long.
	worthRestart = RestartGrace / 2

	forever = time.Duration(math.MaxInt64)
)

// A Part is the next part that a room has to cut.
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

	// Watermark is the time up to which the source's relay has sent every packet that the mixer has asked for.
	Watermark clock.Time
	// Covered is the time up to which another relay has sent copies of the source's packets, or knows that the source got none.
	Covered clock.Time
	// Offers says that its relay is replaying a log which has the part's time.
	Offers bool
	// InUse says that a speaker was sending to the source at the end of what it has delivered. Encoder says that an encoder was.
	InUse, Encoder bool

	// Alive says that the source may still be receiving media: control has not marked its relay as down, or has no relay to replace it with.
	Alive bool
	// Removed says that the operator has given its relay up.
	Removed bool
	// Wiped says that its relay has since started on an empty folder or an old copy, and so cannot tell what the source had.
	Wiped bool
	// Quiet is for how long its relay's trunk has brought nothing.
	Quiet time.Duration
	// Late is how long the feed has been delayed by waiting for this source.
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

// Delivered reports whether the mixer has all of the source's packets for the part. Another relay's report of that
// counts only if the source's own relay is silent, or has delayed a live feed for longer than Silence.
func (s *Source) Delivered(p Part) bool {
	byProxy := s.Silent() || s.Late > Silence && !p.CatchingUp
	return s.Watermark >= p.Due || byProxy && s.Covered >= p.Due
}

// others sums up the other sources that a part needs, leaving out the silent ones.
type others struct {
	heard   bool // there is at least one
	primary bool // one is the primary
	inUse   bool // one has speakers
	offer   bool // one is replaying the part's time
	witness bool // one has had the room for as long as the part needs, and has delivered
}

func othersOf(s *Source, p Part, sources []Source) (o others) {
	for i := range sources {
		other := &sources[i]
		if mayHold := other.Site == "" || other.Site == s.Site; mayHold && other != s && p.Needs(other.Source) && !other.Silent() {
			o.heard = true
			o.primary = o.primary || other.Primary
			o.inUse = o.inUse || other.InUse
			o.offer = o.offer || other.Offers
			o.witness = o.witness || !other.Wiped && other.Watermark >= p.Due && other.From <= max(s.From, p.Since)
		}
	}
	return o
}

// inGrace reports whether a source that has not delivered is still worth the wait.
func (s *Source) inGrace(p Part, o others) bool {
	countedOn := s.To == 0 && s.Alive
	switch {
	case s.Site != "" && !p.CatchingUp: // Control cannot end this wait: it leaves a region that is cut off its relays.
		return countedOn && s.Late <= LiveGrace || s.To != 0 && !s.Silent() && s.Late <= 2*Silence
	case countedOn && !s.dispensable(p, o):
		return true
	case s.Encoder && s.Late <= EncoderGrace, countedOn && s.Late <= LiveGrace:
		return true
	case s.Silent():
		return s.Quiet <= s.silenceGrace(p, o)
	}
	return s.Late <= s.lagGrace(p, o)
}

// dispensable reports whether the source is a standby for which the feed must not wait without limit. Control keeps a standby for as long
// as anyone sends to it, even a faulty former primary. So control would never end the wait, and viewers would lose the other speakers.
func (s *Source) dispensable(p Part, o others) bool {
	watched := !p.CatchingUp && !p.Isolated
	return s.Site != "" || o.primary && (s.Led || o.inUse && watched)
}

// lagGrace returns how long the feed may be delayed by a source that is behind, but not silent.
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

// silenceGrace returns how long a source may have been silent, and still be waited for.
func (s *Source) silenceGrace(p Part, o others) time.Duration {
	lacking := p.CatchingUp && !o.offer
	replaced := o.primary && s.To != 0
	littleAtStake := replaced && s.To.Sub(p.Since) < worthRestart
	onlyCopy := s.Offers && !littleAtStake || !o.witness
	switch {
	case p.Isolated && !o.heard:
		return forever
	case lacking && onlyCopy:
		return RestartGrace
	case lacking: // Both of a room's relays keep all of it, so this one is unlikely to have more.
		return ReplayGrace
	case !o.heard:
		return 2 * Silence
	}
	return 0
}
