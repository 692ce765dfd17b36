package relay

import (
	"math"

	"kiteline.dev/kiteline/internal/relay/downlink"
	"kiteline.dev/kiteline/internal/relay/packetlog"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/prefetch"
)

// A room's tick touches some 600 cache lines behind up to nine levels of pointers, and a busy loop has none of them in its cache.
// So the tick first walks down all of its pointers, one level at a time, and prefetches just what it will touch.
// Nothing in this file changes any result. journal/cost-of-sending.md has the measurements.
//
// To take a field's address reads the struct, and so waits for memory, unless the compiler has seen that its pointer is not nil.

// A warming is the walk down the pointers of one room.
type warming struct {
	room *roomState
	now  clock.Time
	// The first few of conns listen here.
	conns     [room.MaxSeats]*conn
	listeners int
	// These have a bit for each seat that has sent something since the last tick.
	newVideo, newAudio uint16
}

// A tickMark is how far a stream had got at its room's last tick.
type tickMark struct {
	unsent packetlog.Position // listeners have had the records before this
	video  int64              // and the packets of the first layer before this
}

// markTick notes that the stream's listeners have had all that they could.
func (s *stream) markTick() {
	s.ticked = tickMark{s.history.End(), s.first.reach.end}
	if at := s.first.entry(s.first.reach.end); at != nil && *at > forgotten && !s.first.simulcast() {
		s.ticked.unsent = *at
	}
}

// warm prepares for a tick.
func (s *roomState) warm(now clock.Time) {
	prefetch.Fields(&s.closing, &s.log)
	prefetch.Fields(&s.talkers, &s.usage.repairs)
	prefetch.Fields(&s.gallery, &s.far)
	for i := range s.seats {
		prefetch.Fields(&s.seats[i].Seat, &s.seats[i].streams)
	}
	for i := range s.seats {
		s.seats[i].warmParts()
	}
	w := warming{room: s, now: now}
	w.warmHeads()
	conns := w.conns[:w.listeners]
	for _, c := range conns {
		w.warmSlots(c)
	}
	for i := range s.seats {
		if st := s.seats[i].source(); st != nil && (w.newVideo|w.newAudio)>>i&1 != 0 {
			st.history.WarmRecords(st.ticked.unsent, math.MaxInt)
		}
	}
	asking := conns[:0]
	for _, c := range conns {
		if w.warmRecords(c); c.listener.link.Waiting() > 0 || c.listener.link.Repeating() {
			asking = append(asking, c)
			c.listener.warmRequests(0)
		}
	}
	for level := 1; level < packetLevels; level++ {
		for _, c := range asking {
			c.listener.warmRequests(level)
		}
	}
}

// source returns the stream that most of the seat's listeners get, or nil.
func (s *seat) source() *stream {
	if s.video != nil {
		return s.video
	}
	return s.audio
}

// warmParts prefetches what the seat points at.
func (s *seat) warmParts() {
	if c := s.conn; c != nil {
		prefetch.Fields(&c.room, &c.formats)
		prefetch.Of(&c.mediaAt)
		prefetch.Of(&c.stream)
		prefetch.Fields(&c.greeted, &c.arrivals)
		prefetch.Fields(&c.uplinkLoss, &c.answers)
		c.capture.WarmForTick()
	}
	if st := s.source(); st != nil {
		prefetch.Fields(&st.speaker, &st.audio)
		st.history.WarmToRead()
		prefetch.Of(&st.ranked[0])
		prefetch.Of(&st.first)
	}
	prefetch.Slice(s.audios)
	prefetch.Slice(s.streams)
}

// warmHeads finds who listens and what is new, and prefetches the listeners and the streams' indexes.
func (w *warming) warmHeads() {
	for i := range w.room.seats {
		seat := &w.room.seats[i]
		if c := seat.conn; c != nil && c.listening {
			w.conns[w.listeners], w.listeners = c, w.listeners+1
			prefetch.Of(c.cipher)
			if l := c.listener; l != nil {
				prefetch.Fields(&l.room, &l.rationed)
				l.link.Warm()
			}
		}
		st := seat.source()
		if st == nil {
			continue
		}
		if l := &st.first; seat.video != nil && (l.reach.end != st.ticked.video || l.reach.since != 0 || l.simulcast()) {
			w.newVideo |= 1 << i
			l.warmEntries(st.ticked.video)
		}
		if len(seat.audios) > 0 {
			w.newAudio |= 1 << i
			st.audio.warmEntries(seat.audios[0].seq - 1)
		}
		if (w.newVideo|w.newAudio)>>i&1 != 0 {
			st.history.WarmPages(st.ticked.unsent)
		}
	}
}

