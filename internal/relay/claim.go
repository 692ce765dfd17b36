package relay

import (
	"context"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// Two clients with the same token may each reach only one of a room's relays, so that both send in one seat. The standby
// notices that, since it gets a copy of what the primary receives. The two relays then compare their clients, and the client
// that began earlier loses its connection.

const (
	// contestTime is how long a seat must send to both relays before they compare clients. In an ordinary move, the overlap is shorter.
	contestTime = 750 * time.Millisecond
	// claimTimeout bounds one comparison.
	claimTimeout = 2 * time.Second
	// rivalTimeout is how long an offer to a new standby waits for the primary's answer: see learnRival.
	rivalTimeout = 500 * time.Millisecond
)

// contests returns a claim for each seat that has sent to both relays for contestTime, and restarts that seat's timer.
func (s *roomState) contests(now clock.Time) (claims []trunk.Claim) {
	for i := range s.seats {
		seat := &s.seats[i]
		compares := !s.spec.primary || s.inLeaf() && s.farLink(seat.remoteFrom) != nil
		switch c := seat.conn; {
		case c == nil || !compares || now.Sub(min(c.rtpAt, seat.remoteAt)) > 2*tidyEvery:
			seat.contestedAt = 0
		case seat.contestedAt == 0:
			seat.contestedAt = now
		case now.Sub(seat.contestedAt) >= contestTime:
			seat.contestedAt = now
			claims = append(claims, trunk.Claim{Room: s.spec.room, Speaker: seat.Speaker, Client: c.clientName(), Began: c.clientBegan})
		}
	}
	return claims
}

// rivalOf returns the address of the other relay to which a speaker has last sent.
func (s *roomState) rivalOf(who room.Speaker) string {
	i, _ := s.seatOf(who)
	if f := s.farLink(s.seats[i].remoteFrom); f != nil {
		return f.addr
	}
	return s.spec.peer
}

// weighClaim closes a seat's connection if the other relay's client began later than ours. If ours began later, it returns our claim.
func (c *core) weighClaim(now clock.Time, theirs trunk.Claim) (ours trunk.Claim) {
	s := c.roomsByID[theirs.Room]
	if s == nil {
		return ours
	}
	i, ok := s.seatOf(theirs.Speaker)
	seat := &s.seats[i]
	switch conn := seat.conn; {
	case !ok || !conn.alive(now) || conn.clientName() == theirs.Client:
	case conn.clientBegan < theirs.Began:
		s.unseatClosing(now, i)
		conn.beginClosing(now, false)
		c.close(conn)
		seat.rival, seat.rivalAt = theirs, now
	default:
		ours = trunk.Claim{Room: theirs.Room, Speaker: theirs.Speaker, Client: conn.clientName(), Began: conn.clientBegan}
	}
	return ours
}

// yieldedTo reports whether the seat has recently gone to a client at the other relay that began later than the given client.
func (s *seat) yieldedTo(now clock.Time, client string, began clock.Time) bool {
	return now.Sub(s.rivalAt) < deliveryLife && s.rival.Speaker == s.Speaker && client != s.rival.Client && began < s.rival.Began
}

func (r *relay) weighClaim(ctx context.Context, theirs trunk.Claim) (trunk.Claim, error) {
	return ask(ctx, r.home(theirs.Room), func(now clock.Time, c *core) trunk.Claim { return c.weighClaim(now, theirs) })
}

// claim compares our client with that of the relay at addr. If the request fails, the seat stays contested, and another claim follows.
func (r *relay) claim(addr string, ours trunk.Claim) {
	ctx, cancel := context.WithTimeout(r.ctx, claimTimeout)
	defer cancel()
	if theirs, err := ours.Send(ctx, r.node.Mesh.HTTP, addr); err == nil {
		_, _ = r.weighClaim(ctx, theirs)
	}
}

// learnRival asks the primary which client has a seat, before a new standby admits an encoder to that seat. An encoder receives no media,
// so it may have been replaced without noticing. Only the relays that had the room at that time know.
func (r *relay) learnRival(ctx context.Context, l *loop, spec *roomSpec, o trunk.Offer) {
	if !o.Muxed || spec.primary || spec.epoch <= firstEpoch || spec.peer == "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, rivalTimeout)
	defer cancel()
	oldest := trunk.Claim{Room: o.Room, Speaker: o.Speaker, Client: o.Client} // With no Began, it displaces nobody.
	if theirs, err := oldest.Send(ctx, r.node.Mesh.HTTP, spec.peer); err == nil {
		l.post(func(now clock.Time) { l.core.noteRival(now, theirs) })
	}
}

// noteRival makes a seat refuse, for a while, any client that began earlier than the client at the other relay.
func (c *core) noteRival(now clock.Time, theirs trunk.Claim) {
	if s := c.roomsByID[theirs.Room]; s != nil {
		if i, ok := s.seatOf(theirs.Speaker); ok {
			s.seats[i].rival, s.seats[i].rivalAt = theirs, now
		}
	}
}

// lastClient answers [trunk.LastClient].
func (r *relay) lastClient(ctx context.Context, id room.ID, who room.Speaker) (string, error) {
	return ask(ctx, r.home(id), func(_ clock.Time, c *core) string {
		if s := c.roomsByID[id]; s != nil {
			if i, ok := s.seatOf(who); ok {
				return s.seats[i].lastClient
			}
		}
		return ""
	})
}
