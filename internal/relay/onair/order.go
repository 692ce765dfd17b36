package onair

import (
	"cmp"
	"slices"

	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A round trip bounds the age of a first transmission only. A packet that is resent, overtaken, or rebuilt from RED or FEC may be of any
// age, and we call all of those repairs. But a track is captured in the order of its sequence numbers, so the packet before a repair dates
// it. The packet after it cannot do that alone, since the timestamps may have stood still in between.

// maxGaps bounds how many gaps in its sequence numbers a track remembers. An older gap's repairs are dated as if nothing preceded them.
const maxGaps = 64

// A step is what was known of a packet when it arrived.
type step struct {
	seq      int64
	media    clock.Time
	earliest clock.Time
	// due is its arrival. For a repair, it is when the packet would have come at the pace of the packet before it.
	due clock.Time
	// forward is a repair's lower bound by what came before it alone. It is too late only if the timestamps have jumped ahead since.
	forward clock.Time
	evident
}

// A gap is the packets on both sides of some that were missing.
type gap struct{ before, after step }

// An order dates the repairs of one track.
type order struct {
	newest step // the packet with the highest sequence number; its due is 0 before the first
	gaps   []gap
}

// take returns what is known of an arriving packet, given what would be if it were a first transmission, and whether it is a repair.
func (o *order) take(p *trunk.Packet, a *Arrival, own step) (_ step, repair bool) {
	started := o.newest.due != 0
	if started && p.Seq <= o.newest.seq {
		return o.fill(a, own), true
	}
	if a.Repair {
		own = o.newest.lead(a, own)
	}
	if started && p.Seq > o.newest.seq+1 {
		o.gaps = append(o.gaps[max(0, len(o.gaps)+1-maxGaps):], gap{o.newest, own})
	}
	o.newest = own
	return own, a.Repair
}

// fill dates a packet that belongs in a gap. Timestamps that jump ahead make the date from the packet before it too late, so the packet
// after the gap must agree.
func (o *order) fill(a *Arrival, own step) step {
	for _, g := range slices.Backward(o.gaps) {
		if g.before.seq < own.seq && own.seq < g.after.seq {
			own.earliest = min(own.earliest, max(g.before.earliest, g.after.earliest.Add(own.media.Sub(g.after.media))))
			return g.before.lead(a, own)
		}
	}
	return new(step).lead(a, own)
}

// learn takes the narrowed bounds of a track's entries, so that they date repairs which come after those entries have left.
func (o *order) learn(entries []entry) {
	raise := func(s *step) {
		i, found := slices.BinarySearchFunc(entries, s.seq, func(e entry, seq int64) int { return cmp.Compare(e.Seq, seq) })
		if found && entries[i].state != report && !entries[i].disputed {
			s.earliest = max(s.earliest, entries[i].earliest)
		}
	}
	raise(&o.newest)
	for i := len(o.gaps) - 1; i >= 0 && o.gaps[i].after.seq >= entries[0].Seq; i-- {
		raise(&o.gaps[i].before)
		raise(&o.gaps[i].after)
	}
}

// lead dates a repair by s, which is the last packet before it that arrived, or zero.
func (s *step) lead(a *Arrival, repair step) step {
	if s.due == 0 {
		repair.earliest, repair.forward, repair.evident = min(repair.earliest, a.Connected), max(a.Connected, a.ByOpeningReport), evident{}
		if a.Repair {
			repair.due = a.Connected
		}
		return repair
	}
	apart := max(0, repair.media.Sub(s.media))
	repair.earliest, repair.forward = min(repair.earliest, s.earliest.Add(apart)), max(s.earliest, s.forward).Add(apart)
	repair.due, repair.evident = min(repair.due, s.due.Add(apart)), evident{s.unqueued.Add(apart), s.probed}
	return repair
}
