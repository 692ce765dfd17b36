package speaker

import (
	"cmp"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// A fate is what the link does to the datagrams of one frame.
type fate struct {
	delay time.Duration // of the slowest
	lost  bool          // any of them
}

// A delivery follows a frame through the link, behind its last datagram.
type delivery struct {
	frame Frame
	port  int // from which it was sent
}

// sent tells the observer of a frame whose datagrams have just gone to the link.
func (s *speaker) sent(f Frame, captured clock.Time) {
	l := s.loop
	s.Observer.Sent(f, l.wallAt(captured), l.wall)
	if s.Traced && !l.fate.lost {
		l.launch(passage{conn: s.active, way: delivered, delivery: &delivery{f, s.active.port}}, l.fate.delay)
	}
}

func (c *connection) delivered(d *delivery) {
	if s := c.speaker; d.port == c.port {
		s.Observer.Delivered(d.frame, cmp.Or(c.answered, c.assignment).Node, s.loop.wallAt(c.offered), s.loop.wall)
	}
}
