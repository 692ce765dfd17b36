package relay

import (
	"iter"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/prefetch"
)

// A busy loop hears from each speaker about every 10 ms, and by then has pushed their state out of the cache. A trip to memory takes a
// tenth as long as all the work on a datagram, and that work follows six levels of pointers. So datagrams pass through a pipeline:
// while the loop works on one, each of the next six has one more level prefetched. Nothing in this file changes any result.
// journal/receiving.md has the measurements.

// A sender is where a datagram seems to come from. Its conn is nil if the address is not known, or the datagram is not SRTP or SRTCP.
type sender struct {
	*conn
	datagram []byte
	isRTP    bool
	kind     rtc.Kind
	delivers bool // it is RTP that is likely to bring a new packet
}

// mayAck reports whether the datagram may be transport-cc feedback. The other requests are prefetched in requests.go.
func (s *sender) mayAck() bool { return s.formats.SlotTransportCC != [rtc.Kinds]uint8{} }

// warmed yields each of some datagrams, once the state that it will touch has been prefetched.
func (c *core) warmed(datagrams []rtc.Datagram) iter.Seq[rtc.Datagram] {
	return func(yield func(rtc.Datagram) bool) {
		const depth = 6
		var senders [8]sender // a ring
		at := func(i int) *sender { return &senders[i&(len(senders)-1)] }
		for i := -depth; i < len(datagrams); i++ {
			// The last level goes first, since its lines are needed soonest.
			at(i + 1).warmPayloads()
			at(i + 2).warmTables()
			at(i + 3).warmDelivery()
			at(i + 4).warmParts()
			if *at(i + 5) = (sender{}); i+5 >= 0 && i+5 < len(datagrams) {
				at(i+5).warmConn(c, &datagrams[i+5])
			}
			if i+depth < len(datagrams) {
				c.recentAddrs.warm(datagrams[i+depth].Addr)
				prefetch.Slice(datagrams[i+depth].Data[:min(len(datagrams[i+depth].Data), 1)])
			}
			if i >= 0 && !yield(datagrams[i]) {
				return
			}
		}
	}
}

// Taking a field's address makes Go check the pointer for nil by reading the struct, which waits for memory. The copies and explicit nil
// checks of pointers below let the compiler leave that read out.

func (s *sender) warmConn(core *core, d *rtc.Datagram) {
	protocol := rtc.Classify(d.Data)
	if protocol != rtc.RTP && protocol != rtc.RTCP {
		return
	}
	c := core.connAt(d.Addr)
	s.conn, s.datagram, s.isRTP = c, d.Data, protocol == rtc.RTP
	switch {
	case c == nil:
	case s.isRTP:
		prefetch.Fields(&c.room, &c.inline[rtc.Video])
	default:
		prefetch.Fields(&c.room, &c.policer)
	}
}

// warmParts prefetches what the connection points at.
func (s *sender) warmParts() {
	c := s.conn
	if c == nil {
		return
	}
	room, listener := c.room, c.listener
	if room == nil || listener == nil {
		return
	}
	prefetch.Of(c.cipher)
	prefetch.Fields(&room.ticked, &room.core)
	prefetch.Of(&room.usage.cpu)
	if !s.isRTP {
		c.capture.WarmForRTCP()
		if s.mayAck() {
			prefetch.Of(&listener.room)
			listener.link.Warm()
		}
		return
	}
	kind, _ := c.formats.KindOf(rtc.TypeOf(s.datagram))
	s.kind = kind
	prefetch.Of(c.receivers[kind])
	prefetch.Fields(&room.due, &room.nextNACK)
	prefetch.Of(&room.nackAt[c.seat])
	prefetch.Fields(&room.spec.real, &room.spec.thin)
	if c.formats.TransportCC != 0 {
		prefetch.Of(&c.arrivals)
	}
}

// warmDelivery prefetches the key, and what a new packet is dated, judged and stored by.
func (s *sender) warmDelivery() {
	c := s.conn
	if c == nil || c.cipher == nil {
		return
	}
	if !s.isRTP {
		c.cipher.WarmToOpen(rtc.RTCP)
		return
	}
	room, listener, kind := c.room, c.listener, s.kind
	c.cipher.WarmToOpen(rtc.RTP)
	if c.formats.TransportCC != 0 {
		c.arrivals.WarmToRecord()
	}
	c.receivers[kind].Warm()
	if s.delivers = c.simulcast != nil || c.receivers[kind].MayDeliver(s.datagram); !s.delivers || room == nil || listener == nil {
		return
	}
	prefetch.Of(&listener.slots)
	c.capture.Warm(kind)
	c.queue.Warm(kind)
	seat := &room.seats[c.seat]
	prefetch.Fields(seat, &seat.remoteAt)
	prefetch.Of(&room.closing)
	if st := c.stream; st != nil {
		prefetch.Fields(&st.local, &st.audio)
		st.history.WarmFields()
		if kind == rtc.Video {
			prefetch.Of(&st.ranked[0])
			prefetch.Fields(&st.first.track, &st.first.keyframes)
			prefetch.Of(&c.ingresses[0])
		}
	}
}

// warmTables prefetches where the packet will be noted.
func (s *sender) warmTables() {
	if s.conn != nil && !s.isRTP && s.mayAck() {
		s.listener.link.WarmLogs()
	}
	if !s.delivers {
		return
	}
	s.queue.WarmTracks()
	if s.stream.warm(s.kind); s.kind == rtc.Audio {
		audios := s.room.seats[s.seat].audios
		prefetch.Slice(audios[len(audios):min(len(audios)+1, cap(audios))])
	} else if s.stream != nil {
		keyframes := s.stream.first.keyframes
		prefetch.Slice(keyframes[max(0, len(keyframes)-1):])
	}
}

// warmPayloads prefetches where the packet will be stored, and the video packet before it, which is likely to be of the same frame.
func (s *sender) warmPayloads() {
	switch {
	case s.conn == nil:
	case !s.isRTP:
		if s.mayAck() {
			s.listener.link.WarmForFeedback()
		}
	case !s.delivers:
		s.receivers[s.kind].WarmFEC(s.datagram)
	default:
		s.queue.WarmTrack(s.kind)
		s.warmHistory()
	}
}

func (s *sender) warmHistory() {
	st, bytes := s.stream, 1
	if st == nil || s.kind == rtc.Video && s.simulcast != nil {
		return
	}
	if st.history.WarmEnd(len(s.datagram)); s.kind == rtc.Audio {
		return
	}
	if s.receivers[rtc.Video].WarmFEC(s.datagram) {
		bytes = len(s.datagram)
	}
	if newest := st.first.entry(st.first.newest); newest != nil {
		st.history.WarmRecord(*newest, bytes)
	}
}
