package downlink

import (
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	// RepairDeadline is how long after its capture a frame should be whole at a listener. It leaves a browser
	// 70 ms of the promised 400 to decode and show it.
	RepairDeadline = 330 * time.Millisecond
	// maxFECGroup is the most packets that one FEC packet protects. At 5% loss, one such group in 30 loses two.
	maxFECGroup = 5
	// maxFECDatagram fits an Ethernet frame over IPv6. An FEC packet is a little larger than those that it protects.
	maxFECDatagram = rtc.MaxDatagram - 48
)

// A queuedFrame is the packets of one frame that are queued for one slot, and may need FEC.
type queuedFrame struct {
	slot       int
	first, end int // in the queue
	capture    clock.Time
}

// noteFrame has the last queued packet get FEC, if its frame turns out to need that.
func (o *Outbox) noteFrame(slot int, capture clock.Time) {
	i := len(o.queued) - 1
	if n := len(o.frames); n > 0 {
		if f := &o.frames[n-1]; f.slot == slot && f.end == i && o.queued[f.first].header.Time == o.queued[i].header.Time {
			f.end++
			return
		}
	}
	o.frames = append(o.frames, queuedFrame{slot, i, i + 1, capture})
}

// tooLateToRetransmit reports whether a packet that leaves now may be lost, and a retransmission would then miss its deadline.
// That is so if either of the two links is long.
func (l *Link) tooLateToRetransmit(now, capture clock.Time) bool {
	// The packet, the feedback and the retransmission take half an RTT each, and the wait for the feedback about as long.
	late := now.Sub(capture)+2*l.rtt > RepairDeadline+l.out.Slack
	return late && l.Bandwidth.RandomLoss() > ResidualLoss && !l.Bandwidth.Congested()
}

// queueFEC queues FEC for the frames that have no time left for a retransmission. FEC covers the padding, so their packets must have been
// sealed. FEC for every frame would add up to half to the bytes, where retransmissions add a seventh. See journal/stock-repair.md.
func (l *Link) queueFEC(now clock.Time) {
	o := l.out
	for _, f := range o.frames {
		if !l.tooLateToRetransmit(now, f.capture) || !l.budget.allows(fecShare) {
			continue
		}
		// A frame's numbers may have holes.
		first := o.queued[f.first].header.Seq
		span := int(o.queued[f.end-1].header.Seq-first) + 1
		groups := (span + maxFECGroup - 1) / maxFECGroup
		for group, i := 1, f.first; group <= groups; group++ {
			for end := first + rtc.Seq(group*span/groups); i < f.end && o.queued[i].header.Seq < end; i++ {
				p := &o.queued[i]
				p.record.hasFEC = true
				o.fec.Add(p.header, p.payload, int(p.padding))
			}
			l.finishFEC(f.slot, o.queued[f.first].header.Time)
		}
	}
}

// finishFEC queues the FEC packet of the group that has been added, if there is one.
func (l *Link) finishFEC(slot int, timestamp uint32) {
	o := l.out
	if o.fec.Empty() {
		return
	}
	h := rtc.Header{SSRC: rtc.SlotFECSSRC(slot), Time: timestamp, Type: l.formats.fec, TransportID: l.formats.transportID[rtc.Video]}
	payload := o.fec.TakeDraft()
	if len(payload)+h.Overhead() > maxFECDatagram {
		return
	}
	l.fecSeq[slot]++
	h.Seq = rtc.Seq(l.fecSeq[slot])
	next := o.add(o.keep(append(o.space(), payload...)))
	next.header, next.paddable = h, true
	l.budget.spend(len(payload))
	o.Counts.FEC++
}
