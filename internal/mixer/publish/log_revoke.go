package publish

import (
	"slices"

	"kiteline.dev/kiteline/internal/recording/commitlog"
)

// A log's commits compare no seats. Instead each tenure has a floor: the revision of the last revocation that may have been acknowledged.
// The claim reads it, and each confirmation raises it. A part that is added under older seats is refused, unless it is known to precede
// the revocations, and the room then waits for the seats. So a mixer that is slow to hear of a kick holds up only that room.

// Confirm promises that no part of a room that is added from now on ignores the seats that a question names. The parts that the
// publisher already has were composed before the answer, and so start before it. It reports false if the log is another publisher's.
//
// A room that lacks the question's tenure commits nothing but under a later claim, which reads the revocations. Its floor stays,
// since the question may be from a ledger that has gone back since, and name seats that will never come.
func (p *Publisher) Confirm(q commitlog.Question) bool {
	if q.Tenure.Log.Writer != p.writer {
		return false
	}
	if f := p.feeds[q.Room]; f != nil && f.tenure != nil && f.tenure.slot == q.Tenure.Slot {
		f.tenure.floor = max(f.tenure.floor, q.SeatsRev)
	}
	return true
}

func (c *logCommitter) admit(f *feedState) { c.refuseStale(f, len(f.parts)-1) }

func (c *logCommitter) review(*feedState) {}

// refuseStale has a room compose again from the first part, at an index or later, that ignores its floor.
func (c *logCommitter) refuseStale(f *feedState, from int) {
	t := f.tenure
	for i := from; t != nil && i < len(f.parts) && f.parts[i].SeatsRev < t.floor; i++ {
		if part := &f.parts[i]; f.seatsRev < t.floor || !f.seats.Permits(part.SeatsVersion, part.Position) {
			c.p.counts.Refused++
			f.parts = slices.Delete(f.parts, i, len(f.parts))
			c.p.resume(f, t.floor)
		}
	}
}
