package room

import (
	"math"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// Never is the end of an on-air interval that goes on.
const Never = clock.Time(math.MaxInt64)

// A Verdict says whether a packet was captured while its speaker was on air. The zero Verdict is Unverified.
// Verdicts are ordered, so max combines those that separate sets of intervals give for one packet.
type Verdict int8

const (
	// OffAir media was surely captured outside every on-air interval. It is dropped.
	OffAir Verdict = iota - 1
	// Unverified media may have been captured on either side of an interval's edge. It goes to the room's quarantine.
	Unverified
	// OnAir media was surely captured within one on-air interval. Only such media is forwarded, mixed or put in a track.
	OnAir
)

func (v Verdict) String() string { return [...]string{"off_air", "unverified", "on_air"}[v-OffAir] }

// An Interval is a time for which a speaker's audio or video was on air. A node knows each of its edges only within
// bounds, because its news of a change takes time, and because clocks differ.
type Interval struct {
	// The speaker was surely on air from From up to To. To is Never while the interval goes on.
	From, To clock.Time
	// The interval began no earlier than EarliestFrom, and ended no later than LatestTo.
	EarliestFrom, LatestTo clock.Time
}

// AllTime is the Interval for a caller that may have missed any interval. No packet is OffAir by it, and none is OnAir.
var AllTime = Interval{EarliestFrom: -Never, LatestTo: Never}

// Edges returns i. It lets [Judge] take any type that embeds an Interval.
func (i Interval) Edges() Interval { return i }

// Judge gives the verdict on a packet that was captured between two times, of which earliest is 0 if it is unknown.
// Relays, mixers and stores all go by it.
//
// The packet is OnAir if its bounds lie within one of the intervals, and within is then the index of the last such interval.
// The packet is OffAir if its bounds touch none, so the caller must pass every interval that they could touch. A caller that may have
// missed or forgotten intervals passes one more, with no From and To, whose EarliestFrom and LatestTo cover the time in doubt.
func Judge[I interface{ Edges() Interval }](earliest, latest clock.Time, intervals ...I) (verdict Verdict, within int) {
	verdict, earliest = OffAir, min(earliest, latest)
	for i := len(intervals) - 1; i >= 0; i-- {
		switch in := intervals[i].Edges(); {
		case in.From <= earliest && latest < in.To:
			return OnAir, i
		case in.EarliestFrom <= latest && earliest < max(in.To, in.LatestTo):
			verdict = Unverified
		}
	}
	return verdict, -1
}
