package relay

import (
	"time"

	"kiteline.dev/kiteline/internal/relay/onair"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// This file gives an arriving packet the lower bound on its capture time by which package onair judges it. To what package capture
// knows of the link, it adds for how long the sender may have held the packet.

// earliest returns the earliest time at which a packet can have been captured if its link has not stalled, and the earliest in any case.
// They differ for a packet without bounds. Only a round trip rules out a stall before it: see [conn.probeOnAir].
func (c *conn) earliest(p *trunk.Packet, ssrc uint32) (unstalled, earliest clock.Time) {
	return c.earliestBehind(p, ssrc, c.capture.Queued(ssrc))
}

// earliestBehind is [conn.earliest] for a given queue inside the sender.
func (c *conn) earliestBehind(p *trunk.Packet, ssrc uint32, queued time.Duration) (unstalled, earliest clock.Time) {
	left := c.left(p.Bounds)
	stalled := left.Add(-min(c.capture.Assumed(ssrc), consentLife))
	if p.Unbounded {
		stalled = p.Capture.Add(-consentLife) // No connection outlasts a longer stall.
	}
	unstalled, earliest = left, min(left, max(stalled, c.greeted, c.checkedAt, c.answeredAt))
	if c.muxed {
		// Our round trips end at the edge, and rule out no stall between it and the encoder. Only its sender reports show one.
		due, known := c.capture.Due(ssrc, p.Time)
		if known {
			unstalled = min(unstalled, c.left(capture.Bounds{Capture: due}))
		} else {
			earliest = p.Capture.Add(-2 * consentLife)
		}
		encoding := c.muxedEncoding(p)
		return unstalled.Add(-encoding), min(earliest, unstalled).Add(-encoding)
	}
	beforeQueue := left.Add(-queued)
	if p.Unbounded {
		beforeQueue = max(beforeQueue, c.capture.NotBefore(ssrc, p.Time).Add(-onair.SenderLag))
	}
	earliest = min(earliest, beforeQueue)
	if !p.Video && c.interleaved {
		return unstalled.Add(-c.encoding), earliest.Add(-c.encoding)
	} else if !p.Video {
		return unstalled, earliest
	}
	encoding, byAudio := max(c.encoding, c.capture.Encoding(rtc.Video)), c.left(p.BeforeEncoding(c.lastAudio))
	return min(unstalled.Add(-encoding), byAudio), min(earliest.Add(-encoding), byAudio)
}

// muxedEncoding returns how long before it was due a muxed sender's packet can have been captured.
func (c *conn) muxedEncoding(p *trunk.Packet) time.Duration {
	switch behind := c.capture.SoundBehind(); {
	case p.Video:
	case c.prompt:
		return 0
	case behind+leastEncoding <= c.encoding: // The offer's time covers that lag, which the reports have counted already.
		return c.encoding - behind
	}
	return c.encoding
}

// left returns the earliest time at which a packet can have left its sender, unless the link has stalled. A stamp alone does not say
// that if it is Unbounded, or if its sender echoes no reports. But no packet is on its way for longer than an RTT,
// or than the handshake took.
func (c *conn) left(s capture.Bounds) clock.Time {
	rtt := c.path.least
	switch {
	case c.path.samples == 0:
		handshake := min(c.secured.Sub(c.greeted), rtc.Patience) // A longer one has waited for a lost flight, or for the peer.
		rtt = max(handshake, c.checkRTT, capture.DefaultRTT)
	case s.Unbounded:
		rtt = max(c.path.latest, c.path.smooth)
	}
	return min(s.Capture.Add(-captureError), s.Earliest(), s.Latest().Add(-rtt))
}

// mayHaveQueued reports whether a muxed sender's reports show a packet to be late. Its bounds do not, once the queue has stood for a while.
func (c *conn) mayHaveQueued(now clock.Time, p *trunk.Packet, ssrc uint32) bool {
	if !c.muxed {
		return false
	}
	due, known := c.capture.Due(ssrc, p.Time)
	return known && now.Sub(due) > onair.PromptAge
}

// transit returns the longest that a packet is on its way if it meets no queue. That is an RTT, and the handshake took at least one.
func (c *conn) transit(now clock.Time) time.Duration {
	return min(now.Sub(c.left(capture.Bounds{Capture: now})), max(c.secured.Sub(c.greeted), capture.DefaultRTT))
}

// encodings returns for how long the sender may keep each kind of media before it gives it a timestamp.
func (c *conn) encodings() [rtc.Kinds]time.Duration {
	if c.muxed && !c.prompt || c.interleaved {
		return [rtc.Kinds]time.Duration{c.encoding, c.encoding}
	}
	return [rtc.Kinds]time.Duration{rtc.Video: c.encoding}
}

// A broughtQueue is what a connection knows of a queue inside its sender from before the speaker moved here. The queue is there from
// the first frame, so only sender reports show it. Ours may be seconds away, or have waited in the stall that caused the move.
type broughtQueue struct {
	report  capture.Bounds // the arrival of the speaker's quickest recent report at the other relay; its Sender is 0 if there has been none
	movedAt clock.Time     // our first packet since, or 0
	// audioAge is how old the last audio packet with a time on the sender's clock may have been as it came, at audioAt.
	audioAge time.Duration
	audioAt  clock.Time
}

// noteReport takes the arrival of a sender report at the other relay, unless a recent one was quicker.
func (b *broughtQueue) noteReport(arrival capture.Bounds) {
	stale := arrival.Capture.Sub(b.report.Capture) > consentLife
	if b.movedAt = 0; stale || arrival.Capture < b.report.At(arrival.Sender).Latest() {
		b.report = arrival
	}
}

// expire forgets the other relay's report once ours have had time to show any queue. The sender's clock may drift or step.
func (b *broughtQueue) expire(now clock.Time) {
	if b.movedAt != 0 && now.Sub(b.movedAt) > consentLife {
		b.report = capture.Bounds{}
	}
}

// unseenQueue returns for how much longer a packet may have waited inside its sender than its lower bound allows for.
func (c *conn) unseenQueue(now clock.Time, p *trunk.Packet, earliest clock.Time) (unseen time.Duration) {
	b := &c.broughtQueue
	switch {
	case p.Video && p.Sender == 0 && now.Sub(b.audioAt) < rtc.Patience:
		return max(0, earliest.Sub(now.Add(-b.audioAge))) // Video that has no reports is taken to wait as long as its audio.
	case b.report.Sender == 0:
	case p.Sender == 0:
		unseen = room.UnboundedAge
	default:
		captured := b.report.At(p.Sender).Capture.Add(-c.transit(now))
		unseen = min(max(0, earliest.Sub(captured)), room.UnboundedAge)
	}
	if !p.Video && p.Sender != 0 {
		b.audioAge, b.audioAt = now.Sub(earliest)+unseen, now
	}
	return unseen
}
