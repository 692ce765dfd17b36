package speaker

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A connection's first promptReports sender reports are answered at once, and so are any more within
// promptTime. To place our stream in time the relay needs an RTT that met no queue, and asks until it has one.
const promptReports, promptTime = 8, 6 * time.Second

// nackSpacing is the least time between two of the app's NACKs. A relay sends in bursts, whose losses so share one datagram.
const nackSpacing = 20 * time.Millisecond

// A downlink is what one connection receives.
type downlink struct {
	bySlot   [room.Slots][rtc.Kinds]*track
	tracks   []*track
	dues     dues
	answered int
	began    clock.Time // when the first sender report came
}

// dues says when each of a downlink's tracks has something to NACK.
type dues struct {
	tracks   int
	feedback clock.Time // of a stock speaker's next transport-cc feedback
	quiet    clock.Time // no NACK leaves before this
	at       [room.Slots * rtc.Kinds]clock.Time
}

func (d *dues) first() clock.Time {
	first := never
	for _, at := range d.at[:d.tracks] {
		first = min(first, at)
	}
	return min(d.feedback, max(first, d.quiet))
}

// setDue notes when a track next has something to NACK.
func (c *connection) setDue(t *track, due clock.Time) {
	if at := &c.downlink.dues.at[t.index]; *at != due {
		*at = due
		c.planFeedback()
	}
}

func (c *connection) planFeedback() { c.feedbackAt = c.speaker.loop.turnAt(c.downlink.dues.first()) }

// A track is one kind of one slot.
type track struct {
	index, slot int
	kind        rtc.Kind
	receiver    rtc.Receiver
	decoder     decoder
	frames      *assembler // of a speaker with a Listener
	nacks       nackList   // of a stock speaker, which does not ask the receiver what is missing
}

func (c *connection) track(slot int, kind rtc.Kind) *track {
	d := &c.downlink
	if d.bySlot[slot][kind] == nil {
		t := &track{index: len(d.tracks), slot: slot, kind: kind, receiver: *rtc.NewReceiver(kind, c.speaker.client.formats.OfSlots())}
		d.bySlot[slot][kind], d.tracks = t, append(d.tracks, t)
		d.dues.tracks, d.dues.at[t.index] = len(d.tracks), never
	}
	return d.bySlot[slot][kind]
}

// A packet is all that a listener needs of an RTP packet.
type packet struct {
	rtc.Header
	size, padding uint16
	sum           uint32 // what a video packet adds to its frame's checksum
	// shot has the frame tag of audio, or of a frame in its first packet. Its Source is 0 if there is none.
	shot synthetic.Shot
}

// read gives an audio packet no frame tag unless all its samples are intact, so a damaged one is never played.
func (p *packet) read(profile feed.Profile, kind rtc.Kind, from *rtc.Packet) {
	p.Header, p.size, p.padding = from.Header, uint16(len(from.Payload)), uint16(from.Padding)
	if kind == rtc.Video {
		p.shot, p.sum = synthetic.ReadPayload(from.Payload)
	} else if frameTag, ok := synthetic.ReadSound(from.Payload); ok && synthetic.IntactSound(profile, frameTag, from.Payload) {
		p.shot.FrameTag = frameTag
	} else {
		p.shot.Source = 0
	}
}

// openMedia returns no track for a datagram that is not authentic.
func (c *connection) openMedia(datagram []byte, into *packet) *track {
	if c.cipher == nil {
		return nil
	}
	p, authentic := c.cipher.OpenRTP(datagram)
	slot, kind, ok := rtc.SlotOf(p.SSRC)
	if !authentic || !ok {
		return nil
	}
	into.read(c.speaker.profile, kind, &p)
	return c.track(slot, kind)
}

