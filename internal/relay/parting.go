package relay

import (
	"slices"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A connection may lose its seat, or be replaced, while its link still holds speech from on air. It is then parted: closed, and sent
// no media, but its keys and addresses stay for its stragglers. See journal/bugs/speech-that-a-kick-overtook-was-lost.md.

// maxParted bounds a room's parted connections. A further one ends the oldest.
const maxParted = room.MaxSeats

// A parting is what a parted connection keeps of its seat.
type parting struct {
	at      clock.Time
	airings airings
	// seated says that its own client has replaced it, and still has the seat. Its media is then on air when the seat is.
	seated bool
}

func (p *parting) keepsSeat() bool { return p != nil && p.seated }

// unseatParted is for a seat that goes to another client or speaker, before which its parted connections' airings end.
func (s *roomState) unseatParted(now clock.Time, seat int) {
	for _, c := range s.parted {
		if c.seat == seat && c.parting.seated {
			c.parting.airings, c.parting.seated = s.seats[seat].airingsAfter(now, room.Seat{}, 0), false
		}
	}
}

// behind reports whether the connection's link may hold some media, or has brought some that awaits its date.
// An edge may hold a burst that its link to us never shows.
func (c *conn) behind(now clock.Time) bool {
	late := now.Sub(c.rtpAt) > promptAge || now.Sub(c.backlog.lateAt) < promptAge
	return late || c.muxed || len(c.stragglers.tracks)+len(c.held.packets) > 0
}

// part is for a seat's connection, if it has one, that is about to be closed. It does nothing if the speaker's link is up to date.
// seated says that its own client goes on with another.
func (c *conn) part(now clock.Time, seated bool) {
	if c == nil {
		return
	}
	s := c.room
	seat := &s.seats[c.seat]
	aired := seat.airingsAfter(now, room.Seat{}, 0)
	if !c.behind(now) || now.Sub(aired.until(rtc.Audio)) > consentLife {
		return
	}
	c.parting = &parting{now, aired, seated}
	if s.parted = append(s.parted, c); len(s.parted) > maxParted {
		oldest := s.parted[0]
		s.forgetParted(func(c *conn) bool { return c == oldest })
	}
}

// partPredecessor parts the connection that this one has replaced, as of its last packet, unless this one has ended too.
func (c *conn) partPredecessor() {
	if !c.closed {
		c.predecessor.part(max(c.heard, c.predecessor.heard), true)
	}
}

// receiveParted takes a parted connection's media, and the reports that date it.
func (c *conn) receiveParted(now clock.Time, d rtc.Datagram) count {
	c.path.forget() // Its last RTT may have waited in the stall, and it gets no more of our reports. The checks stand in.
	switch rtc.Classify(d.Data) {
	case rtc.RTP:
		return c.receiveRTP(now, d)
	case rtc.RTCP:
		return c.receiveRTCP(now, d, true)
	default:
		return countGarbage
	}
}

// take gives a stamped packet to [conn.passOn], unless the connection is parted, so that nothing of it goes on air.
func (c *conn) take(now clock.Time, p *trunk.Packet, ssrc uint32) {
	if c.parting == nil {
		c.passOn(now, p, ssrc)
		return
	}
	if !p.Video {
		if c.lastAudio = p.Bounds; !c.sendOnly() {
			c.resumed.note(now, p)
		}
	}
	_, earliest := c.earliest(p, ssrc)
	p.Unbounded = p.Unbounded || c.mayHaveQueued(now, p, ssrc)
	c.noteStraggler(now, p, ssrc, earliest)
	c.core().counts[countMuted]++
}

// tidyParted settles the stragglers of the parted connections, and forgets those that can bring no more.
func (s *roomState) tidyParted(now clock.Time) {
	s.forgetParted(func(c *conn) bool {
		c.settleStragglers(now)
		c.askForDates(now)
		caughtUp := c.rtpAt.Sub(max(c.parting.at, c.backlog.lateAt)) > rtc.Patience
		age, settled := now.Sub(c.parting.at), len(c.stragglers.tracks) == 0
		stillComing := c.parting.seated && !settled && now.Sub(c.rtpAt) < newsTime
		return caughtUp && settled || age > consentLife && !stillComing || age > 2*consentLife
	})
}

func (s *roomState) forgetParted(over func(*conn) bool) {
	s.parted = slices.DeleteFunc(s.parted, func(c *conn) bool {
		if !over(c) {
			return false
		}
		for _, addr := range c.checked {
			s.core.release(addr, c)
		}
		return true
	})
}
