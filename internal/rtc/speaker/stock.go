package speaker

import (
	"encoding/binary"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// This file has the media path of a stock speaker, which repairs loss only as Chromium does for a web page.

const (
	// feedbackInterval spaces transport-cc feedback. Chromium's is this short once it sends over 220 kbit/s.
	feedbackInterval = 50 * time.Millisecond
	// maxNACKs bounds the packets of one track that are NACKed. The oldest are given up.
	maxNACKs = 128
)

// stockState is what a stock speaker's connection has beside the state of any connection.
type stockState struct {
	transportSeq uint16
	rtxSeq       rtc.Seq
	history      [rtc.Kinds][]sentPacket
	arrivals     rtc.Arrivals
	knowsRTT     [rtc.Kinds]bool
}

type sentPacket struct {
	header          rtc.Header
	payload         []byte
	retransmittedAt clock.Time
}

// sendStock sends a packet for the first time, and keeps it for retransmission.
func (c *connection) sendStock(kind rtc.Kind, h rtc.Header, payload []byte) {
	st := c.stock
	if st.history[kind] == nil {
		st.history[kind] = make([]sentPacket, paces[c.speaker.Profile].history)
	}
	kept := &st.history[kind][int(h.Seq)%len(st.history[kind])]
	*kept = sentPacket{header: st.number(h), payload: append(kept.payload[:0], payload...)}
	c.sendRTP(kept.header, payload)
}

// number returns h with the next transport-wide sequence number.
func (st *stockState) number(h rtc.Header) rtc.Header {
	st.transportSeq++
	h.TransportID, h.TransportSeq = rtc.StockFormats.TransportCC, st.transportSeq
	return h
}

// retransmitStock answers a NACK with one copy, unless that packet was retransmitted within the last RTT. As in libwebrtc,
// that is the RTT of the packet's own stream, which is unknown until a receiver report on that stream shows one.
// Video goes as RTX, and audio as it went before.
func (c *connection) retransmitStock(now clock.Time, kind rtc.Kind, seq rtc.Seq) {
	st, l := c.stock, c.speaker.loop
	kept := &st.history[kind][int(seq)%len(st.history[kind])]
	if now.Sub(kept.retransmittedAt) < c.rtt && st.knowsRTT[kind] {
		return
	}
	kept.retransmittedAt = now
	h, payload := kept.header, kept.payload
	if kind == rtc.Video {
		st.rtxSeq++
		h.SSRC, h.Seq, h.Type = rtc.RTXSSRC, st.rtxSeq, rtc.StockFormats.Camera[rtc.H264].RTX
		l.plain = append(binary.BigEndian.AppendUint16(l.plain[:0], uint16(seq)), payload...)
		h, payload = st.number(h), l.plain
	}
	c.sendRTP(h, payload)
	c.speaker.up.Repair += len(payload)
}

// noteReception takes the relay's report on one of our streams.
func (st *stockState) noteReception(r rtc.Reception) {
	if kind := r.SSRC - rtc.AudioSSRC; kind < rtc.Kinds && r.LastReport != 0 {
		st.knowsRTT[kind] = true
	}
}

// trackOf returns the track that a sealed RTP datagram carries or repairs, or nil.
func (c *connection) trackOf(datagram []byte) *track {
	ssrc := binary.BigEndian.Uint32(datagram[8:])
	if slot, kind, ok := rtc.SlotOf(ssrc); ok {
		return c.track(slot, kind)
	}
	if slot, ok := rtc.SlotOfRepair(ssrc); ok {
		return c.track(slot, rtc.Video)
	}
	return nil
}

// receiveStock takes an RTP datagram that has crossed the link: media, RED, RTX, FEC or padding.
func (c *connection) receiveStock(now clock.Time, t *track, datagram []byte) {
	if c.cipher == nil {
		return
	}
	s, d, kind := c.speaker, &c.downlink, t.kind
	p, authentic := c.cipher.OpenRTP(datagram)
	if !authentic {
		return
	}
	c.heard, c.fed = now, now
	c.stock.arrivals.Record(now, p, rtc.StockFormats.SlotTransportCC[kind])
	if d.dues.feedback == never {
		d.dues.feedback = now.Add(feedbackInterval - now.Sub(s.movedAt)%feedbackInterval)
		c.planFeedback()
	}

	media := 0
	// Audio has no RTX, so only its lateness shows that a packet is a retransmission.
	original := p.SSRC == rtc.SlotSSRC(t.slot, kind) && !t.nacks.askedBefore(p.Seq, now.Add(-c.rtt/2))
	repair := t.receiver.Receive(now, p, func(q rtc.Packet) {
		if q.Seq == p.Seq {
			media = len(q.Payload)
		}
		t.nacks.arrived(now, q.Seq)
		s.loop.opened.read(s.profile, kind, &q)
		c.decode(now, t, &s.loop.opened)
	})
	switch {
	case repair || !original:
		media = 0
	case media == 0 && p.Type == rtc.StockFormats.SlotRED[rtc.PCMU]: // A later packet's RED has brought it already.
		media = rtc.REDPrimarySize(p)
	case media == 0:
		media = len(p.Payload)
	}
	if media > 0 {
		s.down.Packets++
	}
	s.down.Media += media
	s.down.Repair += len(p.Payload) - media
	s.down.Padding += p.Padding
	c.setDue(t, t.nacks.due(c.rtt))
}

// sendTransportFeedback reports the packets that have arrived since the last report.
func (c *connection) sendTransportFeedback() {
	l := c.speaker.loop
	c.downlink.dues.feedback = never
	if l.plain = c.stock.arrivals.AppendFeedback(l.plain[:0], rtc.VideoSSRC, rtc.SlotSSRC(0, rtc.Video)); len(l.plain) > 0 {
		c.sendRTCP(l.plain)
	}
}

// A nackList NACKs a packet as soon as a later one shows it missing, even if it was only overtaken, and again after
// each RTT. It never suspects a packet after the newest, or before the first.
type nackList struct {
	started bool
	newest  rtc.Seq
	gaps    []nackedPacket // in rising order
}

type nackedPacket struct {
	seq           rtc.Seq
	noticed, last clock.Time // last is when it was last NACKed, or 0
}

func (n *nackList) find(seq rtc.Seq) int {
	return slices.IndexFunc(n.gaps, func(g nackedPacket) bool { return g.seq == seq })
}

// arrived notes a packet, however it came.
func (n *nackList) arrived(now clock.Time, seq rtc.Seq) {
	if !n.started {
		n.started, n.newest = true, seq
	}
	if i := n.find(seq); i >= 0 {
		n.gaps = slices.Delete(n.gaps, i, i+1)
	}
	for missing := max(n.newest+1, seq-maxNACKs); missing < seq; missing++ {
		n.gaps = append(n.gaps, nackedPacket{seq: missing, noticed: now})
	}
	n.newest, n.gaps = max(n.newest, seq), slices.Delete(n.gaps, 0, max(0, len(n.gaps)-maxNACKs))
}

// askedBefore reports whether a packet has been missing, and NACKed, since before t.
func (n *nackList) askedBefore(seq rtc.Seq, t clock.Time) bool {
	i := n.find(seq)
	return i >= 0 && n.gaps[i].noticed < t
}

// due returns when the next NACK is.
func (n *nackList) due(rtt time.Duration) clock.Time {
	due := never
	for _, g := range n.gaps {
		due = min(due, g.last.Add(rtt))
	}
	return due
}

// missing appends the packets to NACK now.
func (n *nackList) missing(now clock.Time, rtt time.Duration, dst []rtc.Seq) []rtc.Seq {
	n.gaps = slices.DeleteFunc(n.gaps, func(g nackedPacket) bool { return now.Sub(g.noticed) > rtc.Patience })
	for i := range n.gaps {
		if g := &n.gaps[i]; now.Sub(g.last) >= rtt {
			g.last, dst = now, append(dst, g.seq)
		}
	}
	return dst
}
