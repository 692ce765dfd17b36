package downlink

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
	// LogSize is how many packets may await feedback: half a second of 20 Mbit/s.
	LogSize = 1024
	// A slot opens with a burst, and a browser never NACKs the packets before the first that it gets.
	// So the first doubtedOpening count as lost unless they are acknowledged, even if only the feedback was lost.
	doubtedOpening = 2
	// The margin (see sendLog) grows by RTT/marginGrowth whenever a packet that counted as lost turns out to have arrived. It shrinks by
	// margin/marginDecay with each feedback message. So it settles where about one message in ten has such a packet.
	marginGrowth, marginDecay = 16, 12
	// The margin starts at RTT/firstMargin. Without a margin, much of the burst with which the slots open would count as lost.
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
	entries [LogSize]logEntry
}

type logEntry struct {
	// For an RTX packet, firstSentAt is when the original was sent. Otherwise the two are equal.
	sentAt, firstSentAt ShortTime
	seq                 uint16 // in its slot's video, as a first transmission or as RTX
	slot                int8   // -1 if it is not video
	status              status
}

// A ShortTime is in milliseconds, and wraps after 49 days.
type ShortTime uint32

// Shorten returns the ShortTime of t.
func Shorten(t clock.Time) ShortTime { return ShortTime(t / clock.Time(time.Millisecond)) }

// Age returns the time from t until now.
func (t ShortTime) Age(now clock.Time) time.Duration {
	return time.Duration(int32(Shorten(now)-t)) * time.Millisecond
}

// A status is what is known of a packet's fate. It only rises.
type status uint8

const (
	unreported   status = iota // no feedback that we got has named it
	missing                    // a NACK or feedback has said that it had not arrived
	lost                       // it is missing, and has had time to arrive
	acknowledged               // it has arrived
)

func (log *sendLog) entry(seq rtc.Seq) *logEntry { return &log.entries[uint64(seq)%LogSize] }

func (log *sendLog) holds(seq rtc.Seq) bool {
	return seq > 0 && seq < log.next && seq >= log.next-LogSize
}

// number gives a packet that is being sealed its transport-wide sequence number.
func (l *Link) number(now clock.Time, p *outgoing) uint16 {
	log := l.log
	if log == nil {
		log = &sendLog{next: 1, judged: 1, heard: now.Add(l.rtt), margin: l.rtt / firstMargin}
		l.log = log
	}
	// The entry is written in place. A copy of fields that were just set would wait until the last packet's ciphertext has been stored.
	seq, e, firstSentAt := log.next, log.entry(log.next), Shorten(now)
	e.sentAt, e.slot, e.seq, e.status = Shorten(now), -1, 0, unreported
	if slot, kind, ok := rtc.SlotOf(p.header.SSRC); ok && kind == rtc.Video {
		e.slot, e.seq = int8(slot), uint16(p.header.Seq)
	} else if slot, ok := rtc.SlotOfRepair(p.header.SSRC); ok && p.rtx {
		e.slot, e.seq = int8(slot), binary.BigEndian.Uint16(p.payload)
		if earlier := log.next.Widen(p.record.transportSeq); log.holds(earlier) {
			firstSentAt = log.entry(earlier).firstSentAt
		}
	}
	if e.slot >= 0 && e.seq <= doubtedOpening {
		e.status = missing
	}
	e.firstSentAt = firstSentAt
	log.next, log.judged = seq+1, max(log.judged, seq+1-LogSize)
	// Without RTX there is no padding to probe with, and the estimate must do with receiver reports.
	if b, size := &l.Bandwidth, p.size()+UDPOverhead; l.formats.padding != 0 {
		b.Sent(now, seq, size)
	} else {
		b.Charge(now, size)
	}
	return uint16(seq)
}

