package relay

import (
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/trunk"
)

const (
	// repairDeadline is how long after its capture a frame should be whole at a listener. It leaves a browser
	// 70 ms of the promised 400 to decode and show it.
	repairDeadline = 330 * time.Millisecond
	// fecGroupSize is the most packets that one FEC packet protects. At 5% loss, one such group in 45 loses two.
	fecGroupSize = 4
	// maxFECDatagram fits an Ethernet frame over IPv6. An FEC packet is a little larger than those that it protects.
	maxFECDatagram = rtc.MaxDatagram - 48
)

// An fecGroup is consecutive packets of one frame in one slot, for which an FEC packet is to be sent.
type fecGroup struct {
	slot, packets int
	first         rtc.Seq
	time          uint32
}

// queueVideo queues a slot's video packet for its first transmission.
func (c *conn) queueVideo(now clock.Time, slot int, h rtc.Header, p *trunk.Packet, sent *sentPacket) {
	core := c.core()
	paddable := !c.downlink.bandwidth.Limited() // Padding for GSO saves our CPU at the cost of the listener's bandwidth.
	core.outbox.add(outgoing{header: c.address(h, slot, p), payload: p.Payload, paddable: paddable, record: &sent.wireRecord})
	c.downlink.repair.budget.media += float32(len(p.Payload))
	if c.formats.SlotFEC == 0 || !c.needsFEC(now, p.Capture) {
		return
	}
	if n := len(core.fecGroups); n > 0 {
		if g := &core.fecGroups[n-1]; g.slot == slot && g.time == h.Time && g.packets < fecGroupSize {
			g.packets++
			return
		}
	}
	core.fecGroups = append(core.fecGroups, fecGroup{slot: slot, packets: 1, first: h.Seq, time: h.Time})
}

// needsFEC reports whether a frame has no time left for a retransmission, on a link that loses packets. That is so if
// it waited for one on the speaker's uplink, or if the listener's RTT is long. FEC for every frame would add half
// to the bytes, where retransmissions add a seventh. journal/stock-repair.md has the measurements.
func (c *conn) needsFEC(now, capture clock.Time) bool {
	// The packet and its retransmission take half an RTT each, the feedback another half, and the wait for it about as long.
	late := now.Sub(capture)+2*c.path.rtt() > repairDeadline
	return late && c.downlink.bandwidth.RandomLoss() > residualLoss && !c.downlink.bandwidth.Congested()
}

// queueFEC queues an FEC packet for each group that queueVideo has noted. FEC covers the padding, so the groups'
// packets must have been sealed.
func (c *conn) queueFEC() {
	core, r := c.core(), &c.downlink.repair
	for _, g := range core.fecGroups {
		if !r.budget.allows(optionalShare) {
			break
		}
		var p trunk.Packet
		for seq := g.first; seq < g.first+rtc.Seq(g.packets); seq++ {
			if h, sent, ok := c.downlink.videos[g.slot].again(uint16(seq), &p); ok {
				core.fec.Add(c.address(h, g.slot, &p), p.Payload, int(sent.padding))
			}
		}
		if core.fec.Empty() {
			continue
		}
		r.fecSeq[g.slot]++
		h := rtc.Header{
			SSRC: rtc.SlotFECSSRC(g.slot), Seq: rtc.Seq(r.fecSeq[g.slot]), Time: g.time,
			Type: c.formats.SlotFEC, TransportID: c.formats.SlotTransportCC[rtc.Video],
		}
		payload := core.outbox.keep(append(core.outbox.space(), core.fec.TakeDraft()...))
		if len(payload)+h.Overhead() > maxFECDatagram {
			continue
		}
		core.outbox.add(outgoing{header: h, payload: payload, paddable: true})
		r.budget.spend(len(payload))
		core.counts[countFEC]++
	}
	core.fecGroups = core.fecGroups[:0]
}