// warmEntries prefetches the index's entries of one packet and of the newest.
func (t *track) warmEntries(from int64) {
	prefetch.Of(t.entry(from))
	prefetch.Of(t.entry(t.newest))
}

// warmSlots prefetches a listener's keys, and their slots: all of one that has something new, and of the others what shows that.
func (w *warming) warmSlots(c *conn) {
	l := c.listener
	c.cipher.WarmToSeal()
	if c.arrivalsDue(w.now) {
		c.arrivals.Warm()
		c.cipher.WarmToSealRTCP()
	} else if w.now.Sub(c.reports.receiver) >= receiverReportEvery {
		c.cipher.WarmToSealRTCP()
	}
	l.link.WarmLogs()
	for slot := range room.Slots {
		video, seat := &l.videos[slot], room.SeatInSlot(l.seat, slot)
		if w.newVideo>>seat&1 != 0 {
			prefetch.Of(video)
		} else {
			prefetch.Fields(&video.from, &video.filled)
		}
		if w.newAudio>>seat&1 != 0 {
			prefetch.Of(&l.audios[slot])
		}
	}
}

// warmRecords prefetches where a listener's next packets will be noted.
func (w *warming) warmRecords(c *conn) {
	l, packets := c.listener, 0
	for slot := range room.Slots {
		video, seat := &l.videos[slot], room.SeatInSlot(l.seat, slot)
		if w.newVideo>>seat&1 != 0 && video.from != nil && video.sent != nil {
			n := int(max(1, min(video.from.reach.end-video.next, minQuota)))
			first := int(video.newest+1) & (len(video.sent) - 1)
			prefetch.Slice(video.sent[first:min(first+n, len(video.sent))])
			if packets += n; video.firstHole != 0 {
				prefetch.Of(video.record(video.firstHole))
			}
		}
		if audio := &l.audios[slot]; w.newAudio>>seat&1 != 0 && audio.sent != nil {
			sent, first, n := audio.sent, int(audio.newest+1)%sentAudioSize, len(w.room.seats[seat].audios)
			prefetch.Slice(sent[first:min(first+n, sentAudioSize)])
			packets += n
		}
	}
	l.link.WarmToSend(packets)
}

// warmToAnswer prefetches all that some listeners' retransmissions need. Their links have just been used.
func warmToAnswer(conns []*conn) {
	for _, c := range conns {
		prefetch.Of(c.cipher)
		prefetch.Of(&c.reports.anything)
		prefetch.Of(&c.room.usage.repairs)
		c.listener.link.WarmLogs()
		c.listener.warmRequests(1)
	}
	for level := 2; level < packetLevels; level++ {
		for _, c := range conns {
			if c.listener.warmRequests(level); level == 2 {
				c.cipher.WarmToSeal()
				c.listener.link.WarmToSend(0)
			}
		}
	}
}

func (l *listener) warmRequests(level int) {
	for id := range l.link.Requests() {
		l.warmPacket(id, level)
	}
}

// packetLevels counts the levels on the way to a packet that has been sent: the slot, its record and track, the index, the page, the bytes.
const packetLevels = 5

// warmPacket prefetches one of those levels.
func (l *listener) warmPacket(id downlink.PacketID, level int) {
	const audioBytes = 256 // of most codecs' packets, with the record's header
	var t *track
	var seq int64
	bytes := rtc.MaxPayload
	if id.Kind == rtc.Audio {
		s := &l.audios[id.Slot]
		if level == 0 {
			prefetch.Of(s)
			return
		}
		n, from, sent := s.newest.Widen(id.Seq), s.from, s.sent
		if from == nil || sent == nil || n < 0 {
			return
		}
		if level == 1 {
			prefetch.Of(&sent[n%sentAudioSize])
			prefetch.Fields(&from.speaker, &from.audio)
			return
		}
		t, seq, bytes = &from.audio, int64(n)-s.seqOffset, audioBytes
	} else {
		s := &l.videos[id.Slot]
		if level == 0 {
			prefetch.Of(s)
			return
		}
		from := s.sending
		if from == nil || s.sent == nil {
			return
		}
		sent := s.record(rtc.Seq(id.Seq))
		if level == 1 {
			prefetch.Of(sent)
			prefetch.Fields(&from.track, &from.stream)
			return
		}
		if t, seq = &from.track, sent.source(from); level == 2 && from.stream != nil {
			prefetch.Fields(&from.stream.speaker, &from.stream.ended)
		}
	}
	switch at, history := t.entry(seq), t.history; {
	case at == nil || history == nil:
	case level == 2:
		prefetch.Of(at)
		history.WarmToRead()
	case level == 3:
		history.WarmPages(*at)
	default:
		history.WarmRecords(*at, bytes)
	}
}
