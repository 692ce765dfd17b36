package speaker

import (
	"errors"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A stalled link holds what we have sent, and its relay can save that for as long as it keeps the connection. So a connection
// that may have a backlog stays open, beside any that is to replace it.

// drainTime is how long a link gets to deliver its backlog once it is back.
const drainTime = 5 * time.Second

// mayHoldBacklog reports whether a link may still have some of what we sent on c, or its relay may ask for the reports that date that.
func (s *speaker) mayHoldBacklog(c *connection, now clock.Time) bool {
	return c == s.active || c.leftAt != 0 && now.Sub(c.leftAt) < room.LongestStall && c.leftAt.Sub(s.stalledAt) < drainTime
}

// givesUp reports whether it is time for a new offer to c's relay.
func (s *speaker) givesUp(c *connection, now clock.Time) bool {
	heard := func(c *connection) bool { return c.bound && now.Sub(c.heard) <= deafAfter }
	deaf := s.Encoder != nil && c == s.active && !slices.ContainsFunc(s.conns, heard)
	return deaf || now.Sub(c.heard) > abandonAfter
}

// redial begins another attempt at a relay that has stopped answering.
func (c *connection) redial(now clock.Time) {
	s := c.speaker
	if !s.mayHoldBacklog(c, now) {
		c.fail(now, errors.New("it has stopped answering"))
		return
	}
	c.superseded = true
	s.conns = append(s.conns, newConnection(s, c.assignment, now.Add(s.within(minBackoff))))
}

// hangUpSpare closes the connections that are of no more use. A relay that is no longer named serves until another can.
func (s *speaker) hangUpSpare(now clock.Time) {
	if s.active != nil && s.silentAt() <= now {
		s.stalledAt = now
	}
	for _, c := range s.conns {
		if !c.superseded || c.cipher == nil || now.Sub(c.heard) > probeInterval {
			continue
		}
		// It is back. Once the relay has answered the new offer, though, it may drop this connection at any moment.
		if successor := s.connection(c.assignment); successor != nil && !successor.bound {
			c.superseded, successor.superseded = false, true
		}
	}
	s.conns = slices.DeleteFunc(s.conns, func(c *connection) bool {
		if c.lingers = c != s.active && !s.placed(c); !c.lingers || s.mayHoldBacklog(c, now) || c.owesFarewell(now) {
			return false
		}
		c.close()
		return true
	})
}

// farewell returns the datagrams that tell the relay that no more media follows. A browser sends just one, as it closes.
func (c *connection) farewell() [][]byte {
	if c.handshake == nil {
		return nil
	}
	datagrams := c.handshake.Farewell()
	if c.speaker.Stock {
		return datagrams[:min(1, len(datagrams))]
	}
	return datagrams
}

// sayFarewell sends the farewell of a connection that lingers, and returns when to repeat that. It queues behind any backlog,
// so a relay that is drained can leave as soon as it has the backlog, while the connection still answers its requests for reports.
func (c *connection) sayFarewell(now clock.Time) (next clock.Time) {
	if c.speaker.Stock {
		return never
	}
	if c.farewellAt <= now {
		c.farewellAt = now.Add(reportInterval)
		for _, datagram := range c.farewell() {
			c.send(datagram)
		}
	}
	return c.farewellAt
}

// owesFarewell reports whether the connection stays for a second farewell, which it sends as it closes. A link that has
// lost the first in a burst is unlikely to lose that too, and a handshake that the relay has just finished also ends meanwhile.
func (c *connection) owesFarewell(now clock.Time) bool {
	return !c.speaker.Stock && c.bound && c.handshake != nil && (c.farewellAt == 0 || now < c.farewellAt)
}
