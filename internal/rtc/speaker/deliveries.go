package speaker

import (
	"cmp"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A fate is what the link does to the datagrams of one frame.
type fate struct {
	delay time.Duration // of the slowest
	lost  bool          // any of them
}

// A delivery follows a frame through the link, behind its last datagram.
type delivery struct {
	kind   rtc.Kind
	number uint32
	port   int32 // from which it was sent
}

// A finishedDelivery is one that has reached the relay, and of which the observer has yet to be told.
type finishedDelivery struct {
	delivery
	at clock.Time
}

// sent tells the observer of a frame whose datagrams have just gone to the link.
func (s *speaker) sent(f Frame, captured clock.Time) {
	l := s.loop
	s.Observer.Sent(f, l.wallAt(captured), l.wall)
	if s.Traced && !l.fate.lost {
		l.launch(passage{conn: s.active, delivery: delivery{f.Kind, f.Number, int32(s.active.port)}}, l.fate.delay)
	}
}

// delivered touches only the memory that the frame's datagrams have just used.
func (c *connection) delivered(now clock.Time, d delivery) {
	if int(d.port) == c.port {
		c.deliveries = append(c.deliveries, finishedDelivery{d, now})
	}
}

// reportDeliveries tells the observer of a second's deliveries together. One by one, each would miss the cache several times.
func (c *connection) reportDeliveries() {
	s := c.speaker
	relay, offered := cmp.Or(c.answered, c.assignment).Node, s.loop.wallAt(c.offered)
	for _, d := range c.deliveries {
		s.Observer.Delivered(Frame{s.Speaker, d.kind, d.number}, relay, offered, s.loop.wallAt(d.at))
	}
	c.deliveries = c.deliveries[:0]
}
