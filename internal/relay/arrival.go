package relay

import (
	"kiteline.dev/kiteline/internal/relay/onair"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// This file hands each of a speaker's packets to their connection's [onair.Queue], with what is known of it as it arrives.

// passOn takes a packet that has its capture bounds, and forwards it or leaves it in the connection's queue. The packet is judged as of
// when it arrived, and the verdict is carried out now.
func (c *conn) passOn(now, arrived clock.Time, p *trunk.Packet, ssrc uint32, repair bool) {
	seat, kind := &c.room.seats[c.seat], kindOf(p)
	a := onair.Arrival{
		SSRC: ssrc, Bounds: p.Bounds, Gate: c.gate(kind), RoomMayBeLost: c.room.mayBeLost(),
		Backlog: c.capture.Backlog(ssrc), Delayed: c.mayHaveQueued(arrived, p, ssrc),
		Repair: repair, Connected: c.greeted, Probed: c.probedAt(), Unqueued: c.capture.Unqueued(ssrc),
	}
	if repair {
		a.ByOpeningReport = c.capture.ByOpeningReport(arrived, ssrc, p.Time)
	}
	if !p.Unbounded { // Its bounds rest on round trips too, and unlike the last probe they keep up with the media.
		a.Probed = max(a.Probed, p.Earliest())
	}
	if !p.Video {
		if c.lastAudio = p.Bounds; a.Gate.OpenedAt != room.Never && !c.admitAudio(now) {
			c.core().counts[countFlood]++
			return
		}
	}
	if c.capture.Outran(ssrc) {
		a.Bounds.Sender = 0
	}
	unstalled, earliest := c.earliest(p, ssrc)
	a.Earliest, a.HeardElsewhere = earliest, seat.remoteAt > a.Gate.OpenedAt
	if c.broughtQueue.movedAt == 0 {
		c.broughtQueue.movedAt = now
	}
	if nearAnEdge := earliest.Sub(a.Gate.OpenedAt) < consentLife || !c.queue.Empty(); nearAnEdge && !c.sendOnly() {
		a.UnseenQueue = c.unseenQueue(arrived, p, earliest)
	}
	if !p.Video && earliest.Add(-a.UnseenQueue) < a.Gate.OpenedAt && !p.Unbounded && a.Backlog == 0 {
		_, a.Provisional = c.earliestBehind(p, ssrc, c.capture.QueuedByFrames(ssrc))
	}
	if (p.Unbounded || a.Backlog > 0) && !c.muxed && c.capture.Exact(ssrc) {
		a.Reported = c.capture.NotBefore(ssrc, p.Time).Add(-c.encodings()[kind])
	}
	c.stampForMixers(arrived, p, ssrc, unstalled, earliest)

	if now.Sub(c.rtpAt) > rtc.Patience {
		c.repeatContext(now)
	}
	d := c.queue.Admit(arrived, p, &a)
	if d.Queued {
		c.core().counts[countQueued]++
	}
	if d.Settle {
		c.settle(now)
	} else if d.Queued {
		c.stateInterim(now, ssrc, p.Seq)
	}
	if d.Forward {
		c.shareClock(now, p)
		c.accept(now, p, d.Earliest)
	}
}

// stampForMixers shifts a packet's capture time for lip sync. It also sets the packet's Slack, which is how much older
// than that time the packet may be.
func (c *conn) stampForMixers(now clock.Time, p *trunk.Packet, ssrc uint32, unstalled, earliest clock.Time) {
	// The slack lets a mixer judge the packet by an unmute that we have missed. We then sent no checks after the unmute, so no
	// round trip has ruled out a queue.
	queued := unstalled.Add(-min(c.capture.Assumed(ssrc), consentLife))
	if !p.Unbounded && !c.muxed {
		queued = min(queued, earliest)
	}
	// If we may have missed a revocation, the mixer judges the packet by its upper bound. Timestamps that have stood still make that bound
	// too early, so late audio must wait for a prompt packet to confirm it.
	unconfirmed := c.room.mayBeLost() && !p.Unbounded && now.Sub(p.Latest()) > stallSign
	p.MayBeFresh = !p.Video && (unconfirmed || c.capture.MayBeFresh(now, p.Time, p.Bounds))
	if delay := c.capture.LipSync(kindOf(p)); delay > 0 {
		p.Capture, p.Postponed = p.Capture.Add(delay), trunk.PostponedBy(delay)
	} else if p.Video && !c.muxed {
		p.Capture = p.Capture.Add(-min(c.capture.SlowVideo(ssrc), c.encoding))
	}
	p.Slack = trunk.SlackOf(p.Capture.Sub(queued))
}
