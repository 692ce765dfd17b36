package speaker

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A speaker receives about 300 packets a second, and each visit to it finds its state out of the cache. But nothing that it
// does about a packet can reach a relay sooner than its link's least delay, which is its lookahead. So the loop lets the
// packets that have crossed the link collect for most of that time. It then has the speaker take them all, each with the
// loop's clock set back to the turn in which it came. The speaker decides as it would have then, and its answers leave the
// link when they would have. See journal/a-cheaper-lab.md.

// A Delayer is a Link that delays every datagram from the speaker by at least LeastDelay.
type Delayer interface{ LeastDelay() time.Duration }

// lookaheadOf returns how far behind the present a speaker may take its packets.
func lookaheadOf(cfg Config) time.Duration {
	if link, ok := cfg.Link.(Delayer); ok && cfg.Encoder == nil {
		return link.LeastDelay()
	}
	return 0
}

// An incoming is a datagram from a relay, on its way through the link or waiting to be taken.
type incoming struct {
	at   clock.Time // when it has crossed
	conn *connection
	// Synthetic media has a track. The app's has been opened already, and has a packet in place of data.
	track  *track
	data   []byte
	packet packet
	// urgent is set if it may wake the speaker or a handshake, neither of which can be done in the past.
	urgent bool
}

// An incomingQueue holds one speaker's incoming datagrams in the order of their times.
type incomingQueue struct {
	items []incoming
	taken int // so many of the first items are gone
	// urgentAt is the time of the first urgent item, or never.
	urgentAt clock.Time
}

func (q *incomingQueue) waiting() []incoming { return q.items[q.taken:] }

// add returns a new item, for the caller to fill in before the next call.
func (q *incomingQueue) add(at clock.Time, urgent bool) *incoming {
	if len(q.items) == cap(q.items) && q.taken >= len(q.items)/2 {
		q.items, q.taken = slices.Delete(q.items, 0, q.taken), 0
	}
	last := len(q.items)
	i := last
	for i > q.taken && q.items[i-1].at > at {
		i--
	}
	q.items = slices.Grow(q.items, 1)[:last+1]
	copy(q.items[i+1:], q.items[i:last])
	in := &q.items[i]
	if in.at, in.urgent = at, urgent; urgent {
		q.urgentAt = min(q.urgentAt, at)
	}
	return in
}

// first returns the time of the first item, or never.
func (q *incomingQueue) first() clock.Time {
	if q.taken == len(q.items) {
		return never
	}
	return q.items[q.taken].at
}

// take removes the first item. The result is valid until the next add.
func (q *incomingQueue) take() *incoming {
	in := &q.items[q.taken]
	if q.taken++; in.urgent {
		q.urgentAt = never
		if i := slices.IndexFunc(q.waiting(), func(in incoming) bool { return in.urgent }); i >= 0 {
			q.urgentAt = q.waiting()[i].at
		}
	}
	return in
}

// take puts a datagram from the relay on the connection's link. The app's media is opened now, while it and the keys
// are in the cache, and only what it says travels on. A stock speaker needs the bytes, to decode RED and FEC.
func (l *loop) take(c *connection, datagram []byte) {
	protocol := rtc.Classify(datagram)
	if c.lingers && protocol == rtc.RTP {
		return
	}
	delays, n := c.down.Pass(l.wall, len(datagram))
	s := c.speaker
	var t *track
	opened := &l.opened
	switch {
	case n == 0:
		return
	case protocol != rtc.RTP || s.client == &listeningClient:
		opened = nil
	case c.stock != nil:
		if t, opened = c.trackOf(datagram), nil; t == nil {
			return
		}
	default:
		if t = c.openMedia(datagram, opened); t == nil {
			return
		}
	}
	for _, delay := range delays[:n] {
		in := s.incoming.add(l.turnAt(l.now.Add(delay)), t == nil && protocol != rtc.RTCP)
		if in.conn, in.track, in.data = c, t, nil; opened != nil {
			in.packet = *opened
		} else {
			in.data = l.keep(datagram)
		}
	}
	l.wakes[s.index] = min(l.wakes[s.index], s.catchUpBy(s.incoming.first()))
}

// catchUpBy returns when the speaker must catch up, if it has something to do from a time on. A quarter of the lookahead is
// left for a loop that is late.
func (s *speaker) catchUpBy(first clock.Time) clock.Time {
	if first == never {
		return never
	}
	return min(s.incoming.urgentAt, first.Add(s.lookahead*3/4))
}

// catchUp takes the datagrams that have crossed the link, and sends the feedback that has fallen due, in the order of their
// times. It returns the time of the next of either. It must come before anything else that the speaker does.
func (s *speaker) catchUp() (next clock.Time) {
	l := s.loop
	present := l.now
	defer l.setClock(present)
	for {
		c, due := s.nextFeedback()
		if next = min(s.incoming.first(), due); next > present {
			s.caughtUpTo = present
			return next
		}
		// Past the lookahead, the loop's lateness shows, as any client's would.
		s.caughtUpTo = max(s.caughtUpTo, next, present.Add(-s.lookahead))
		l.setClock(s.caughtUpTo)
		if s.incoming.first() <= max(due, s.caughtUpTo) {
			s.receive(l.now, s.incoming.take())
		} else {
			c.sendFeedback(l.now)
			c.feedbackAt = max(c.feedbackAt, l.turnAt(l.now+1))
		}
	}
}

// nextFeedback returns the connection that is the first to have feedback due, and when.
func (s *speaker) nextFeedback() (first *connection, at clock.Time) {
	at = never
	for _, c := range s.conns {
		if c.bound && c.feedbackAt < at {
			first, at = c, c.feedbackAt
		}
	}
	return first, at
}

func (s *speaker) receive(now clock.Time, in *incoming) {
	switch c := in.conn; {
	case !c.bound:
	case in.track == nil:
		c.receive(now, in.data)
	case in.data != nil:
		c.receiveStock(now, in.track, in.data)
	default:
		c.receiveMedia(now, in.track, &in.packet)
	}
	s.loop.buffers.give(in.data)
}
