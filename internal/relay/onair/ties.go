package onair

import (
	"cmp"
	"slices"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// Nothing follows the last packets on a connection that its speaker has left in a stall. This file dates those by what the same
// client sends on another connection, and by the sender reports that the relay asks for.

// ties relate the sender's own clock to the relay's. Each is the bounds on a moment whose time on the sender's clock is known.
type ties struct {
	// early gives lower bounds. Of the ties since earlyAt, it puts the sender's clock earliest, since a queue inside
	// the sender makes a packet seem newer than it is.
	early   capture.Bounds
	earlyAt clock.Time
	exact   bool // a sender report within a round trip is among those ties, so no such queue is
	// late gives upper bounds. Only a report can, since a packet's time on the sender's clock is too early
	// if its timestamps have stood still since the last report.
	late capture.Bounds
	// movedAt is the earliest capture time of what the speaker has sent to the other relay while packets waited here, or 0.
	movedAt clock.Time
}

// PacketElsewhere takes the bounds of a packet that the same named client has sent on another connection.
func (q *Queue) PacketElsewhere(now clock.Time, b capture.Bounds) {
	if b.Unbounded || b.Sender == 0 {
		return
	}
	t := &q.ties
	if now.Sub(t.earlyAt) > room.LongestStall {
		t.exact = false
	} else if b.Earliest() >= t.early.At(b.Sender).Earliest() {
		return
	}
	t.early, t.earlyAt = b, now
}

// ReportElsewhere takes a sender report that the same named client has sent on another connection, and the time by which it arrived.
func (q *Queue) ReportElsewhere(arrived clock.Time, written capture.SenderTime) {
	q.ties.late = capture.Bounds{Capture: arrived, Sender: written}
}

// FreshReport takes the bounds on when a sender report was written that came on this connection within a round trip.
func (q *Queue) FreshReport(now clock.Time, written capture.Bounds) {
	q.PacketElsewhere(now, written)
	q.ties.late, q.ties.exact = written, true
}

// Moved takes the capture time of a packet that the speaker has sent to the other relay.
func (q *Queue) Moved(captured clock.Time) {
	if len(q.tracks) > 0 {
		q.ties.movedAt = min(cmp.Or(q.ties.movedAt, captured), captured)
	}
}

// dateByMove dates the tracks that end, by their own bounds, just where the other relay's packets begin.
// Their timestamps have then not stood still, so their own upper bounds hold.
func (q *Queue) dateByMove() {
	movedAt := q.ties.movedAt
	if slices.ContainsFunc(q.tracks, func(t *track) bool { return t.newest.own.Capture.Sub(movedAt) > capture.MaxFrameGap }) {
		return // The speaker has come back since, and another track's end may match by chance.
	}
	for _, t := range q.tracks {
		if movedAt.Sub(t.newest.own.Capture) > capture.MaxFrameGap {
			continue
		}
		for i := range t.entries {
			e := &t.entries[i]
			noSlip := (t.newest.own.Capture.Sub(e.own.Capture) - e.until(&t.newest)).Abs() <= maxGain
			if e.waits() && noSlip && e.own.Capture < movedAt {
				e.latest = min(e.latest, e.own.Latest())
			}
		}
	}
}

// shareSenderTime gives a time on the sender's clock to the packets that came before their track's first sender report.
func (t *track) shareSenderTime() {
	var timed *entry // the next entry that has such a time
	for i := range slices.Backward(t.entries) {
		if e := &t.entries[i]; e.own.Sender != 0 {
			timed = e
		} else if timed != nil && !e.silenceBefore(timed) {
			e.own.Sender = timed.own.After(-e.until(timed)).Sender
		}
	}
}

// dateBySender dates a track's entries by their times on the sender's clock.
func (q *Queue) dateBySender(t *track, c *Conditions) {
	early, late := q.ties.early, q.ties.late
	t.shareSenderTime()
	for i := range t.entries {
		switch e := &t.entries[i]; {
		case e.own.Sender == 0:
		case e.state == report:
			// The sender's clock may have stood still after the tie, so the tie dates no later report.
			if late.Sender == 0 || late.Sender.Sub(e.own.Sender) < 0 {
				continue
			}
			if latest := max(e.earliest, late.At(e.own.Sender).Latest()); latest < e.latest {
				e.latest, q.backlogAt = latest, cmp.Or(q.backlogAt, e.arrived)
			}
		case early.Sender != 0:
			held := c.Encoding[kindOf(&e.Packet)]
			if !q.ties.exact {
				held += c.SenderQueue
			}
			e.raise(early.At(e.own.Sender).Earliest().Add(-held))
		}
	}
}
