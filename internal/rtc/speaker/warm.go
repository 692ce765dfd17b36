package speaker

import (
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/prefetch"
)

// A loop meets each speaker long after its memory has left the cache. So before each
// kind of work it asks for what all of that work will touch, one step along the
// pointers at a time.

// A Warmer is an Observer that can prefetch what its Played will touch.
type Warmer interface{ Warm() }

func warmArrivals(arrivals []arrival) {
	for _, a := range arrivals {
		prefetch.Of(&a.conn.ends)
	}
	for _, a := range arrivals {
		a.conn.down.memory.Ask()
		prefetch.Of(a.conn.cipher)
		prefetch.Of(&a.conn.downlink.bySlot)
	}
	for _, a := range arrivals {
		if a.conn.cipher != nil {
			a.conn.cipher.WarmToOpen(rtc.Classify(a.data))
		}
	}
}

func warmFeedback(conns []*connection, now clock.Time) {
	for _, c := range conns {
		prefetch.Of(&c.ends)
		prefetch.Of(&c.downlink)
	}
	for _, c := range conns {
		c.up.memory.Ask()
		prefetch.Of(c.cipher)
		prefetch.Slice(c.downlink.tracks)
	}
	for _, c := range conns {
		for i, t := range c.downlink.tracks {
			if c.downlink.dues.at[i] <= now {
				prefetch.Of(t)
			}
		}
	}
}

func warmPassages(passages []passage) {
	for i := range passages {
		p := &passages[i]
		prefetch.Of(&p.conn.ends)
		prefetch.Slice(p.data)
		if p.track != nil {
			prefetch.Of(p.track)
			prefetch.Of(&p.conn.downlink.dues)
		}
	}
	for i := range passages {
		switch p, s := &passages[i], passages[i].conn.speaker; {
		case p.track != nil:
			prefetch.Of(&s.listener)
			prefetch.Of(&s.played[p.track.slot][p.track.kind])
			prefetch.Slice(p.track.decoder.pending[:min(len(p.track.decoder.pending)+1, cap(p.track.decoder.pending))])
			p.track.receiver.Warm()
		case p.way == inbound:
			prefetch.Of(p.conn.cipher)
		}
		if p := &passages[i]; p.way == inboundStock && p.track != nil {
			prefetch.Of(p.conn.cipher)
			prefetch.Of(p.conn.stock)
			prefetch.Slice(p.track.nacks.gaps[:cap(p.track.nacks.gaps)])
		}
	}
	for i := range passages {
		p := &passages[i]
		if p.track != nil && p.conn.speaker.warmer != nil {
			p.conn.speaker.warmer.Warm()
		}
		if p.way == inboundStock && p.track != nil && p.conn.cipher != nil {
			p.conn.cipher.WarmToOpen(rtc.RTP)
			p.track.receiver.WarmCopy()
		}
	}
}

func warmSpeakers(speakers []*speaker) {
	for _, s := range speakers {
		prefetch.Of(&s.listener)
		prefetch.Of(&s.sender)
	}
	for _, s := range speakers {
		prefetch.Slice(s.conns)
		prefetch.Of(s.studio.camera)
	}
	for _, s := range speakers {
		for _, c := range s.conns {
			prefetch.Of(&c.ends)
			prefetch.Of(&c.failoverState)
		}
		if s.active != nil {
			prefetch.Of(&s.active.uplink)
		}
	}
	for _, s := range speakers {
		if c := s.active; c != nil {
			c.up.memory.Ask()
			prefetch.Of(c.cipher)
		}
	}
	for _, s := range speakers {
		if s.active != nil {
			s.active.cipher.WarmToSeal()
		}
	}
}