// Acks takes a transport-cc feedback message, and plans the retransmission of the video that it shows lost.
func (l *Link) Acks(now clock.Time, f rtc.TransportFeedback) {
	log := l.log
	if log == nil {
		return
	}
	first, rtt := log.next.Widen(f.First), l.rtt
	if !log.holds(first) {
		return
	}
	if log.interval == 0 && f.Number == 0 { // The listener has had nothing of what their first message leaves out.
		for seq := log.judged; seq < first; seq++ {
			log.entry(seq).status = missing
		}
	}
	log.interval += (min(now.Sub(log.heard), rtc.Patience) - log.interval) / 16
	log.heard, log.margin = now, log.margin-log.margin/marginDecay
	var newest time.Duration // the age of the last packet that has arrived
	for seq := first; f.Count > 0 && seq < log.next; seq++ {
		e := log.entry(seq)
		if _, arrived := f.Next(); !arrived {
			e.status = max(e.status, missing)
			continue
		}
		// Without RTX, it may be the retransmission that has arrived under this number.
		if e.status == lost && (l.formats.padding != 0 || e.sentAt.Age(now) < 2*rtt) {
			log.margin = min(log.margin+rtt/marginGrowth, rtt)
		}
		e.status, newest = acknowledged, e.sentAt.Age(now)
	}
	// The first feedback comes before a report has measured the path. By the default RTT, all that is on its way over a longer
	// path would count as lost, and its retransmission would spend the budget that real losses need.
	if !l.measured {
		rtt = max(rtt, newest)
	}
	// While the budget is spent the packets stay unjudged, so that those which were lost get their turn.
	budget := &l.budget
	for ; log.judged < log.next && log.entry(log.judged).sentAt.Age(now) >= rtt+log.margin && budget.allows(videoShare); log.judged++ {
		// An unreported packet before this message's range was in a message that got lost, and has most likely arrived.
		if e := log.entry(log.judged); e.status != unreported || log.judged >= first {
			l.judge(now, e)
		}
	}
}

// judge settles the fate of the next unjudged packet, which has had time to arrive.
func (l *Link) judge(now clock.Time, e *logEntry) {
	log := l.log
	if e.status == acknowledged {
		return
	}
	e.status = lost
	if e.slot < 0 || e.firstSentAt.Age(now) > rtc.Patience || l.copyArrived(now) {
		return
	}
	// The packet may have been sent again since, as a further copy or in answer to a NACK.
	id := PacketID{e.seq, uint8(e.slot), rtc.Video}
	if record := l.slots.Find(id); record != nil && record.transportSeq == uint16(log.judged) {
		l.plan(request{at: now, PacketID: id, final: true}, record)
	}
}

// copyArrived reports whether an earlier copy of the next unjudged packet has been acknowledged.
func (l *Link) copyArrived(now clock.Time) bool {
	log := l.log
	e := log.entry(log.judged)
	reach := min(e.firstSentAt.Age(now), e.sentAt.Age(now)+Copies*(copySpacing+l.tick))
	for seq := log.judged - 1; log.holds(seq) && log.entry(seq).sentAt.Age(now) <= reach; seq-- {
		if twin := log.entry(seq); twin.slot == e.slot && twin.seq == e.seq && twin.status == acknowledged {
			return true
		}
	}
	return false
}

// leaveToFeedback reports whether a NACK of video needs no answer, because feedback has acknowledged the packet or
// will soon judge it. Feedback that comes less than once in an RTT, or has paused for as long, is not waited for.
func (l *Link) leaveToFeedback(now clock.Time, record *Record) bool {
	log := l.log
	if log == nil || l.formats.transportID[rtc.Video] == 0 {
		return false
	}
	transportSeq := log.next.Widen(record.transportSeq)
	e := log.entry(transportSeq)
	if !log.holds(transportSeq) {
		return false
	}
	e.status = max(e.status, missing)
	return e.status == acknowledged || transportSeq >= log.judged && max(log.interval, now.Sub(log.heard)) < l.rtt
}
