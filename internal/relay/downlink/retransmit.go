package downlink

import (
	"encoding/binary"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	// Copies is how many times a lost packet is retransmitted at once, because it takes another RTT to learn that a
	// retransmission was lost. Our own speakers also send each NACK twice. If the RTT is short, the first to arrive
	// gets both copies. If it is long, the two NACKs are far apart, and get one copy each.
	Copies = 2
	// Video gets a third copy if two copies would leave a slot needing a second round of repair more than once in freezeSpacing. Each
	// second round freezes the picture.
	freezeSpacing = 150 * time.Second
	// copySpacing is the least time between two copies of a video packet, in a room whose tick is short.
	copySpacing = 12 * time.Millisecond
	// sameRequest is the least time after a retransmission for which another NACK of that packet is ignored.
	sameRequest = 30 * time.Millisecond
	// maxWaiting bounds the retransmissions that one listener gets at once.
	maxWaiting = 128
)

// A request names a packet to retransmit.
type request struct {
	at clock.Time
	PacketID
	// final says that transport-cc feedback has shown the packet to be lost. The budget has already allowed its retransmission, and no
	// NACK may ever follow to ask again.
	final bool
	sent  uint8 // how many copies have left so far
}

// answers remembers the latest requests, so that a packet which is asked for twice is retransmitted once.
type answers struct {
	latest [16]answer
	turn   uint8
}

type answer struct {
	PacketID
	at      millis // when the retransmission left, or was refused
	waiting bool   // it has yet to leave
	used    bool
}

func (a *answers) add(now clock.Time, id PacketID, waiting bool) {
	a.turn++
	a.latest[int(a.turn)%len(a.latest)] = answer{id, millisOf(now), waiting, true}
}

// since reports whether a request for a packet has been answered after t, or is about to be.
func (a *answers) since(t clock.Time, id PacketID) bool {
	for _, old := range &a.latest {
		if old.PacketID == id && old.used && (old.waiting || old.at.until(t) < 0) {
			return true
		}
	}
	return false
}

// leave notes that the waiting retransmissions have been sent. If we kept the listener waiting, they may NACK again just before the
// retransmission reaches them. So such an answer suppresses NACKs for up to half an RTT longer.
func (a *answers) leave(now clock.Time, rtt time.Duration) {
	for i := range a.latest {
		if old := &a.latest[i]; old.waiting {
			kept := max(0, old.at.until(now)-copySpacing/2) // beyond the step in which it was asked for
			old.at, old.waiting = millisOf(now.Add(min(2*kept, rtt/2))), false
		}
	}
}

// copies returns how many copies answer one request.
func (l *Link) copies() int {
	if l.rtt > rtc.LongRTT {
		return 1
	}
	return Copies
}

// sameRequest returns how long after a retransmission we ignore a NACK of the same packet. If the RTT is short, that is until the
// retransmission could have arrived, since answering twice would make a late loop later. We take off an eighth, so that jitter does not
// void the NACKs of a client that repeats them once in each RTT.
func (l *Link) sameRequest() time.Duration {
	if l.copies() == 1 {
		return max(sameRequest, l.leastRTT/4)
	}
	return max(sameRequest, l.leastRTT*7/8)
}

// NACK takes the listener's request for one packet.
func (l *Link) NACK(now clock.Time, id PacketID) {
	q := request{at: now, PacketID: id}
	switch record := l.slots.Find(q.PacketID); {
	case record == nil: // The speaker's uplink lost it, or it is too old.
	case !record.SentBy(now.Add(-l.leastRTT * 3 / 4)):
		// The NACK has crossed the packet on its way. Our own speakers also NACK a packet that is merely overdue, perhaps because we sent
		// it late. Answering those NACKs would make a late loop later.
	case l.answers.since(now.Add(-l.sameRequest()), q.PacketID):
	case id.Kind == rtc.Video && l.leaveToFeedback(now, record):
	default:
		l.plan(q, record)
	}
}

// plan has a packet wait for the next Retransmit, unless that is refused.
func (l *Link) plan(q request, record *Record) {
	l.Bandwidth.Nacked()
	refused := len(l.waiting) == maxWaiting || !l.worthRetransmitting(q)
	if l.answers.add(q.at, q.PacketID, !refused); refused {
		l.out.Counts.Refused++
		return
	}
	if captured := record.captured(q.at); len(l.waiting) == 0 || captured < l.oldest {
		l.oldest = captured
	}
	l.waiting = append(l.waiting, q)
}

// worthRetransmitting reports whether the link has room for a packet to be sent again, and the listener has a use for it.
func (l *Link) worthRetransmitting(q request) bool {
	return !l.Bandwidth.Backlogged(q.at) && (q.Kind == rtc.Audio || !l.slots.Abandoned(q.at, q.PacketID))
}

// Waiting returns how many packets wait for Retransmit.
func (l *Link) Waiting() int { return len(l.waiting) }

// AgeOnArrival returns how old the oldest of the waiting packets would be at the listener, if Retransmit were called at t.
func (l *Link) AgeOnArrival(t clock.Time) time.Duration { return t.Sub(l.oldest) + l.rtt/2 }

