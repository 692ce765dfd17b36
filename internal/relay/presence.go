package relay

import (
	"context"
	"maps"
	"slices"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/presence"
	"kiteline.dev/kiteline/internal/wire/problem"
)

// contact is when the speaker in a seat last showed signs of life. It outlives their connections.
type contact struct {
	// joined is when they took the seat. It is 0 if they had it before this relay got the room.
	joined clock.Time
	// received is their last authentic datagram: SRTP, SRTCP or a STUN check, over UDP or TCP.
	received clock.Time
	// expected is the latest of received, their last SDP offer, and when this relay took the room over.
	expected clock.Time
}

// roomPresence is one room's share of a [presence.Report]. It is kept ready, so that
// a report need not visit every connection.
type roomPresence struct {
	silent                       [room.MaxSeats]room.Speaker // by seat; Nobody where it is free, or its speaker is heard
	vacant, receiving, expecting bool
	codecs                       []room.CodecChoice
	problems                     []problem.Problem
	shared                       problem.Set // those that all of the room's speakers have
	overflows                    int         // the loop's shedder.overflows
	mediaAt                      clock.Time  // the latest arrival of RTP from any speaker
}

// newContact returns the contact of a speaker whom the ledger shows in a seat for the first time.
func (s *roomState) newContact(now clock.Time) contact {
	if s.inherited == now {
		return contact{expected: now}
	}
	return contact{joined: now}
}

// notePresence brings the room's presence up to date.
func (s *roomState) notePresence(now clock.Time) {
	p := roomPresence{vacant: true, codecs: s.chooseCodecs()}
	for i := range s.seats {
		seat := &s.seats[i]
		if seat.Speaker == room.Nobody {
			continue
		}
		last := &seat.contact
		for c := range seat.conns {
			p.mediaAt = max(p.mediaAt, c.rtpAt)
			// Until its first STUN check, a connection's heard is the time of its offer.
			if last.expected = max(last.expected, c.heard); len(c.checked) > 0 {
				last.received = max(last.received, c.heard)
			}
		}
		if now.Sub(max(last.received, last.joined)) > presence.Silence {
			p.silent[i] = seat.Speaker
		}
		p.vacant = false
		p.receiving = p.receiving || now.Sub(last.received) <= presence.Silence
		// A client whose checks go unanswered for consentLife must give up its connection
		// (RFC 7675). So one that is still running has sent a new offer by then.
		p.expecting = p.expecting || now.Sub(last.expected) <= consentLife
	}
	s.noteProblems(now, &p)
	s.presence = p
}

// noteProblems gathers what we do not carry of the room's media, and logs what has changed.
func (s *roomState) noteProblems(now clock.Time, p *roomPresence) {
	p.shared = s.presence.shared
	if sheds := s.shed(now) || s.core.shedder.dropped() > 0; sheds && s.listeners() > 0 {
		p.shared.Note(now, problem.Video, problem.Shed, "the relay is overloaded, and gives up video before audio")
	}
	// The kernel does not say whose datagrams it has dropped, so every room that has been sending is told.
	if p.overflows = s.core.shedder.overflows; p.overflows > s.presence.overflows && p.mediaAt > s.presence.mediaAt {
		p.shared.Note(now, problem.Audio, problem.Shed, "the relay could not take in all that was sent to it, so some speech may be lost")
	}
	if s.cutback >= allVideo {
		p.shared.Note(now, problem.Video, problem.OverAllowance, overAllowance)
	}
	p.problems = p.shared.Append(nil, now, room.Nobody)
	for i := range s.seats {
		if c := s.seats[i].conn; c != nil {
			c.reportUnverified(now)
			c.reportBFrames(now)
			p.problems = c.policer.problems.Append(p.problems, now, s.seats[i].Speaker)
		}
	}
	s.core.problemLog.Log(s.spec.room, s.presence.problems, p.problems)
}

// reportPresence returns the share of the relay's report that covers the core's rooms.
func (c *core) reportPresence() presence.Report {
	r := presence.Report{Silent: map[room.ID][]room.Speaker{}, Codecs: map[room.ID][]room.CodecChoice{}}
	var troubled []problem.InRoom
	for _, s := range c.rooms {
		if s.spec.logOnly || s.silent {
			continue
		}
		p := &s.presence
		if p.vacant || p.silent != [room.MaxSeats]room.Speaker{} {
			r.Silent[s.spec.room] = slices.DeleteFunc(slices.Clone(p.silent[:]), func(who room.Speaker) bool { return who == room.Nobody })
		}
		if p.codecs != nil && s.spec.primary {
			r.Codecs[s.spec.room] = p.codecs
		}
		if p.problems != nil {
			troubled = append(troubled, problem.InRoom{Room: s.spec.room, Problems: p.problems})
		}
		r.Receiving, r.Expecting = r.Receiving || p.receiving, r.Expecting || p.expecting
	}
	r.Problems = problem.NewReport(troubled)
	return r
}

// reportPresence asks every loop for its share. A loop that is stuck cannot hear its
// speakers, and then there is no report.
func (r *relay) reportPresence(ctx context.Context) (presence.Report, error) {
	r.mu.Lock()
	all := presence.Report{Run: r.node.Run, Silent: map[room.ID][]room.Speaker{}, Codecs: map[room.ID][]room.CodecChoice{}}
	r.mu.Unlock()
	shares := make(chan presence.Report, len(r.loops))
	for _, l := range r.loops {
		select {
		case l.mailbox <- func(clock.Time) { shares <- l.core.reportPresence() }:
		case <-ctx.Done():
			return presence.Report{}, ctx.Err()
		}
	}
	for range r.loops {
		select {
		case share := <-shares:
			maps.Copy(all.Silent, share.Silent)
			maps.Copy(all.Codecs, share.Codecs)
			all.Problems = append(all.Problems, share.Problems...)
			all.Receiving, all.Expecting = all.Receiving || share.Receiving, all.Expecting || share.Expecting
		case <-ctx.Done():
			return presence.Report{}, ctx.Err()
		}
	}
	return all, nil
}

// occupant returns the key of the offer whose connection has a speaker's seat and is heard, or "".
func (r *relay) occupant(ctx context.Context, id room.ID, who room.Speaker) (string, error) {
	return ask(ctx, r.home(id), func(now clock.Time, c *core) string { return c.occupant(now, id, who) })
}

func (c *core) occupant(now clock.Time, id room.ID, who room.Speaker) string {
	if s := c.roomsByID[id]; s != nil {
		if i, ok := s.seatOf(who); ok && s.seats[i].conn.alive(now) {
			return s.seats[i].conn.offerKey
		}
	}
	return ""
}
