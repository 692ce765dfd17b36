package relay

import (
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/trunk"
)

const (
	// copies is how many times a lost packet is resent, since to learn that a resend
	// was lost takes another round trip. Listeners ask twice, too. On a short path the
	// first request to come gets both copies, in one train. On a long one the two
	// requests are far apart, and get one each.
	copies = 2
	// sameRequest is the least time after our answer for which a request's twin is ignored.
	sameRequest = 30 * time.Millisecond

	// A listener earns a copy for every copyCost packets, and may be maxDebt ahead.
	// At 15% loss they need one for every three. Pictures get none of the last quarter.
	copyCost     = 2
	maxDebt      = 128 * copyCost
	maxVideoDebt = maxDebt * 3 / 4
)

// retransmissions is one listener's requests for lost packets.
type retransmissions struct {
	waiting  []request // maxDebt bounds them
	debt     int
	answered [16]request // at is when the answer left, or never if it is waiting
	turn     uint8
}

type request struct {
	at   clock.Time
	ssrc uint32
	seq  uint16
}

func (r *retransmissions) earn(packets int) { r.debt = max(0, r.debt-packets) }

func (r *retransmissions) answeredSince(t clock.Time, q request) bool {
	for _, old := range &r.answered {
		if old.seq == q.seq && old.ssrc == q.ssrc && old.at > t {
			return true
		}
	}
	return false
}

// copies returns how many answer one request.
func (p *path) copies() int {
	if p.rtt() > rtc.LongRTT {
		return 1
	}
	return copies
}

// sameRequest returns how long after our answer left a request is not answered again. On a short
// path that is until the answer could have arrived: to answer twice would make a late loop later.
func (p *path) sameRequest() time.Duration {
	if p.copies() == 1 {
		return max(sameRequest, p.least/4)
	}
	return max(sameRequest, p.least)
}

func (c *conn) receiveNACK(now clock.Time, ssrc uint32, seq uint16) {
	d, core, q := c.downlink, c.core(), request{now, ssrc, seq}
	r := &d.retransmissions
	slot, kind, ok := rtc.SlotOf(ssrc)
	n := c.path.copies()
	if !ok || c.crossed(q, slot, kind) || r.answeredSince(now.Add(-c.path.sameRequest()), q) {
		return
	}
	// A hole in a speaker's sound is the fault of that speaker's link. To charge for
	// it would let one bad uplink use up the resends of everyone who listens.
	if kind == rtc.Audio && !d.audios[slot].holds(seq) {
		return
	}
	r.turn++
	answer := &r.answered[int(r.turn)%len(r.answered)]
	*answer = q
	d.width.resent += n
	// Resending pictures into a full queue would only push out something newer.
	if r.debt >= maxDebt || kind == rtc.Video && (d.width.congested || c.stage.shed(now) || r.debt >= maxVideoDebt) {
		core.counts[countRetransmitRefused]++
		return
	}
	if len(r.waiting) == 0 {
		core.asking = append(core.asking, c)
	}
	r.debt += n * copyCost
	r.waiting, answer.at = append(r.waiting, q), never
}

// crossed reports whether a request was made before its packet could have arrived.
// A listener guesses at a packet that is overdue, which may be one that we sent
// late or not at all. To answer those would make a late loop later.
func (c *conn) crossed(q request, slot int, kind rtc.Kind) bool {
	n := &c.downlink.audios[slot].numbering
	if kind == rtc.Video {
		n = &c.downlink.videos[slot].numbering
	}
	return !n.sentBy(q.at.Add(-c.path.least*3/4), q.seq)
}

// retransmit puts the answers to the listener's requests in the outbox.
func (c *conn) retransmit(now clock.Time) {
	r := &c.downlink.retransmissions
	if len(r.waiting) == 0 {
		return
	}
	for _, q := range r.waiting {
		c.retransmitOne(q)
	}
	r.waiting = r.waiting[:0]
	for i := range r.answered {
		r.answered[i].at = min(r.answered[i].at, now)
	}
}

func (c *conn) retransmitOne(q request) {
	var p trunk.Packet
	var again outgoing
	var ok bool
	slot, kind, _ := rtc.SlotOf(q.ssrc)
	if kind == rtc.Audio {
		again.header, ok = c.downlink.audios[slot].again(q.seq, &p)
	} else {
		again.header, again.padding, ok = c.downlink.videos[slot].again(q.seq, &p)
	}
	if !ok {
		return
	}
	again.header, again.payload = c.address(again.header, slot, &p), p.Payload
	for range c.path.copies() {
		c.core().counts[countRetransmitted]++
		c.core().outbox.add(again)
	}
}
