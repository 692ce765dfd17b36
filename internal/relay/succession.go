package relay

import (
	"slices"

	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A mixer subscribes only after it has claimed the room, and from then on no earlier mixer can commit. So the relay stops exporting to the
// earlier mixers, which are usually dead. We suspend their subscriptions and do not refuse them. A mixer takes a refusal to mean that the
// relay has no media, whereas a watermark that stands still makes it wait.

// hasSuccessorOf reports whether a mixer with a later epoch than sub's is subscribed. The ledger must name that mixer too. A ledger that
// was rolled back gives out lower epochs than a paused mixer, or a relay that is cut off, may remember.
func (s *roomState) hasSuccessorOf(sub *subscription) bool {
	named := s.spec.mixerEpoch
	return sub.epoch != 0 && sub.epoch < named &&
		slices.ContainsFunc(s.subscriptions, func(other *subscription) bool { return other.epoch == named })
}

// suspend drops the subscription's cursors. If the successor leaves, the subscription goes on with a new replay.
func (s *subscription) suspend() {
	s.leaveRoom()
	s.suspended, s.cursors, s.closed, s.stored, s.until = true, nil, nil, nil, never
}

// followSuccession suspends a live subscription that has a successor, and starts anew one that has lost its successor.
func (s *subscriber) followSuccession(now clock.Time, sub *subscription) {
	switch succeeded := sub.room.hasSuccessorOf(sub); {
	case succeeded && !sub.suspended:
		s.say(trunk.Message{Kind: trunk.Reached, ID: sub.id, Source: sub.sentAsSource, UpTo: s.ticked})
		sub.suspend()
	case !succeeded && sub.suspended:
		s.resubscribe(now, sub)
	}
}
