package onair

import (
	"cmp"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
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
	// promptElsewhereAt is when one of those packets last came that a round trip showed to have met no queue.
	promptElsewhereAt clock.Time

	// lastReport is the last sender report of the audio. If the timestamps had fallen behind the sender's clock at a recent report,
	// slip is by how much and slippedAt when. They may have stood still. But pion dates a report by the sending of its last packet,
	// so a queue inside it looks the same, and the packets in that queue then seem later than they are.
	lastReport rtc.Reading
	slip       time.Duration
	slippedAt  capture.SenderTime
}

// AudioReport takes each sender report of the audio, whose timestamps are in the ticks of a codec.
func (q *Queue) AudioReport(r rtc.Reading, codec rtc.Codec) {
	t, written := &q.ties, capture.SenderTimeAt(r.NTP.Time())
	elapsed := r.NTP.Time().Sub(t.lastReport.NTP.Time())
	if t.lastReport.NTP != 0 && elapsed <= 0 {
		return // Another has overtaken it.
	}
	if written.Sub(t.slippedAt) > room.UnboundedAge && len(q.tracks) == 0 {
		t.slip = 0
	}
	if slip := elapsed - codec.Time(int64(int32(r.Time-t.lastReport.Time))).Sub(0); t.lastReport.NTP != 0 && slip.Abs() > maxGain {
		t.slip, t.slippedAt = min(max(0, t.slip+slip), room.UnboundedAge), written
	}
	t.lastReport = r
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

// Moved takes the bounds of a packet that the speaker has sent to the other relay.
func (q *Queue) Moved(now clock.Time, b capture.Bounds) {
	if len(q.tracks) > 0 {
		q.ties.movedAt = min(cmp.Or(q.ties.movedAt, b.Capture), b.Capture)
	}
	if !b.Unbounded && now.Sub(b.Earliest()) <= PromptAge {
		q.ties.promptElsewhereAt = now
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

// dateBySender dates a track's entries by their times on the sender's clock.
func (q *Queue) dateBySender(t *track, c *Conditions) {
	var timed *entry              // the next entry that has such a time
	var sender capture.SenderTime // and the earliest that its own and later ones give it
	for i := range slices.Backward(t.entries) {
		e := &t.entries[i]
		var byNext capture.SenderTime
		if timed != nil {
			byNext = capture.Bounds{Sender: sender}.After(-e.until(timed)).Sender
		}
		if e.own.Sender == 0 && timed != nil && !e.silenceBefore(timed) {
			e.own.Sender = byNext // The packet came before its track's first report.
		}
		if e.own.Sender == 0 {
			continue
		}
		// A report that is dated by the sending makes the packets behind a queue seem too late. The next true report shows that.
		if timed, sender = e, e.own.Sender; byNext != 0 && byNext.Sub(sender) < 0 {
			sender = byNext
		}
		if e.state == report {
			q.dateReport(e)
		} else if q.ties.early.Sender != 0 {
			e.raise(q.ties.early.At(sender).Earliest().Add(-q.heldBySender(e, c)))
		}
	}
}

// dateReport narrows the upper bound on a report. The sender's clock may have stood still after the tie, so that dates no later report.
func (q *Queue) dateReport(e *entry) {
	late := q.ties.late
	if late.Sender == 0 || late.Sender.Sub(e.own.Sender) < 0 {
		return
	}
	if latest := max(e.earliest, late.At(e.own.Sender).Latest()); latest < e.latest {
		e.latest, q.backlogAt = latest, cmp.Or(q.backlogAt, e.arrived)
	}
}

// heldBySender returns by how much a lower bound from the early tie may be too late for a packet.
func (q *Queue) heldBySender(e *entry, c *Conditions) time.Duration {
	held := c.Encoding[kindOf(&e.Packet)] + q.ties.slip
	if !q.ties.exact {
		held += c.SenderQueue
	}
	return held
}
