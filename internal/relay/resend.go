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
	// sameRequest is how long after we answered a request its twin is ignored.
	// Jitter parts the two, so on a slower link we allow a share of the round trip.
	sameRequest = 30 * time.Millisecond

	// A listener earns a copy for every copyCost packets, and may be maxDebt ahead.
	// At 15% loss they need one for every three. Pictures get none of the last quarter.
	copyCost       = 2
	maxDebt        = 128 * copyCost
	maxPictureDebt = maxDebt * 3 / 4
)

// resends is one listener's requests for lost packets.
type resends struct {
	waiting  []request // since the last step; maxDebt bounds them
	debt     int
	answered [16]request
	turn     uint8
}

type request struct {
	at   clock.Time
	ssrc uint32
	seq  uint16
}

func (r *resends) earn(packets int) { r.debt = max(0, r.debt-packets) }

func (r *resends) answeredSince(t clock.Time, q request) bool {
	for _, old := range &r.answered {
		if old.seq == q.seq && old.ssrc == q.ssrc && old.at > t {
			return true
		}
	}
	return false
}

// copies returns how many answer one request.
func (p *path) copies() int {
	if p.roundTrip() > rtc.LongTrip {
		return 1
	}
	return copies
}

func (c *conn) askedToResend(now clock.Time, ssrc uint32, seq uint16) {
	d, core, q := c.downlink, c.core(), request{now, ssrc, seq}
	r := &d.resends
	slot, kind, ok := rtc.SlotOf(ssrc)
	n := c.path.copies()
	if !ok || c.crossed(q, slot, kind) || r.answeredSince(now.Add(-max(sameRequest, c.path.least/4*time.Duration(n))), q) {
		return
	}
	// A hole in a speaker's sound is the fault of that speaker's link. To charge for
	// it would let one bad uplink use up the resends of everyone who listens.
	if kind == rtc.Audio && !d.sounds[slot].holds(seq) {
		return
	}
	r.turn++
	r.answered[int(r.turn)%len(r.answered)] = q
	d.width.resent += n
	// Resending pictures into a full queue would only push out something newer.
	if r.debt >= maxDebt || kind == rtc.Video && (d.width.congested || r.debt >= maxPictureDebt) {
		core.counts[countResendRefused]++
		return
	}
	if len(r.waiting) == 0 {
		core.asking = append(core.asking, c)
	}
	r.debt += n * copyCost
	r.waiting = append(r.waiting, q)
}

// crossed reports whether a request was made before its packet could have arrived.
// A listener guesses at a packet that is overdue, which may be one that we sent
// late or not at all. To answer those would make a late loop later.
func (c *conn) crossed(q request, slot int, kind rtc.Kind) bool {
	n := &c.downlink.sounds[slot].numbering
	if kind == rtc.Video {
		n = &c.downlink.pictures[slot].numbering
	}
	return !n.sentBy(q.at.Add(-c.path.least*3/4), q.seq)
}

// resend answers the listener's requests, without waiting for the room's tick.
func (c *conn) resend(now clock.Time) {
	r := &c.downlink.resends
	for _, q := range r.waiting {
		c.resendOne(q)
	}
	r.waiting = r.waiting[:0]
	c.depart(now, nil)
}

func (c *conn) resendOne(q request) {
	var p trunk.Packet
	var again parcel
	var ok bool
	slot, kind, _ := rtc.SlotOf(q.ssrc)
	if kind == rtc.Audio {
		again.header, ok = c.downlink.sounds[slot].again(q.seq, &p)
	} else {
		again.header, again.padding, ok = c.downlink.pictures[slot].again(q.seq, &p)
	}
	if !ok {
		return
	}
	again.header, again.payload = c.address(again.header, slot, &p), p.Payload
	for range c.path.copies() {
		c.core().counts[countResent]++
		c.core().outbox.add(again)
	}
}
