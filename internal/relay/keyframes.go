package relay

import (
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	// requestSpacing is the least time between two keyframe requests to one speaker. It is just
	// over half of the 3 s in which a speaker may get three: see requestLimit.
	requestSpacing = 1550 * time.Millisecond
	// firCopies is how many times each FIR is sent, in case of loss. Copies share a sequence
	// number, so the sender makes one keyframe for all of them (RFC 5104, section 4.3.1.2).
	firCopies = 3
	// requestPace and requestBurst hold a loop to 200 requests a second, so that the
	// keyframes of a mass failover arrive spread out.
	requestPace  = 5 * time.Millisecond
	requestBurst = 50 * requestPace

	// A round trip has met a queue if it takes requestJitter longer than the least RTT. That is more than a poor
	// link's jitter in both directions.
	requestJitter = 200 * time.Millisecond
	// probeEvery spaces the round trips by which we learn that a keyframe request is no longer in a queue: see awaitRequest.
	probeEvery = 200 * time.Millisecond

	// A layer that has yielded no decodable frame for this long needs a keyframe: soon if
	// it has not shown one yet, and otherwise only once retransmission has had its chance.
	stuckOpening = 300 * time.Millisecond
	stuckShowing = 800 * time.Millisecond
	// videoPause is the silence after which a layer counts as stopped.
	// It is over a frame interval of the thin profile.
	videoPause = 300 * time.Millisecond
)

// keyframeDemand merges the needs of listeners, mixers and the relay itself for a keyframe of one layer.
type keyframeDemand struct {
	wanted bool       // until a keyframe comes
	heard  clock.Time // the last video packet
	missed clock.Time // when a mixer last asked for a screen, which may be too still to send any
	useful clock.Time // when the layer last yielded a frame, or started afresh
	asked  clock.Time // the last request, to the speaker or to the other relay
}

// observe notes a video packet. showing says that the layer has had a keyframe, and belongs to the stream that listeners get. grew says
// that the packet has completed a frame.
func (d *keyframeDemand) observe(now clock.Time, p *trunk.Packet, showing, grew bool) {
	if p.Key || showing && grew || now.Sub(d.heard) > videoPause {
		d.useful = now
	}
	d.heard = now
	stuck := now.Sub(d.useful)
	stuckTooLong := stuck > stuckShowing || stuck > stuckOpening && !showing
	d.wanted = d.wanted && !p.Key || stuckTooLong
}

// pending reports whether a request is called for. Only a layer that is running is asked
// for a keyframe: otherwise its sender has stopped it, or has moved to the other relay.
func (d *keyframeDemand) pending(now clock.Time) bool {
	return d.wanted && now.Sub(max(d.heard, d.missed)) <= videoPause
}

// refreshScreen asks for a keyframe of a shared screen. A still screen may have sent no video for a long time, or none since an
// unmute, so it need not be running.
func (s *seat) refreshScreen(now clock.Time, st *stream) {
	c := s.conn
	sendsBothKinds := c != nil && c.stream == st && len(c.receivers) == rtc.Kinds
	if len(st.layers) == 0 && sendsBothKinds && c.videoReceiver(trunk.OnlyLayer).SSRC() != 0 {
		st.layer(trunk.OnlyLayer)
	}
	for _, l := range st.layers {
		if l.running() {
			l.demand.wanted, l.demand.missed = true, now
		}
	}
}

// A requestLimit keeps a speaker to three keyframe requests in any 3 s, from both of their relays together,
// with no message between the relays.
//
// A stay is a time in which the speaker sends to one relay without a break. A relay may always ask again after twice requestSpacing. It may
// ask sooner only if a stay has lasted a whole requestSpacing since its last request. So four requests in 3 s would need two from each
// relay, and one such stay at each. A speaker sends to one relay at a time, so the two stays cannot overlap, and together they take 3.1 s.
type requestLimit struct {
	asked   clock.Time // our last request
	arrived clock.Time // the start of the speaker's present stay
	seen    clock.Time // their last packet, not counting the time for which they were off air
	muted   clock.Time // when they last went off air
}

// see notes a packet of a speaker who is on air. A gap before it may have been a stay at the other relay.
func (l *requestLimit) see(now clock.Time) {
	if now.Sub(l.seen) > videoPause {
		l.arrived = now
	}
	l.seen = now
}

// setOnAir notes a mute or an unmute. No relay asks a speaker who is off air, so that time does not end a stay.
func (l *requestLimit) setOnAir(now clock.Time, onAir bool) {
	if !onAir {
		l.muted = now
	} else if l.muted != 0 {
		l.seen = l.seen.Add(now.Sub(l.muted))
	}
}

func (l *requestLimit) allows(now clock.Time, spacing time.Duration) bool {
	return now.Sub(l.asked) >= 2*spacing || l.seen.Sub(max(l.asked, l.arrived)) >= spacing
}