// Repeating reports whether a packet has copies left for Repeat.
func (l *Link) Repeating() bool { return len(l.repeats) > 0 }

// Retransmit queues the retransmissions that are waiting. If spaced is set, the further copies of video are left for Repeat.
func (l *Link) Retransmit(now clock.Time, spaced bool) {
	for _, q := range l.waiting {
		if record := l.slots.Find(q.PacketID); record != nil {
			q.at = now
			l.retransmit(q, record, spaced)
		}
	}
	l.waiting = l.waiting[:0]
	l.answers.leave(now, l.rtt)
}

func (l *Link) retransmit(q request, record *Record, spaced bool) {
	share, remake := float32(videoShare), (*Link).videoAgain
	if q.Kind == rtc.Audio {
		share, remake = audioShare, (*Link).audioAgain
	}
	if !q.final && !l.budget.allows(share) {
		l.out.Counts.Refused++
		return
	}
	again, ok := remake(l, q.at, q.PacketID, record)
	if !ok {
		return
	}
	l.queueAgain(q.Slot, again)
	switch q.sent = 1; {
	case l.copies() == 1 || record.hasFEC && again.rtx: // A packet that had FEC has most likely been recovered.
	case q.Kind == rtc.Video && spaced:
		l.repeatLater(q)
	case l.budget.allows(LastCopyShare):
		l.queueAgain(q.Slot, again)
	}
}

// QueueLate is QueueVideo for a packet that fills a hole, so that later packets have already been sent. If no time is left for a
// retransmission, copies follow the packet.
func (l *Link) QueueLate(now clock.Time, slot int, at Place, p *trunk.Packet, record *Record) {
	l.queueFirst(now, slot, at, p, record)
	q := request{at: now, PacketID: PacketID{uint16(at.Seq), uint8(slot), rtc.Video}, sent: 1}
	l.answers.add(now, q.PacketID, false) // The listener's NACKs of the hole are still on their way.
	if l.tooLateToRetransmit(now, p.Capture) && len(p.Payload) > 0 {
		l.repeatLater(q)
	}
}

// repeatLater has a later tick send another copy of a video packet.
func (l *Link) repeatLater(q request) {
	if len(l.repeats) < maxWaiting {
		l.repeats = append(l.repeats, q)
	}
}

// Repeat queues one more copy of each video packet that is due one. The copies of a packet leave in different ticks, so that one run
// of losses does not take them all, and each shares a batch with other video.
func (l *Link) Repeat(now clock.Time) {
	due := l.repeats
	l.repeats = l.repeats[:0]
	for _, q := range due {
		if now.Sub(q.at) < copySpacing {
			l.repeatLater(q)
			continue
		}
		share, most := float32(fecShare), l.mostCopies(int(q.Slot))
		if q.at, q.sent = now, q.sent+1; q.sent >= most {
			share = LastCopyShare
		}
		record := l.slots.Find(q.PacketID)
		if record == nil || !l.budget.allows(share) || !l.worthRetransmitting(q) {
			continue
		}
		if again, ok := l.videoAgain(now, q.PacketID, record); ok {
			if l.queueAgain(q.Slot, again); q.sent < most {
				l.repeatLater(q)
			}
		}
	}
}

// mostCopies returns how many times a slot sends a packet that has no time for another round of repair. A loop that is busy enough to
// have Slack sends no third copy.
func (l *Link) mostCopies(slot int) uint8 {
	loss := l.Bandwidth.RandomLoss()
	if l.out.Slack == 0 && float64(l.slots.Bitrate(slot))/(8*rtc.MaxPayload)*freezeSpacing.Seconds()*loss*loss*loss > 1 {
		return Copies + 1
	}
	return Copies
}

// queueAgain queues one copy of a packet.
func (l *Link) queueAgain(slot uint8, again outgoing) {
	if again.rtx {
		l.rtxSeq[slot]++
		again.header.Seq = rtc.Seq(l.rtxSeq[slot])
	} else if again.header.TransportID != 0 {
		l.Bandwidth.Repeated(again.header.TransportSeq)
	}
	l.budget.spend(len(again.payload))
	l.out.Counts.Retransmitted++
	l.out.queued = append(l.out.queued, again)
}

// videoAgain returns the retransmission of a video packet. With RTX (RFC 4588), the caller must give it a sequence
// number. Without, it is the same packet to the last byte.
func (l *Link) videoAgain(now clock.Time, id PacketID, record *Record) (outgoing, bool) {
	o, p := l.out, &l.out.packet
	at, ok := l.slots.Again(now, id, p)
	if !ok {
		return outgoing{}, false
	}
	var h rtc.Header
	l.address(&h, int(id.Slot), at, p)
	rtx := l.formats.rtx[p.Codec()]
	if rtx == 0 {
		h.TransportSeq = record.transportSeq
		return outgoing{header: h, payload: p.Payload, padding: record.padding, repeat: true}, true
	}
	h.SSRC, h.Type = rtc.SlotRTXSSRC(int(id.Slot)), rtx
	payload := o.keep(append(binary.BigEndian.AppendUint16(o.space(), id.Seq), p.Payload...))
	return outgoing{header: h, payload: payload, paddable: true, rtx: true, record: record}, true
}
