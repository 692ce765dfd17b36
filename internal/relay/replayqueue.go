package relay

import (
	"cmp"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/relay/packetlog"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// When a mixer dies, its successors ask for a replay of every room at once. Replays therefore come last in a loop's step,
// and share one budget of time, however many trunks ask. journal/replay-share.md has the measurements.
const (
	// Replays take one part in replayShare of a loop's time. The budget that they do not use is saved up for at most
	// maxLateness, so one step spends at most 10 ms on them.
	replayShare = 4
	// A replay waits while its trunk has replayBacklog bytes unwritten, since live packets would queue behind it.
	replayBacklog = 2 << 20
	// All loops share a trunk. A replay of rank furtherParts waits while the trunk has furtherBacklog bytes unwritten. So as long as any
	// loop has first parts to send, it holds back the further parts of the other loops.
	furtherBacklog = replayBacklog / 4
	// The feeds must go on even if a loop stays late, or if live packets alone keep a trunk that full. So after each replayPatience, a late
	// loop spends one step's budget on replays, and a full trunk takes one turn.
	replayPatience = 200 * time.Millisecond
)

// A replayRank is the first key of the order of replays. Within a rank, the replay that reaches furthest back goes
// first, because its room's viewers will run dry first.
type replayRank uint8

const (
	forListeners replayRank = iota // speakers on another relay wait for it
	onTime                         // its room is not late, so its viewers must not stall at all
	firstPart                      // its room is late, and has not yet had enough for one part
	furtherParts                   // the rest of a late room's replay, or the copy of a log
)

// A replayQueue holds the subscriptions of one loop, on all trunks, whose replay has not ended.
type replayQueue struct {
	waiting  []*subscription
	unsorted bool
	// paidUpTo is the time at which the budget will have covered all replays so far.
	paidUpTo clock.Time
	// ran is when replays last had a step's budget, or none waited.
	ran clock.Time
}

// add queues a new subscription. A room that is on time needs no packet that is overdue.
func (q *replayQueue) add(now clock.Time, sub *subscription) {
	switch {
	case sub.scope.Forwarded():
		sub.rank = forListeners
	case sub.scope == trunk.Log:
		sub.rank = furtherParts
	case now.Sub(sub.since) < packetlog.Overdue && sub.scope != trunk.Backup:
		sub.rank = onTime
	default:
		sub.rank = firstPart
	}
	q.waiting, q.unsorted = append(q.waiting, sub), true
}

func byDeadline(a, b *subscription) int {
	return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.since, b.since))
}

// replay gives a turn to as many waiting replays as the budget allows. If the loop is late, only those that speakers wait for get one.
func (c *core) replay(now clock.Time, late bool) {
	q := &c.replays
	if len(q.waiting) == 0 {
		q.ran = now
		return
	}
	if late = late && now.Sub(q.ran) < replayPatience; !late {
		q.ran = now
	}
	if q.unsorted {
		slices.SortStableFunc(q.waiting, byDeadline)
		q.unsorted = false
	}
	q.paidUpTo = max(q.paidUpTo, now.Add(-maxLateness))
	q.waiting = slices.DeleteFunc(q.waiting, func(sub *subscription) bool {
		if sub.room.gone {
			sub.until = never
		}
		switch {
		case sub.ended:
			return true
		case sub.room.hasSuccessorOf(sub):
			sub.suspend()
			sub.to.batched = append(sub.to.batched, sub)
			return true
		case sub.reached == sub.until: // It waits for its mixer's progress.
			if sub.to.tickedAt == now {
				sub.reportCopies(now, sub.to)
			}
			return false
		case sub.scope == trunk.Log && sub.turnedAt >= sub.to.tickedAt: // With one turn for each tick, the other relay's disk keeps up.
			return false
		case q.paidUpTo > now, late && sub.rank != forListeners, !sub.to.takesReplay(now, sub.rank):
			return false
		}
		began, rank := c.driver.readClock(), sub.rank
		done := sub.replayTurn(now)
		sub.to.flushIfFull()
		q.paidUpTo, q.unsorted = q.paidUpTo.Add(replayShare*c.driver.readClock().Sub(began)), q.unsorted || sub.rank != rank
		return done
	})
	for _, s := range c.subscribers {
		s.flush()
	}
}

// takesReplay reports whether the trunk has room for a turn of a replay, or has had none for too long.
func (s *subscriber) takesReplay(now clock.Time, rank replayRank) bool {
	backlog, limit := s.pipe.backlog(), replayBacklog
	if rank == furtherParts {
		limit = furtherBacklog
	}
	if backlog >= maxBacklog || backlog >= limit && now.Sub(s.replayed) < replayPatience {
		return false
	}
	s.replayed = now
	return true
}

// replayTurn sends the next stretch of the replay, and reports whether the subscription is live now. The first stretch
// for a late room's mixer is only as long as a room that is on time may need, which suffices for one part.
func (s *subscription) replayTurn(now clock.Time) (live bool) {
	allowed, takenIn := s.until, s.room.core.watermark.Add(-s.room.core.lead)
	if onePart := s.since.Add(packetlog.Overdue); s.rank == firstPart && s.epoch != 0 && onePart < takenIn && !s.room.gone {
		s.until = min(allowed, onePart)
	}
	s.turnedAt = now
	sent := s.sendReplay(now)
	if s.until = allowed; sent {
		s.rank = furtherParts
	}
	if s.reached != never {
		return false
	}
	if s.stored = nil; s.scope != trunk.Copies {
		s.closed = nil
	}
	if to := s.to; s.scope.Forwarded() {
		to.prompt = append(to.prompt, s)
	} else {
		to.batched = append(to.batched, s)
	}
	s.room.core.counts[countReplayed]++
	return true
}

// sendReplay sends some of the replay, and reports whether it has now got as far as s.until.
func (s *subscription) sendReplay(now clock.Time) bool {
	switch {
	case s.scope == trunk.Log:
		if !s.exportLog(s.to) {
			return false
		}
	case s.epoch != 0:
		if !s.exportStored(now, s.to) {
			return false
		}
		s.exportClosed(s.to)
	case s.scope >= trunk.Peer:
		s.exportClosed(s.to)
	}
	s.export(now, s.to, true)
	s.reportCopies(now, s.to)
	s.reached = s.until
	s.sendWatermark(s.to)
	return true
}
