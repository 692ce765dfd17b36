package speaker

import (
	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

// promptEchoes is how many of a connection's first sender reports are answered at
// once. The relay needs three round trips to place our stream in time, and some are lost.
const promptEchoes = 8

// A downlink is what one connection receives.
type downlink struct {
	bySlot [room.Slots][rtc.Kinds]*track
	tracks []*track
	due    clock.Time // no track has anything to ask for before this
	echoes int
}

// A track is one kind of one slot.
type track struct {
	slot     int
	kind     rtc.Kind
	receiver *rtc.Receiver
	decoder  decoder
}

func (c *connection) track(slot int, kind rtc.Kind) *track {
	d := &c.downlink
	if d.bySlot[slot][kind] == nil {
		t := &track{slot: slot, kind: kind, receiver: rtc.NewReceiver(kind, rtc.SpeakerFormats)}
		d.bySlot[slot][kind], d.tracks = t, append(d.tracks, t)
	}
	return d.bySlot[slot][kind]
}

func (c *connection) receiveMedia(now clock.Time, p rtc.Packet) {
	slot, kind, ok := rtc.SlotOf(p.SSRC)
	if !ok {
		return
	}
	s, t := c.speaker, c.track(slot, kind)
	if t.receiver.Receive(now, p, func(p rtc.Packet) { c.decode(now, t, p) }) {
		s.down.Repair += len(p.Payload)
	} else if size := len(p.Payload); size > 0 {
		if p.Type == rtc.SpeakerFormats.Redundant {
			size = min(size, synthetic.PacketSamples(s.Profile))
		}
		s.down.Packets++
		s.down.Media += size
		s.down.Repair += len(p.Payload) - size
	}
	s.down.Padding += p.Padding
	c.downlink.due = min(c.downlink.due, t.receiver.Due())
	s.loop.wake(s, c.downlink.due)
}

func (c *connection) noteReport(now clock.Time, m rtc.Message) {
	slot, kind, ok := rtc.SlotOf(m.SSRC)
	if !ok {
		return
	}
	l, receiver := c.speaker.loop, c.track(slot, kind).receiver
	receiver.NoteReport(now, m)
	if m.SSRC == rtc.SlotSSRC(0, rtc.Audio) && c.downlink.echoes < promptEchoes {
		c.downlink.echoes++
		l.plain = rtc.AppendReceiverReport(l.plain[:0], rtc.AudioSSRC, receiver.Report(now))
		c.sendRTCP(l.plain)
	}
}

func (c *connection) decode(now clock.Time, t *track, p rtc.Packet) {
	s := c.speaker
	if t.kind == rtc.Audio {
		if stamp, ok := synthetic.ReadSound(p.Payload); ok {
			s.play(t, stamp)
		}
		return
	}
	t.decoder.add(now, p, func(shot synthetic.Shot) { s.play(t, shot.Stamp) })
	if c == s.active && t.decoder.wantsKeyframe(now) {
		s.loop.plain = rtc.AppendKeyframeRequest(s.loop.plain[:0], rtc.AudioSSRC, p.SSRC)
		c.sendRTCP(s.loop.plain)
	}
}

// play shows a frame, unless the other connection has brought it already.
func (s *speaker) play(t *track, stamp synthetic.Stamp) {
	if !s.played[t.slot][t.kind].add(stamp) {
		return
	}
	f := Frame{room.Speaker(stamp.Source - s.sources), t.kind, stamp.Index}
	if s.dismissed(f.Speaker) {
		s.Observer.Discarded(f, s.loop.wall)
	} else {
		s.Observer.Played(f, s.loop.wall)
	}
}

// askForRepair sends the requests that are due, and returns when the next is.
func (c *connection) askForRepair(now clock.Time) clock.Time {
	d, l := &c.downlink, c.speaker.loop
	if d.due > now {
		return d.due
	}
	d.due, l.plain = never, l.plain[:0]
	for _, t := range d.tracks {
		l.missing = t.receiver.Missing(now, c.roundTrip, l.missing[:0])
		l.plain = rtc.AppendNack(l.plain, rtc.AudioSSRC, rtc.SlotSSRC(t.slot, t.kind), l.missing)
		d.due = min(d.due, t.receiver.Due())
	}
	if len(l.plain) > 0 {
		c.sendRTCP(l.plain)
	}
	return d.due
}