func (c *connection) receiveMedia(now clock.Time, t *track, p *packet) {
	s := c.speaker
	c.heard, c.fed = now, now
	// The app's slots have no FEC or RED, so the receiver needs no payload, and can hand up only p.
	if t.receiver.Receive(now, rtc.Packet{Header: p.Header}, func(rtc.Packet) { c.decode(now, t, p) }) {
		s.down.Repair += int(p.size)
	} else {
		s.down.Packets++
		s.down.Media += int(p.size)
	}
	s.down.Padding += int(p.padding)
	c.setDue(t, t.receiver.Due())
}

func (c *connection) noteReport(now clock.Time, m rtc.Message) {
	slot, kind, ok := rtc.SlotOf(m.SSRC)
	if !ok {
		return
	}
	l, receiver := c.speaker.loop, &c.track(slot, kind).receiver
	receiver.NoteReport(now, m)
	d := &c.downlink
	if d.answered == 0 {
		d.began = now
	}
	if c.stock == nil && m.SSRC == rtc.SlotSSRC(0, rtc.Audio) && (d.answered < promptReports || now.Sub(d.began) < promptTime) {
		d.answered++
		l.plain = rtc.AppendReceiverReport(l.plain[:0], rtc.AudioSSRC, receiver.Report(now))
		c.sendRTCP(l.plain)
	}
}

func (c *connection) decode(now clock.Time, t *track, p *packet) {
	s := c.speaker
	if t.kind == rtc.Audio {
		if p.shot.Source != 0 {
			s.play(c, t, p.shot.FrameTag)
		}
		return
	}
	if !p.shot.Key {
		t.receiver.NoOpening(now, p.Seq)
	}
	if waiting := t.decoder.add(now, p, func(shot synthetic.Shot) { s.play(c, t, shot.FrameTag) }); waiting.Source != 0 {
		s.observer.Undecodable(Frame{room.Speaker(waiting.Source - s.sources), t.kind, waiting.Index}, s.loop.wall)
	}
	if c == s.active && t.decoder.wantsKeyframe(now, s.client.stuckFor) {
		s.loop.plain = rtc.AppendPLI(s.loop.plain[:0], rtc.AudioSSRC, p.SSRC)
		c.sendRTCP(s.loop.plain)
	}
}

// play shows a frame, unless the other connection has brought it already.
func (s *speaker) play(c *connection, t *track, frameTag synthetic.FrameTag) {
	if !s.played[t.slot][t.kind].add(frameTag) {
		return
	}
	f := Frame{room.Speaker(frameTag.Source - s.sources), t.kind, frameTag.Index}
	if s.dismissed(f.Speaker) || t.kind == rtc.Video && slices.Contains(s.videoMuted, f.Speaker) {
		s.observer.Discarded(f, c.assignment.Node, s.loop.wall)
	} else {
		s.observer.Played(f, s.loop.wall)
	}
}

// sendFeedback sends the NACKs that are due, in one datagram, and transport-cc feedback if that is due.
func (c *connection) sendFeedback(now clock.Time) {
	d, l := &c.downlink, c.speaker.loop
	if d.dues.feedback <= now {
		c.sendTransportFeedback()
	}
	l.plain = l.plain[:0]
	for i, due := range d.dues.at[:d.dues.tracks] {
		if due > now {
			continue
		}
		t := d.tracks[i]
		if c.stock != nil {
			l.missing = t.nacks.missing(now, c.rtt, l.missing[:0])
			d.dues.at[i] = t.nacks.due(c.rtt)
		} else {
			l.missing = t.receiver.Missing(now, c.rtt, l.missing[:0])
			d.dues.at[i] = t.receiver.Due()
		}
		l.plain = rtc.AppendNack(l.plain, rtc.AudioSSRC, rtc.SlotSSRC(t.slot, t.kind), l.missing)
	}
	if len(l.plain) > 0 {
		if c.sendRTCP(l.plain); c.stock == nil {
			d.dues.quiet = now.Add(nackSpacing)
		}
	}
	c.planFeedback()
}
