package relay

import (
	"encoding/binary"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A browser's NACKs are a poor sign of loss. It sends one as soon as a packet is overtaken, so on a link with jitter
// nine in ten are for packets that arrive a moment later. And it sends none for the last packet of a frame until the
// next frame comes. Its transport-cc feedback has neither fault: every 50 ms, it says exactly what has arrived. So, as
// in QUIC, a video packet counts as lost when feedback that was sent late enough to have seen it does not acknowledge it.

const (
	// logSize is how many packets may await feedback: half a second of 20 Mbit/s.
	logSize = 1024
	// A slot opens with a burst of up to openingBurst packets, and a browser never NACKs those before the first that it
	// gets. So the first doubtedOpening count as lost unless they are acknowledged, even if only the feedback was lost.
	openingBurst, doubtedOpening = minQuota, 2
	// The margin grows by an RTT over marginGrowth whenever a packet that counted as lost turns out to have arrived,
	// and shrinks by itself over marginDecay with each feedback message. It settles where about one in ten messages has such a packet.
	marginGrowth, marginDecay = 16, 12
	// The margin starts at an RTT over firstMargin. Without one, much of the burst with which the slots open would count as lost.
	firstMargin = 4
)

// A sendLog numbers the packets to one listener, and finds from transport-cc feedback which of them were lost.
type sendLog struct {
	next     rtc.Seq       // the next transport-wide sequence number
	judged   rtc.Seq       // the first packet that may still be on its way
	heard    clock.Time    // when feedback last came, or when the first is expected
	interval time.Duration // the moving average of the time between feedback messages
	// margin is how much longer than the mean RTT feedback must come after a packet, to show that it was lost.
	margin  time.Duration
	entries [logSize]logEntry
}

type logEntry struct {
	// firstSentAt differs from sentAt in RTX, where it is the original's.
	sentAt, firstSentAt shortTime
	seq                 uint16 // in its slot's video, as a first transmission or as RTX
	slot                int8   // -1 if it is not video
	status              status
}

// A shortTime is in milliseconds, and wraps after 49 days.
type shortTime uint32

func shorten(t clock.Time) shortTime { return shortTime(t / clock.Time(time.Millisecond)) }

func (t shortTime) age(now clock.Time) time.Duration {
	return time.Duration(int32(shorten(now)-t)) * time.Millisecond
}

// A status is what is known of a packet's fate. It only rises.
type status uint8

const (
	unreported   status = iota // no feedback that we got has named it
	missing                    // a NACK or feedback has said that it had not arrived
	lost                       // and it has had time to
	acknowledged               // it has arrived
)

func (l *sendLog) entry(seq rtc.Seq) *logEntry { return &l.entries[uint64(seq)%logSize] }

func (l *sendLog) holds(seq rtc.Seq) bool { return seq > 0 && seq < l.next && seq >= l.next-logSize }

// number gives a packet that is being sealed its transport-wide sequence number.
func (c *conn) number(now clock.Time, p outgoing) uint16 {
	l := c.downlink.repair.log
	if l == nil {
		l = &sendLog{next: 1, judged: 1, heard: now.Add(c.path.rtt()), margin: c.path.rtt() / firstMargin}
		c.downlink.repair.log = l
	}
	seq, e := l.next, logEntry{sentAt: shorten(now), firstSentAt: shorten(now), slot: -1}
	if slot, kind, ok := rtc.SlotOf(p.header.SSRC); ok && kind == rtc.Video {
		e.slot, e.seq = int8(slot), uint16(p.header.Seq)
	} else if slot, ok := rtc.SlotOfRepair(p.header.SSRC); ok && p.rtx {
		e.slot, e.seq = int8(slot), binary.BigEndian.Uint16(p.payload)
		if earlier := l.next.Widen(p.record.transportSeq); l.holds(earlier) {
			e.firstSentAt = l.entry(earlier).firstSentAt
		}
	}
	if e.slot >= 0 && e.seq <= doubtedOpening {
		e.status = missing
	}
	*l.entry(seq) = e
	l.next, l.judged = seq+1, max(l.judged, seq+1-logSize)
	// Without RTX there is no padding to probe with, and the estimate must do with receiver reports.
	if b, size := &c.downlink.bandwidth, p.size()+udpOverhead; c.paddingType() != 0 {
		b.Sent(now, seq, size)
	} else {
		b.Charge(now, size)
	}
	return uint16(seq)
}

// receiveAcks takes a transport-cc feedback message, and plans the retransmission of the video that it shows lost.
func (c *conn) receiveAcks(now clock.Time, f rtc.TransportFeedback) {
	l := c.downlink.repair.log
	if l == nil {
		return
	}
	first, rtt := l.next.Widen(f.First), c.path.rtt()
	if !l.holds(first) {
		return
	}
	if l.interval == 0 && f.Number == 0 { // The listener has had nothing of what their first message leaves out.
		for seq := l.judged; seq < first; seq++ {
			l.entry(seq).status = missing
		}
	}
	l.interval += (min(now.Sub(l.heard), rtc.Patience) - l.interval) / 16
	l.heard, l.margin = now, l.margin-l.margin/marginDecay
	for seq := first; f.Count > 0 && seq < l.next; seq++ {
		e := l.entry(seq)
		if _, arrived := f.Next(); !arrived {
			e.status = max(e.status, missing)
			continue
		}
		// Without RTX, it may be the retransmission that has arrived under this number.
		if e.status == lost && (c.paddingType() != 0 || e.sentAt.age(now) < 2*rtt) {
			l.margin = min(l.margin+rtt/marginGrowth, rtt)
		}
		e.status = acknowledged
	}
	// While the budget is spent the packets stay unjudged, so that those which were lost get their turn.
	budget := &c.downlink.repair.budget
	for ; l.judged < l.next && l.entry(l.judged).sentAt.age(now) >= rtt+l.margin && budget.allows(videoShare); l.judged++ {
		// An unreported packet before this message's range was in a message that got lost, and has most likely arrived.
		if e := l.entry(l.judged); e.status != unreported || l.judged >= first {
			c.judge(now, l, e)
		}
	}
}

// judge settles the fate of the packet l.judged, which has had time to arrive.
func (c *conn) judge(now clock.Time, l *sendLog, e *logEntry) {
	if e.status == acknowledged {
		return
	}
	e.status = lost
	if e.slot < 0 || e.firstSentAt.age(now) > rtc.Patience || l.copyArrived(now) {
		return
	}
	// The packet may have been sent again since, as a further copy or in answer to a NACK.
	if sent := c.downlink.videos[e.slot].find(e.seq); sent != nil && sent.transportSeq == uint16(l.judged) {
		c.plan(request{at: now, ssrc: rtc.SlotSSRC(int(e.slot), rtc.Video), seq: e.seq, final: true}, rtc.Video)
	}
}

// copyArrived reports whether an earlier copy of the packet l.judged has been acknowledged.
func (l *sendLog) copyArrived(now clock.Time) bool {
	e := l.entry(l.judged)
	reach := min(e.firstSentAt.age(now), e.sentAt.age(now)+copies*(copySpacing+stockTick))
	for seq := l.judged - 1; l.holds(seq) && l.entry(seq).sentAt.age(now) <= reach; seq-- {
		if twin := l.entry(seq); twin.slot == e.slot && twin.seq == e.seq && twin.status == acknowledged {
			return true
		}
	}
	return false
}

// leaveToFeedback reports whether a NACK of video needs no answer, because feedback has acknowledged the packet or
// will soon judge it. Feedback that comes less than once in an RTT, or has paused for as long, is not waited for.
func (c *conn) leaveToFeedback(now clock.Time, slot int, seq uint16) bool {
	l := c.downlink.repair.log
	if l == nil || c.formats.SlotTransportCC[rtc.Video] == 0 {
		return false
	}
	sent := c.downlink.videos[slot].find(seq)
	if sent == nil {
		return false
	}
	transportSeq := l.next.Widen(sent.transportSeq)
	e := l.entry(transportSeq)
	if !l.holds(transportSeq) {
		return false
	}
	e.status = max(e.status, missing)
	return e.status == acknowledged || transportSeq >= l.judged && max(l.interval, now.Sub(l.heard)) < c.path.rtt()
}