// A fir is the last full intra request of a connection.
type fir struct {
	ssrc   uint32
	seq    uint8
	unsent int        // copies
	began  clock.Time // when the first was sent
}

// neediest returns the layer for which to request a keyframe, or nil. Layers that a listener or a mixer
// has chosen go before the others, and equals take turns.
func (s *stream) neediest(now clock.Time) (neediest *layer) {
	before := func(a, b *layer) bool {
		if chosen := now.Sub(a.neededAt) < videoPause; chosen != (now.Sub(b.neededAt) < videoPause) {
			return chosen
		}
		return a.demand.asked < b.demand.asked
	}
	for _, l := range s.layers {
		if l.demand.pending(now) && (neediest == nil || before(l, neediest)) {
			neediest = l
		}
	}
	if neediest != nil && s.keyed == 0 {
		return s.layerFor(0) // Every listener can start on the lowest layer.
	}
	return neediest
}

// requestKeyframe asks the speaker for a keyframe, if one is wanted and the limits allow it. The limits are
// for all layers together, so a request names one. Browsers answer it with a keyframe in every layer.
func (c *conn) requestKeyframe(now clock.Time) {
	var l *layer
	if c.stream != nil && !c.stream.ended {
		l = c.stream.neediest(now)
	}
	core, limit := c.core(), &c.room.seats[c.seat].requests
	// A queue on the path may let one request catch up with the last, so it lengthens the spacing.
	if l != nil && !c.awaitRequest(now) && limit.allows(now, requestSpacing+c.path.queue()) &&
		core.requestPace.take(now, requestPace, requestBurst) {
		core.counts[countKeyframeAsked]++
		limit.asked, l.demand.asked, c.requested = now, now, now
		if ssrc := c.videoReceiver(l.id).SSRC(); c.formats.FIR {
			c.fir = fir{ssrc, c.fir.seq + 1, firCopies, now}
		} else {
			c.sendQueued(now, rtc.AppendPLI(core.feedback[:0], rtc.RelaySSRC, ssrc))
		}
	}
	c.sendFIR(now)
}

// awaitRequest reports whether our last keyframe request may still be in a queue on the path. The next request could catch up with it
// there, and reach the speaker too soon. Any later round trip proves that the request has left the queue, so awaitRequest starts one if the
// regular reports have not. We do not wait for a sender that completes no round trips.
func (c *conn) awaitRequest(now clock.Time) bool {
	if c.requested == 0 || !c.answers {
		return false
	}
	if now.Sub(c.requested) > deliveryLife {
		c.answers = false
		return false
	}
	if now.Sub(c.requested) >= requestSpacing/2 && now.Sub(c.reports.probe) >= probeEvery {
		c.reports.probe = now
		c.sendCheck(now)
		c.sendQueued(now, c.listener.appendReports(now, c.core().feedback[:0]))
	}
	return true
}

// confirmRequest takes in a round trip that began at sent. If that was after our last keyframe request, the request has left the path.
// If the round trip met a queue, the request may have too, so the spacing counts from when it came out.
func (c *conn) confirmRequest(sent clock.Time, rtt time.Duration) {
	if c.answers = true; c.requested == 0 || sent < c.requested {
		return
	}
	c.requested = 0
	if limit, queued := &c.room.seats[c.seat].requests, rtt-c.path.least; c.path.samples > 0 && queued > requestJitter {
		limit.asked = max(limit.asked, sent.Add(queued))
	}
}

// sendFIR spreads a FIR's copies over one RTT, so that a short burst of loss does not take them all. The speaker must get them
// within two RTTs. Copies can leave only with a tick, so each takes the last tick that is sure to come before it is due. A copy
// that has missed the RTT is not sent.
func (c *conn) sendFIR(now clock.Time) {
	for f := &c.fir; f.unsent > 0; f.unsent-- {
		rtt, elapsed := c.path.least, now.Sub(f.began)
		if due := rtt * time.Duration(firCopies-f.unsent) / (firCopies - 1); elapsed+idleTick < due {
			return
		}
		if elapsed <= rtt {
			c.requested = now
			c.sendQueued(now, rtc.AppendFIR(c.core().feedback[:0], rtc.RelaySSRC, f.ssrc, f.seq))
		}
	}
}

// forwardKeyframeRequests passes our listeners' needs on to the other relay, which applies its own limit.
func (s *roomState) forwardKeyframeRequests(now clock.Time) {
	for i := range s.seats {
		for _, st := range s.seats[i].streams {
			for _, l := range st.layers {
				if d := &l.demand; !st.local && d.pending(now) && now.Sub(d.asked) >= requestSpacing && s.linkTo(st) != nil {
					d.asked = now
					s.linkTo(st).RequestKeyframe(l.source())
				}
			}
		}
	}
}
