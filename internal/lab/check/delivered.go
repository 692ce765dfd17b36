package check

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/rtc"
)

// What a stalled link delivers is too late for most listeners, so only the link itself can say that a relay had it.

var keptDelivered = clause{"kept", "every frame on air that a stalling link delivered to a live relay is in the feed or a track"}

// Speech that a relay's socket drops reaches no listener either.

var keptUnheard = clause{"kept", "all audio on air that a link delivered to a live relay is in the feed, a track or the quarantine"}

// goingOnAir is how long after the answer to a join or an unmute a relay may doubt that a frame is later, beside three round trips.
const goingOnAir = 700 * time.Millisecond

// datingTime is how long a relay needs a speaker after their backlog has drained.
const datingTime = 2 * time.Second

// lastDrained returns when a speaker's link last delivered audio that had met no stall.
func lastDrained(who *record.Speaker) (last record.Time) {
	for _, frames := range who.Deliveries {
		for number, at := range frames[rtc.Audio].All() {
			if at-who.Captured[rtc.Audio].At(number) < goingOnAir {
				last = max(last, at)
			}
		}
	}
	return last
}

// A deliveryRule says which of a speaker's delivered frames are far enough from the edges of their on-air intervals for a relay to date.
type deliveryRule struct {
	captured, dark record.Spans
	until          record.Time // of their arrival
}

func (r deliveryRule) covers(kind rtc.Kind, captured, arrived record.Time) bool {
	return arrived < r.until && r.captured.Has(captured) && (kind == rtc.Audio || !r.dark.Has(captured))
}

func (s *study) deliveriesDue(index int) deliveryRule {
	who, tally := s.record.Speakers[index], &s.room.Speakers[index]
	doubtful := tally.rebinding() // A relay takes nothing from a new port until that has passed an ICE check.
	for _, on := range tally.Intervals {
		doubtful = append(doubtful, record.Span{From: on.From, To: on.Granted + goingOnAir + 6*(who.Link.Delay+who.Link.Jitter)})
	}
	// A speaker hangs up on losing their seat. If their link still has a backlog then, nothing dates the part that came.
	drained := lastDrained(who) - datingTime
	return deliveryRule{s.keptTimes(index).Without(doubtful...), tally.Dark, max(tally.Seated.To, min(drained, s.room.Closed))}
}

// delivered returns, for each relay, what it was handed of a speaker's frames on air that the feed lacks and no listener received.
func (s *study) delivered(index int, due deliveryRule) map[string]*debt {
	return s.deliveredDebts(index, keptDelivered, due.covers)
}

// unheard is delivered for a link that does not stall. It leaves out video, which an overloaded relay may shed.
func (s *study) unheard(index int, due deliveryRule) map[string]*debt {
	return s.deliveredDebts(index, keptUnheard, func(kind rtc.Kind, captured, arrived record.Time) bool {
		return kind == rtc.Audio && due.covers(kind, captured, arrived)
	})
}

// deliveredDebts returns, for each relay, the frames that it was handed, that a clause demands, and that are neither in the feed
// nor owed already because a listener received them.
func (s *study) deliveredDebts(index int, c clause, demands func(kind rtc.Kind, captured, arrived record.Time) bool) map[string]*debt {
	who, tally := s.record.Speakers[index], &s.room.Speakers[index]
	debts := map[string]*debt{}
	for relay, frames := range who.Deliveries {
		d, checked := &debt{Unseen: tally.Owed.Unseen, Stalls: stallsOf(who, s.judged.To), MayBeQuarantined: c != keptDelivered}, 0
		for kind := range rtc.Kind(rtc.Kinds) {
			for number, at := range frames[kind].All() {
				if !demands(kind, who.Captured[kind].At(number), at) {
					continue
				}
				checked++
				heard := min(tally.Owed.Captured[kind].At(number), tally.EdgesHeard.Captured[kind].At(number)) != record.Never
				if !heard && s.mixed[who.ID][kind].At(number) == record.Never {
					d.owe(who, kind, number, at)
					debts[relay] = d
				}
			}
		}
		s.checked(c, checked)
	}
	return debts
}

// stallsOf returns the stalls of a speaker's link that begin before a time, each with the time that the speaker has to be back.
func stallsOf(who *record.Speaker, until record.Time) []record.Span {
	stalls := comebackTimes(who, record.Span{To: until + who.Link.Break().For})
	for i := range stalls {
		stalls[i].From -= who.Link.Break().For
	}
	return stalls
}

// missedBy reports whether a fault of a relay excuses a frame, given the span from its capture to its arrival there, and when its
// connection was offered. Only the process that ran at the offer has the keys.
// It also excuses what [judgment.diedWithItsRelay] does. leftBy says until when a speaker may go on sending to a relay that has failed.
// A relay that is only short of CPU may give up video, but no audio.
func (j *judgment) missedBy(r *roomTally, relay string, kind rtc.Kind, way record.Span, offered record.Time, leftBy deadline) bool {
	arrival := record.Span{From: way.To - j.run.ClockError, To: way.To + j.run.ClockError}
	return slices.ContainsFunc(j.faults, func(f fault) bool {
		if !slices.Contains(f.Nodes, relay) || !f.excuses() || kind == rtc.Audio && f.Do.TakesCPU() {
			return false
		}
		// While no other relay can be had, a speaker has nowhere else to send.
		unavoidable := way.From-j.run.ClockError <= leftBy(f) || j.outages.Has(way.From)
		if f.Do.Kills() {
			return unavoidable && f.lasts().Touches(record.Span{From: offered, To: way.To}) || j.tookAlong(r, f, relay, arrival)
		}
		return unavoidable && !f.sparesSpeakers() && f.lasts().Touches(arrival)
	})
}

// A deadline returns by when something must have followed a fault.
type deadline func(fault) record.Time

func neverDue(fault) record.Time { return record.Never }

// leftBy returns when a speaker must have left a relay that failed. If their link stalls first, they cannot until it is back.
func (d *debt) leftBy(f fault) record.Time {
	move := record.Span{From: f.onset(), To: f.frames().To}
	due := move.To
	for _, stall := range d.Stalls {
		if stall.Touches(move) {
			due = max(due, stall.To)
		}
	}
	return due
}
