package track

import (
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A relay dates each packet when it arrives, so it dates the start of a stalled link's backlog too late. Mixers and stores
// have the packets that came afterwards, and both use this file to correct those dates before they save anything.

// A Sequence is the packets of one flow that a mixer or a store holds, in the order of their numbers.
type Sequence interface {
	Len() int
	At(i int) *trunk.Packet
}

// implied returns the bounds of a packet by those of another in its flow, and the RTP time between the two.
func implied(p, by *trunk.Packet) capture.Bounds {
	return by.After(time.Duration(by.Codec().Time(p.Time - by.Time)))
}

// Quicker reports whether a later packet of p's flow took less time to reach its relay than p did.
func Quicker(later, p *trunk.Packet) bool { return implied(p, later).Latest() < p.Latest() }

// Bounds returns the bounds that its relay put on packet i, which had arrived within age of its Capture.
// The upper bound is never too early.
func Bounds(s Sequence, i int, age time.Duration) capture.Bounds {
	p := s.At(i)
	if !p.MayBeFresh {
		return p.Bounds
	}
	if next := Decider(s, i); next != nil {
		return capture.Refresh(p.Bounds, implied(p, next))
	}
	return capture.Bounds{Capture: p.Capture, Error: max(p.Error, age)}
}

// Decider returns the packet that shows whether packet i, which [trunk.Packet.MayBeFresh], is as old as it seems.
// That is the next one with bounds that are in no doubt, or nil if none has come.
func Decider(s Sequence, i int) *trunk.Packet {
	for ; i < s.Len(); i++ {
		if next := s.At(i); !next.MayBeFresh && !next.Unbounded {
			return next
		}
	}
	return nil
}

// Place returns the best bounds on a packet whose [Bounds] are own, and the evidence that the packet itself gives for its verdict.
// It goes by a later packet of the same flow, and by an estimator that has observed all that came from the packet's sender.
func Place(p *trunk.Packet, own capture.Bounds, later *trunk.Packet, sender *capture.Estimator) (capture.Bounds, room.Evidence) {
	hindsight := implied(p, later)
	placed := sender.Place(own, hindsight, longestPause)
	e := room.Evidence{
		Capture: placed.Capture, Latest: own.Latest(), Error: placed.Error, Unbounded: placed.Unbounded,
		Video: p.Video, Unmutes: p.Unmutes, Straggler: p.Straggler,
	}
	if p.Sender == 0 && hindsight.Latest() < p.Earliest() {
		e.Stamp, e.Hindsight = p.Capture, hindsight.Latest()
	}
	return placed, e
}
