package relay

import (
	"slices"

	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// references has the video since each layer's last keyframe, as of the end of an airing whose link was stalled. Its stream ends
// then, and the stragglers need it to decode.
type references struct {
	of      clock.Time // the end of the airing
	packets []trunk.Packet
}

// keepReferences is for the end of the connection's airing of video.
func (c *conn) keepReferences(now clock.Time) {
	if c.stream == nil || c.stream.ended || !c.behind(now) {
		return
	}
	kept, seat := references{of: now}, &c.room.seats[c.seat]
	for _, l := range c.stream.layers {
		var p trunk.Packet
		var chain []trunk.Packet // newest first
		for seq := l.newest; l.get(seq, &p) && p.Unmutes == seat.videoUnmutes && p.Capture >= seat.videoUnmuted; seq-- {
			if n := len(chain); n > 0 && chain[n-1].Key && p.Time != chain[n-1].Time {
				break
			}
			p.Payload = slices.Clone(p.Payload)
			chain = append(chain, p)
		}
		slices.Reverse(chain)
		kept.packets = append(kept.packets, chain...)
	}
	if len(kept.packets) > 0 {
		c.references = kept
	}
}

// referencesOf returns those that are to be logged ahead of a straggler, and forgets them. They are dated by it, as it is proved.
func (c *conn) referencesOf(in *airing, next *straggler) (needed []straggler) {
	r := &c.references
	if !next.Video || r.of != in.to {
		return nil
	}
	r.packets = slices.DeleteFunc(r.packets, func(p trunk.Packet) bool {
		if p.Layer != next.Layer {
			return false
		}
		s := straggler{Packet: p, earliest: max(in.from, p.Earliest().Add(-c.encoding))}
		if s.latest = max(p.Latest(), next.latest.Add(-s.until(next))); c.muxed {
			s.earliest = in.from // An edge's stamps hide its encoder's queue, so any pause in the airing rules them out.
		} else if p.Unbounded {
			s.earliest = in.from.Add(senderLag) // Likewise. It went on air, so it is no older than that.
		}
		if its, _ := c.airingOf(&s); its == *in && (!p.Unbounded || p.Seq < next.Seq) { // A later one may yet be dated better.
			needed = append(needed, s)
		}
		return true
	})
	return needed
}
