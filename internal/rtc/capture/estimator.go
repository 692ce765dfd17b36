package capture

import (
	"time"

	"kiteline.dev/kiteline/internal/rtc"
)

// An Estimator places one speaker's packets on the room clock. The zero value knows nothing yet.
//
// It keeps, for each track, the tightest bounds that tie the sender's clock to the room's. That
// clock does not change when the speaker moves to another relay, so a new connection's packets
// are placed at once and as precisely as before, even if its own bounds have met only queues.
type Estimator struct {
	best [rtc.Kinds]Bounds
	// quickest has the earliest upper bound among the Unbounded packets. A speaker who overloads their uplink from the start
	// has only Unbounded packets. Only their first packets, which met no queue yet, can show that a later connection has
	// mistaken a queue for a long path.
	quickest [rtc.Kinds]Bounds
}

// Observe takes in the bounds of a packet, from any of the speaker's connections.
func (e *Estimator) Observe(kind rtc.Kind, s Bounds) {
	if s.Sender == 0 {
		return
	}
	if quickest := &e.quickest[kind]; s.Unbounded {
		if quickest.Sender == 0 || s.Latest() < quickest.At(s.Sender).Latest() {
			*quickest = s
		}
		return
	} else if quickest.Sender != 0 && contradict(s, quickest.At(s.Sender)) {
		*quickest = Bounds{}
	}
	known, consistent := e.predict(kind, s)
	if consistent && s.Error > known.Error {
		return
	}
	if known.Sender != 0 && known.Capture.Sub(s.Capture).Abs() > known.Error+s.Error {
		*e = Estimator{} // One track's bounds disagree, so the sender's clock has stepped. Both tracks share that clock.
	}
	e.best[kind] = s
}

// predict returns what a track's best bounds imply for a packet with the bounds s, unless the two contradict each other.
func (e *Estimator) predict(kind rtc.Kind, s Bounds) (Bounds, bool) {
	best := e.best[kind]
	if best.Sender == 0 || s.Sender == 0 {
		return Bounds{}, false
	}
	known := best.At(s.Sender)
	return known, !contradict(s, known)
}

// Place returns the tightest bounds on a packet, given the bounds own that its relay gave it. The result is Unbounded, and the packet is to
// be left out of the mix, unless its Capture is within tolerance of the truth or the packet has come over a long path.
//
// hindsight is what the newest packet of the same track implies for this one (see [Bounds.After]). The relay had learned more by the time
// of that packet, which matters most to a track's first packets.
func (e *Estimator) Place(own, hindsight Bounds, tolerance time.Duration) Bounds {
	placed := own
	if !contradict(own, hindsight) {
		placed = intersect(own, hindsight)
	} else if hindsight.Capture < own.Capture {
		// Either the timestamps have jumped since, or the relay was wrong and a quicker packet has shown it.
		own.Unbounded = true
		return own
	}
	for kind := range rtc.Kind(rtc.Kinds) {
		if known, ok := e.predict(kind, placed); ok {
			placed = intersect(placed, known)
		}
	}
	if placed.LongPath {
		for _, quickest := range e.quickest {
			if known := quickest.At(placed.Sender); quickest.Sender != 0 && placed.Sender != 0 && !contradict(placed, known) {
				placed = intersect(placed, known)
			}
		}
		return placed
	}
	// A sender's clock that stepped back at a move looks just like a queue on the new
	// path. So the result must also be near the bound that the packet's own arrivals gave.
	if placed.Error > tolerance || own.Latest().Sub(placed.Capture) > tolerance {
		placed.Unbounded = true
	}
	return placed
}

// Refresh returns the final bounds of a packet for which [Connection.MayBeFresh] was true. implied is what the next packet that is free of
// that doubt implies for this one. If implied is much later than placed, the timestamps had slipped during a silence, and implied is right.
// Otherwise the packet had waited in a queue, and stays where it was placed.
func Refresh(placed, implied Bounds) Bounds {
	if !implied.Unbounded && implied.Earliest().Sub(placed.Latest()) > maxJump {
		return implied
	}
	return placed
}

// contradict reports whether two sets of bounds of one packet show a discontinuity.
func contradict(a, b Bounds) bool {
	return !a.Unbounded && a.Earliest().Sub(b.Latest()) > maxJump || !b.Unbounded && b.Earliest().Sub(a.Latest()) > maxJump
}

// intersect combines two sets of bounds of one packet. Upper bounds come from arrivals and are never wrong, so the earlier
// one wins. The result keeps the width of the narrower set, since no bounds can be closer than the path's RTT.
func intersect(a, b Bounds) Bounds {
	latest := min(a.Latest(), b.Latest())
	if !b.Unbounded && (a.Unbounded || b.Error < a.Error) {
		a.Error, a.Unbounded = b.Error, false
	}
	a.LongPath = a.LongPath || b.LongPath
	if a.Capture = latest.Add(-a.Error); a.Sender == 0 {
		a.Sender = b.Sender
	}
	return a
}
