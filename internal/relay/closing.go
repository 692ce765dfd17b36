package relay

import (
	"slices"

	"kiteline.dev/kiteline/internal/relay/onair"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A connection may lose its seat, or be replaced, while its link still holds speech from on air. It is then closing: it gets no media and
// forwards none, but its keys and addresses stay for its late packets. See journal/bugs/speech-that-a-kick-overtook-was-lost.md.

// maxClosing bounds a room's closing connections.
// A further one ends the oldest whose link has shown that it holds nothing, or else the oldest.
const maxClosing = room.MaxSeats

// A closing is what a connection keeps of its seat while it is closing.
type closing struct {
	at       clock.Time
	speaker  room.Speaker
	timeline *onair.Timeline // unless it is seated
	// seated says that its own client has replaced it, and still has the seat. Its media is then on air when the seat is.
	seated bool
}

// seated reports whether the connection's client has its seat.
func (c *conn) seated() bool { return c.closing == nil || c.closing.seated }

// speaker returns whose connection it is.
func (c *conn) speaker() room.Speaker {
	if c.closing != nil {
		return c.closing.speaker
	}
	return c.room.seats[c.seat].Speaker
}

// unseatClosing is for a seat that goes to another client or speaker, before which its closing connections' on-air intervals end.
func (s *roomState) unseatClosing(now clock.Time, seat int) {
	for _, c := range s.closing {
		if c.seat == seat && c.closing.seated {
			c.closing.timeline, c.closing.seated = s.seats[seat].timeline.Final(now), false
		}
	}
}

// behind reports whether the connection's link may hold some media, or has brought some that awaits its date.
// An edge may hold a burst that its link to us never shows.
func (c *conn) behind(now clock.Time) bool {
	late := now.Sub(c.rtpAt) > onair.PromptAge || now.Sub(c.backlog.lateAt) < onair.PromptAge
	return late || c.muxed || c.queue.InDoubt()
}

// beginClosing is for a seat's connection, if it has one, that is about to be closed. Even a good link holds the speaker's last words.
// seated says that its own client goes on with another.
func (c *conn) beginClosing(now clock.Time, seated bool) {
	if c == nil {
		return
	}
	s := c.room
	seat := &s.seats[c.seat]
	if !seat.timeline.OnAirSince(now.Add(-consentLife)) && !s.cutOff(now) {
		c.flush(now)
		return
	}
	if c.closing = (&closing{at: now, speaker: seat.Speaker, seated: seated}); !seated {
		c.closing.timeline = seat.timeline.Final(now)
	}
	if s.closing = append(s.closing, c); len(s.closing) > maxClosing {
		upToDate := func(c *conn) bool { return c.hungUp(now) || c.heard > c.closing.at && c.backlog.lateAt < c.closing.at }
		evicted := s.closing[max(0, slices.IndexFunc(s.closing, upToDate))]
		s.forgetClosing(func(c *conn) bool { return c == evicted })
	}
}

// beginClosingPredecessor is for the connection that this one has replaced, as of its last packet, unless this one has ended too.
func (c *conn) beginClosingPredecessor() {
	if !c.closed {
		c.predecessor.beginClosing(max(c.heard, c.predecessor.heard), true)
	}
}

// receiveClosing takes a closing connection's media, and the reports that date it.
func (c *conn) receiveClosing(now clock.Time, d rtc.Datagram) count {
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

// tidyClosing settles the queues of the closing connections, and forgets those that can bring no more.
func (s *roomState) tidyClosing(now clock.Time) {
	s.forgetClosing(func(c *conn) bool {
		c.settle(now)
		c.askForDates(now)
		caughtUp := c.rtpAt.Sub(max(c.closing.at, c.backlog.lateAt)) > rtc.Patience
		age, settled := now.Sub(c.closing.at), !c.queue.InDoubt()
		stillComing := c.closing.seated && !settled && now.Sub(c.rtpAt) < onair.NewsTime
		return caughtUp && settled || age > consentLife && !stillComing || age > 2*consentLife
	})
}

func (s *roomState) forgetClosing(over func(*conn) bool) {
	s.closing = slices.DeleteFunc(s.closing, func(c *conn) bool {
		if !over(c) {
			return false
		}
		c.flush(max(s.ticked, c.heard))
		for _, addr := range c.checked {
			s.core.release(addr, c)
		}
		return true
	})
}
