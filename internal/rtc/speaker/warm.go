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

// warmArrivals passes over the later datagrams of a train, which are for the same connection.
func warmArrivals(arrivals []arrival) {
	each := func(warm func(arrival)) {
		for i, a := range arrivals {
			if i == 0 || a.conn != arrivals[i-1].conn {
				warm(a)
			}
		}
	}
	each(func(a arrival) { prefetch.Of(&a.conn.ends) })
	each(func(a arrival) {
		a.conn.down.memory.Ask()
		prefetch.Of(a.conn.cipher)
		prefetch.Of(&a.conn.downlink.bySlot)
		prefetch.Of(&a.conn.speaker.intake)
	})
	each(func(a arrival) {
		if a.conn.cipher != nil {
			a.conn.cipher.WarmToOpen(rtc.Classify(a.data))
		}
		const usualTrain = 6
		queued := a.conn.speaker.incoming.items
		prefetch.Slice(queued[max(0, len(queued)-1):min(len(queued)+usualTrain, cap(queued))])
	})
}

func warmPassages(passages []passage) {
	for i := range passages {
		prefetch.Of(&passages[i].conn.outlet)
		prefetch.Slice(passages[i].data)
	}
}

// warmSpeakers prefetches for the visits that are due by now.
func warmSpeakers(speakers []*speaker, now clock.Time) {
	for _, s := range speakers {
		prefetch.Of(&s.listener)
	}
	for _, s := range speakers {
		prefetch.Slice(s.conns)
		prefetch.Slice(s.incoming.waiting())
		if s.warmer != nil {
			s.warmer.Warm()
		}
		if c := s.active; c != nil {
			prefetch.Of(&c.ends)
			prefetch.Of(&c.downlink.dues)
			prefetch.Of(&c.uplink)
		}
		if s.stepAt <= now {
			prefetch.Of(&s.sender)
		}
	}
	for _, s := range speakers {
		s.eachDue(now, func(in *incoming) { prefetch.Slice(in.data) }, func(t *track) { prefetch.Of(t) })
		for _, c := range s.conns {
			prefetch.Of(&c.ends)
			if s.stepAt <= now {
				prefetch.Of(&c.failoverState)
			}
		}
		if c := s.active; c != nil {
			c.up.memory.Ask()
			prefetch.Of(c.cipher)
			prefetch.Of(c.stock)
		}
		if s.stepAt <= now {
			prefetch.Of(s.studio.camera)
		}
	}
	for _, s := range speakers {
		s.eachDue(now, func(*incoming) {}, func(t *track) {
			prefetch.Of(&s.played[t.slot][t.kind])
			prefetch.Slice(t.decoder.pending[:min(len(t.decoder.pending)+1, cap(t.decoder.pending))])
			prefetch.Slice(t.nacks.gaps[:min(len(t.nacks.gaps)+1, cap(t.nacks.gaps))])
			t.receiver.Warm()
		})
		if c := s.active; c != nil {
			if s.stepAt <= now {
				c.cipher.WarmToSeal()
				s.warmHistory(now)
			}
			if c.stock != nil {
				c.cipher.WarmToOpen(rtc.RTP)
				c.stock.arrivals.Warm()
			}
		}
	}
}

// warmHistory prefetches where the packets of a video frame will be kept, if one is due.
func (s *speaker) warmHistory(now clock.Time) {
	if s.studio.videoAt > now {
		return
	}
	c := s.active
	stream := &c.uplink.streams[rtc.Video]
	for seq := int(stream.next); seq < int(stream.next)+fecGroup; seq++ {
		if c.stock != nil && c.stock.history[rtc.Video] != nil {
			history := c.stock.history[rtc.Video]
			prefetch.Slice(history[seq%len(history)].payload)
		} else if stream.history != nil {
			prefetch.Slice(stream.history[seq%len(stream.history)])
		}
	}
}

// eachDue calls item for each datagram that has crossed the link by now, and track for each of their tracks, though not twice in a row.
func (s *speaker) eachDue(now clock.Time, item func(*incoming), track func(*track)) {
	waiting := s.incoming.waiting()
	for i := 0; i < len(waiting) && waiting[i].at <= now; i++ {
		item(&waiting[i])
		if t := waiting[i].track; t != nil && (i == 0 || t != waiting[i-1].track) {
			track(t)
		}
	}
}
