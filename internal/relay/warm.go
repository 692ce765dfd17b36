package relay

import (
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/prefetch"
)

// A busy loop comes back to a speaker every few milliseconds, and by then has pushed
// them out of the cache. So before it serves many, it walks down the pointers of them
// all, one level at a time, and prefetches. Nothing in this file changes any result.

// A sender is where a datagram seems to come from.
type sender struct {
	*conn
	protocol rtc.Protocol
	datagram []byte
}

func (s sender) kind() rtc.Kind {
	kind, _ := s.formats.KindOf(rtc.TypeOf(s.datagram))
	return kind
}

// warm prepares to receive datagrams.
func (c *core) warm(datagrams []rtc.Datagram) {
	senders := c.senders[:0]
	for _, d := range datagrams {
		if conn := c.byAddr[d.Addr]; conn != nil {
			prefetch.Of(conn)
			senders = append(senders, sender{conn, rtc.Classify(d.Data), d.Data})
		}
	}
	for _, s := range senders {
		if prefetch.Of(s.cipher); s.protocol != rtc.RTP {
			prefetch.Of(s.downlink)
			continue
		}
		prefetch.Of(s.receivers[s.kind()])
		prefetch.Of(s.stream)
		prefetch.Of(&s.downlink.slots)
		prefetch.Slice(s.ingresses)
		prefetch.Of(&s.room.due)
		prefetch.Of(&s.room.nackAt[s.seat])
		prefetch.Of(&s.room.seats[s.seat])
	}
	for _, s := range senders {
		switch {
		case s.cipher == nil:
		case s.protocol == rtc.RTP:
			s.cipher.WarmToOpen(rtc.RTP)
			s.receivers[s.kind()].Warm()
			s.stream.warm(s.kind())
		case s.protocol == rtc.RTCP:
			s.cipher.WarmToOpen(rtc.RTCP)
			s.downlink.warmLogs()
		}
	}
	for _, s := range senders {
		if s.protocol == rtc.RTCP {
			s.downlink.warmForFeedback()
		}
	}
	clear(senders) // they would keep closed connections in memory
	c.senders = senders
}

// warmRooms is how many rooms' subscriptions are prefetched at a time.
const warmRooms = 4

// warmSubscriptions prepares for an export.
func warmSubscriptions(subs []*subscription) {
	for _, s := range subs {
		prefetch.Of(s)
	}
	for _, s := range subs {
		prefetch.Slice(s.cursors)
		prefetch.Of(&s.room.core)
		prefetch.Of(&s.room.spec.source)
		prefetch.Of(&s.room.gone)
	}
	each := func(warm func(c *cursor)) {
		for _, s := range subs {
			for i := range s.cursors {
				warm(&s.cursors[i])
			}
		}
	}
	each(func(c *cursor) { prefetch.Of(c.stream) })
	each(func(c *cursor) { c.stream.history.WarmPage(c.at) })
	each(func(c *cursor) { c.stream.history.WarmRecord(c.at) })
}

// warm prepares for a tick.
func (s *roomState) warm() {
	for i := range s.seats {
		prefetch.Of(s.seats[i].conn)
		prefetch.Of(s.seats[i].video)
	}
	for i := range s.seats {
		if c := s.seats[i].conn; c != nil && c.listening {
			prefetch.Of(c.cipher)
			prefetch.Of(c.downlink)
			s.seats[i].video.warm(rtc.Video)
		}
	}
	for i := range s.seats {
		if c := s.seats[i].conn; c != nil && c.listening {
			c.cipher.WarmToSeal()
			c.downlink.warm()
			s.seats[i].video.warmLastFrame()
		}
	}
	for i := range s.seats {
		if c := s.seats[i].conn; c != nil && c.listening {
			c.downlink.warmToSend()
		}
	}
}

// warm prefetches where the newest packet of a kind is noted, if there is a stream. Of simulcast it takes one layer.
func (s *stream) warm(kind rtc.Kind) {
	if s == nil {
		return
	}
	t := &s.audio
	if kind == rtc.Video {
		t = &s.first.track
	}
	if t.history != nil && !t.history.Empty() {
		t.history.Warm()
		prefetch.Of(t.entry(t.newest))
	}
}

func (s *stream) warmLastFrame() {
	const frame = 2200 // of the standard profile, with its sound
	if s != nil {
		records := s.history.Tail()
		prefetch.Slice(records[max(0, len(records)-frame):])
	}
}

func (d *downlink) warm() {
	for i := range d.videos {
		if p := &d.videos[i]; p.from != nil && p.sent != nil {
			prefetch.Of(p.record(p.newest + 1))
		}
	}
	for i := range d.audios {
		if p := &d.audios[i]; p.sent != nil {
			prefetch.Of(&p.sent[(p.newest+1)%sentAudioSize])
		}
	}
	d.warmLogs()
}

// warmLogs prefetches the state of transport-cc, if the listener has that.
func (d *downlink) warmLogs() {
	if l := d.repair.log; l != nil {
		prefetch.Of(&l.next)
		d.bandwidth.Warm()
	}
}

func (d *downlink) warmToSend() {
	if l := d.repair.log; l != nil {
		prefetch.Of(l.entry(l.next))
		prefetch.Of(l.entry(l.next + 5))
		d.bandwidth.WarmToSend()
	}
}

func (d *downlink) warmForFeedback() {
	const perLine, most = 5, 40 // entries
	if l := d.repair.log; l != nil {
		for seq := l.judged; seq < min(l.next, l.judged+most); seq += perLine {
			prefetch.Of(l.entry(seq))
		}
		d.bandwidth.WarmForFeedback()
	}
}
