package speaker

import (
	"cmp"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

const (
	// joinSpread is the longest that a joining speaker puts off its offer to the standby,
	// which it makes sooner once it is on air or finds the primary out of reach.
	joinSpread = 1500 * time.Millisecond
)

// place starts a connection to each relay that we have none to. When a relay fails, thousands of
// speakers hear of the next at once, so each offers in its turn, whose length control sets.
func (s *speaker) place(now clock.Time, relays api.Relays) {
	joining := len(s.conns) == 0
	if c := s.connection(relays.Primary); c != nil && relays.Primary != s.relays.Primary && !s.Stock {
		c.promoted(now)
	}
	s.relays = relays
	turn := time.Duration(relays.TurnMS) * time.Millisecond
	for _, assignment := range [...]room.Assignment{relays.Primary, relays.Standby} {
		switch c := s.connection(assignment); {
		case assignment.Vacant():
		case c != nil && assignment == relays.Primary:
			c.shortenTurns(now, turn)
		case c != nil:
		case joining && assignment == relays.Primary:
			s.firstChoice, s.conns = assignment, append(s.conns, newConnection(s, assignment, now))
		case joining:
			s.conns = append(s.conns, newConnection(s, assignment, now.Add(s.within(joinSpread))))
		default:
			c = newConnection(s, assignment, now.Add(time.Duration(s.rank())*turn+s.within(turn)))
			c.turn, s.conns = turn, append(s.conns, c)
		}
	}
}

// rank returns how many of the room's speakers have their turn before ours. They go in the order of
// their seats, and the muted last, so the first turn brings the video of every room back.
func (s *speaker) rank() (ahead int) {
	own := s.seats.Find(s.Speaker)
	for i, seat := range s.seats.Seat {
		goesFirst := seat.Speaks() && !s.live() || seat.Speaks() == s.live() && i < own
		if own >= 0 && seat.Speaker != room.Nobody && goesFirst {
			ahead++
		}
	}
	return ahead
}

func (s *speaker) connection(assignment room.Assignment) *connection {
	for _, c := range s.conns {
		if c.assignment == assignment && !c.superseded {
			return c
		}
	}
	return nil
}

func (s *speaker) placed(c *connection) bool {
	return !c.superseded && (c.assignment == s.relays.Primary || c.assignment == s.relays.Standby)
}

// chooseRelay moves to another relay if there is reason to, and returns when to
// look again. It needs no signaling and nobody's agreement.
func (s *speaker) chooseRelay(now clock.Time) (next clock.Time) {
	s.hangUpSpare(now)
	stranded := s.active == nil || s.silentAt() <= now || !s.placed(s.active)
	primary, standby := s.connection(s.relays.Primary), s.connection(s.relays.Standby)
	giveUpAt := outOfReachAt(primary, standby)
	switch {
	case s.awaitsKeyframe(now):
	case s.seats.Ended && s.active != nil && s.placed(s.active): // The relay of an ended room falls silent, and has not failed.
	case s.mayTake(primary, now) && (stranded || primary.trusted()):
		s.move(now, primary)
	case s.mayTake(standby, now) && stranded && (giveUpAt <= now || !s.premature(standby, now)):
		s.move(now, standby)
	}
	if s.active != nil && s.silentAt() > now {
		return s.silentAt()
	}
	next = now.Add(probeInterval) // an answer from any relay wakes us sooner
	if s.active == nil && giveUpAt > now {
		return min(next, giveUpAt)
	}
	switch {
	case standby == nil:
	case s.active == nil && standby.backoff == minBackoff: // a join, whose first offer there has not failed
		standby.offerBy(now)
	default:
		// We have nowhere to send, and control may never know. The standby's turns were meant for speakers who do.
		// At this length the four or five that are usually left end in time for us to be back within 3 s.
		standby.shortenTurns(now, s.client.silence*3/2)
	}
	return next
}

// premature reports whether a standby may merely have won the race to connect. One that
// was primary when we came had a head start, and the other's offer may not even have left.
func (s *speaker) premature(standby *connection, now clock.Time) bool {
	return s.active == nil && standby.assignment != s.firstChoice && now.Sub(standby.steadySince) <= s.client.probation
}

// outOfReachAt returns when a join stops waiting for a primary that has answered its offer and no
// check. Control may well hear that relay, so nobody else will tell us. The standby, once it has
// answered one, shows how long our link takes.
func outOfReachAt(primary, standby *connection) clock.Time {
	if primary == nil || standby == nil || !primary.bound || primary.handshake != nil {
		return never
	}
	return primary.heard.Add(standby.rtt + primary.speaker.client.silence)
}

// silentAt returns when the active relay counts as silent. It can't know of a
// move before our first packet reaches it.
func (s *speaker) silentAt() clock.Time {
	return max(s.active.fed, s.movedAt.Add(s.active.rtt+s.client.moveGrace)).Add(s.client.silence)
}

// mayTake reports whether c is worth moving to. One that we left must have been
// heard since: when it is our own link that is out, moving to and fro is no use.
func (s *speaker) mayTake(c *connection, now clock.Time) bool {
	readySpare := c != nil && c != s.active && c.cipher != nil
	return readySpare && c.heard > c.leftAt && now.Sub(c.heard) < 2*consentInterval
}

// move sends all later frames to c, opening with a keyframe. The old connection
// goes on receiving and retransmitting, so a planned move loses nothing.
func (s *speaker) move(now clock.Time, c *connection) {
	if old := s.active; old != nil {
		if old.leftAt, old.steadySince = now, now; !s.Stock {
			old.checkAt = now
		}
	} else {
		s.studio.start(now)
		// Others see us from here on, and would miss us for as long as we lack a standby.
		for _, other := range s.conns {
			other.offerBy(now)
		}
	}
	s.active, s.movedAt = c, now
	c.uplink.reportAt, c.uplink.reportGap = now.Add(s.client.firstReport), s.client.reportGap
	s.studio.camera.RequestKeyframe()
	s.Observer.Moved(cmp.Or(c.answered, c.assignment).Node, s.loop.wall)
}
