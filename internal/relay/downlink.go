package relay

import (
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/trial"
	"kiteline.dev/kiteline/internal/trunk"
)

const (
	// A slot that is catching up is sent a packet for each catchUpPace, and at least
	// minQuota in a tick, which is a keyframe and two frames of the standard profile.
	catchUpPace = 2 * time.Millisecond
	minQuota    = 12
)

// A downlink is the outward half of a connection: one listener's slots.
type downlink struct {
	slots    [rtc.Kinds]int // how many the listener offered
	sounds   [room.Slots]soundSlot
	pictures [room.Slots]pictureSlot
	trials   trials
	ticked   clock.Time

	resends resends
	width   width
}

// deliver puts in the outbox what the other seats have for this listener.
func (c *conn) deliver(now clock.Time) {
	d, out := &c.downlink, &c.core().outbox
	quota := max(minQuota, int(min(now.Sub(d.ticked), idleTick)/catchUpPace))
	d.ticked = now

	sent := 0
	for slot := range room.Slots {
		source := &c.stage.seats[room.SeatInSlot(c.seat, slot)]
		if len(source.sounds) > 0 && slot < d.slots[rtc.Audio] {
			sent += c.deliverSound(out, slot, source)
		}
		if picture := &d.pictures[slot]; d.width.hides(slot) {
			picture.from, picture.notBefore = nil, now
		} else if slot < d.slots[rtc.Video] && picture.follow(source.picture) {
			sent += c.deliverPicture(out, slot, quota)
		}
	}
	d.resends.earn(sent)
	d.width.sent += sent
	c.core().counts[countForwarded] += uint64(sent)
}

func (c *conn) deliverSound(out *outbox, slot int, source *seat) (sent int) {
	var p trunk.Packet
	for _, sound := range source.sounds {
		if !sound.from.get(rtc.Audio, sound.seq, &p) {
			continue
		}
		if _, ok := c.formats.SlotType(codecOf(&p)); !ok {
			continue
		}
		if h, ok := c.downlink.sounds[slot].forward(sound.from, &p); ok {
			h, payload := c.address(h, slot, &p), p.Payload
			var last trunk.Packet
			if trial.DownParity && sound.from.get(rtc.Audio, sound.seq-1, &last) {
				// A resend goes without the redundancy, under the same nonce: good only for a trial.
				h.Type, payload = c.formats.Redundant, rtc.AppendRedundant(nil, h.Type, p.Payload, last.Payload, uint32(p.Time-last.Time))
			}
			out.add(parcel{header: h, payload: payload})
			sent++
		}
	}
	return sent
}

func (c *conn) deliverPicture(out *outbox, slot, quota int) (sent int) {
	var p trunk.Packet
	for ; sent < quota || c.downlink.trials.covered > 0; sent++ {
		h, record := c.downlink.pictures[slot].take(&p)
		if record == nil {
			return sent
		}
		if trial.DownParity {
			record = nil // parity covers padding, which is chosen too late
		}
		h = c.address(h, slot, &p)
		out.add(parcel{header: h, payload: p.Payload, record: record})
		c.protect(out, slot, h, p.Payload)
	}
	c.stage.hurry()
	return sent
}

func (c *conn) address(h rtc.Header, slot int, p *trunk.Packet) rtc.Header {
	h.SSRC = rtc.SlotSSRC(slot, kindOf(p))
	h.Type, _ = c.formats.SlotType(codecOf(p))
	return h
}

// stop lets go of the sources, so that a listener who comes back starts afresh.
func (d *downlink) stop() {
	if d.ticked == 0 {
		return
	}
	d.ticked = 0
	for slot := range room.Slots {
		d.sounds[slot].from, d.pictures[slot].from = nil, nil
	}
}

func (c *conn) askedForKeyframe(now clock.Time, ssrc uint32) {
	if slot, kind, ok := rtc.SlotOf(ssrc); ok && kind == rtc.Video && !c.downlink.width.congested {
		c.downlink.pictures[slot].rewind(now)
	}
}

// appendReports appends a sender report for each slot in use. The first always
// has one, whose echo gives us the round trip.
func (d *downlink) appendReports(now clock.Time, b []byte) []byte {
	for slot := range room.Slots {
		if s := &d.sounds[slot]; s.from != nil || slot == 0 {
			b = rtc.AppendSenderReport(b, rtc.SlotSSRC(slot, rtc.Audio), s.reading(now, s.codec))
		}
		if s := &d.pictures[slot]; s.from != nil {
			b = rtc.AppendSenderReport(b, rtc.SlotSSRC(slot, rtc.Video), s.reading(now, rtc.H264))
		}
	}
	return b
}
