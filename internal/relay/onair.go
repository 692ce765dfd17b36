package relay

import (
	"cmp"
	"context"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/relay/packetlog"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// This file decides which of a speaker's packets are on air. A speaker may send through a mute, so
// after the unmute a packet passes only once it is sure to have been captured later.

// maxHeldBytes bounds the packets of one connection that await their date. It is 30 s of a 1 Mbit/s
// camera. Past it no more are held, and video stops a quarter short of that, to leave room for the audio.
const maxHeldBytes = 5 << 20

// judgeEvery is how often loosely dated packets may have a hold read again.
const judgeEvery = 50 * time.Millisecond

// A hold has the packets that may be from either side of an unmute, in order of arrival.
type hold struct {
	packets []trunk.Packet
	bytes   int
	since   uint64 // see room.Seat
	// judged has, for each track, when a loosely dated packet last dated its packets.
	judged [rtc.Kinds][trunk.Layers]clock.Time
	// presumed has, by their numbers, the earliest capture of the audio packets that lack only a sender report. See [conn.presume].
	presumed map[int64]clock.Time
}

// offAir has the last packet of each track that was dropped as muted, the last that was held, and the first that went on air.
type offAir [rtc.Kinds][trunk.Layers]struct {
	muted, held highest
	newest      newestDated
	first       firstOnAir
}

// A firstOnAir is the first packet of a track that went on air after an unmute.
type firstOnAir struct {
	highest
	unmuted, at clock.Time
	offset      clock.Time // its earliest capture time, less its media time
	limit       clock.Time // likewise, its latest
}

// refine dates f by a later packet of its track, unless that shows the timestamps to have slipped.
func (f *firstOnAir) refine(by dating) {
	media := by.Codec().Time(by.Time)
	if f.limit = min(f.limit, by.Latest()-media); by.earliest-media <= f.limit {
		f.offset = max(f.offset, by.earliest-media)
	}
}

// bound limits a packet's capture time by one of f's offsets. One that was sent before f is a repair, which may be of any age.
func (f *firstOnAir) bound(p *trunk.Packet, ssrc uint32, captured, offset clock.Time) clock.Time {
	if ssrc == f.ssrc && p.Seq < f.seq {
		return min(captured, offset+p.Codec().Time(p.Time))
	}
	return captured
}

// A newestDated is the newest packet of a track.
type newestDated struct {
	highest
	offset clock.Time // its earliest capture time, less its media time
}

// bound takes each packet and its earliest capture time. It returns that time, or an earlier one if n has overtaken the packet.
func (n *newestDated) bound(p *trunk.Packet, ssrc uint32, earliest clock.Time) clock.Time {
	switch {
	case !n.follows(p, ssrc):
		if n.advance(p, ssrc); p.Unbounded {
			n.offset = earliest - p.Codec().Time(p.Time)
		}
		return earliest
	case p.Error == 0: // A discontinuity lies between them.
		return p.Capture.Add(-consentLife)
	}
	return min(earliest, n.offset+p.Codec().Time(p.Time))
}

type highest struct {
	seq  int64
	ssrc uint32
}

func (h *highest) advance(p *trunk.Packet, ssrc uint32) {
	if ssrc != h.ssrc || p.Seq > h.seq {
		*h = highest{p.Seq, ssrc}
	}
}

// follows reports whether h was sent after p, and nothing else bounds p's age.
func (h *highest) follows(p *trunk.Packet, ssrc uint32) bool {
	return p.Unbounded && ssrc == h.ssrc && p.Seq <= h.seq
}

// A dating ties a packet to the earliest time at which it can have been captured.
type dating struct {
	*trunk.Packet
	earliest clock.Time
}

// enforceSeats returns once no packet that arrives later can be judged by older seats than the mirror has. See [room.Cutoff].
func (r *relay) enforceSeats(ctx context.Context, id room.ID) (err error) {
	if l := r.update(id); l != nil && l.reading.Load() { // Otherwise it opens its mailbox before it reads again.
		_, err = ask(ctx, l, func(clock.Time, *core) bool { return true })
	}
	return cmp.Or(err, r.ctx.Err()) // A loop that stops still reads its socket, and no longer its mailbox.
}

// unmutedBy returns a seat's onAirSince, given when the ledger says that it went on air, and whether its speaker is new to us.
func (s *roomState) unmutedBy(now, onAirAt clock.Time, newcomer bool) clock.Time {
	switch {
	case s.inherited == now && onAirAt != 0: // The keyframe with which they move here must not pass for muted.
		return min(now, onAirAt.Add(room.MaxClockError-s.core.lead))
	case s.inherited != now && newcomer:
		return 0
	}
	return now
}

// passOn takes a stamped packet from the speaker, and drops it, holds it or puts it on air.
func (c *conn) passOn(now clock.Time, p *trunk.Packet, ssrc uint32) {
	if !p.Video {
		if c.lastAudio = p.Bounds; !c.sendOnly() {
			c.resumed.note(now, p)
		}
	}
	seat := &c.room.seats[c.seat]
	if !seat.Speaks() || c.held.since != seat.Since {
		c.held = hold{since: seat.Since}
	}
	unstalled, earliest := c.earliest(p, ssrc)
	straggler := *p
	straggler.Unbounded = p.Unbounded || c.mayHaveQueued(now, p, ssrc)
	c.noteStraggler(now, &straggler, ssrc, earliest)
	// This is for an unmute that we may miss, after which no round trip will have ruled out a queue.
	queued := unstalled.Add(-min(c.capture.Assumed(ssrc), consentLife))
	if !p.Unbounded && !c.muxed {
		queued = min(queued, earliest)
	}
	last := &c.offAir[kindOf(p)][p.Layer]
	unmuted := seat.since(kindOf(p))
	// A sender that has been on air for a while, here or at the other relay, has no backlog from before.
	caughtUp := last.first.unmuted == unmuted && now.Sub(last.first.at) > rtc.Patience || seat.remoteAt > unmuted
	surely := earliest
	_, onAir := c.presentAiring(kindOf(p))
	draining := (!caughtUp || !onAir) && c.capture.Draining(ssrc)
	if draining {
		if surely = p.Capture.Add(-consentLife); !caughtUp {
			earliest = surely
		}
	}
	overtaken := last.newest.follows(p, ssrc) // No round trip bounds its age, so it dates no other packet.
	surely = last.newest.bound(p, ssrc, surely)
	// A listener who is new to backstage would be refused it, and would then have to wait for a keyframe.
	mayPredateListener := seat.Backstage && draining && max(surely, seat.seatedAt) < c.room.letIn
	// No later evidence can show the packet to be newer than this.
	atBest := unstalled
	if c.looselyDated(p) && !c.muxed {
		atBest = p.Latest()
	}
	if now.Sub(seat.since(rtc.Video)) >= 2*consentLife && len(c.held.packets) == 0 {
		atBest, earliest = now, now // Nothing from before the last unmute is still on its way.
	}
	p.MayBeFresh = !p.Video && c.capture.MayBeFresh(now, p.Time, p.Bounds) // It is on air either way.
	if delay := c.capture.LipSync(kindOf(p)); delay > 0 {
		p.Capture, p.Postponed = p.Capture.Add(delay), trunk.PostponedBy(delay)
	} else if p.Video && !c.muxed {
		p.Capture = p.Capture.Add(-min(c.capture.SlowVideo(ssrc), c.encoding))
	}
	p.Slack = trunk.SlackOf(p.Capture.Sub(queued))
	if !onAir {
		c.keepUnjudged(now, p, surely)
	}
	// A round trip rules out a stall only for what was sent after it, which a repaired packet was not.
	atBest, atWorst := last.first.bound(p, ssrc, atBest, last.first.limit), last.first.bound(p, ssrc, earliest, last.first.offset)
	switch {
	case !seat.admits(p, atBest) || last.muted.follows(p, ssrc):
		last.muted.advance(p, ssrc)
		c.core().counts[countMuted]++
	case !p.Video && !c.admitAudio(now):
		c.core().counts[countFlood]++
	case !seat.admits(p, atWorst) || last.held.follows(p, ssrc) || mayPredateListener:
		last.held.advance(p, ssrc)
		if c.hold(p); !p.Video && !p.Unbounded && !draining {
			c.presume(p, ssrc)
		}
	case overtaken:
		c.accept(now, p, surely)
	default:
		if last.first.unmuted != unmuted {
			media := p.Codec().Time(p.Time)
			last.first = firstOnAir{highest{p.Seq, ssrc}, unmuted, now, earliest - media, p.Latest() - media}
		}
		last.first.refine(dating{p, earliest})
		c.releaseOrphan(now, dating{p, earliest})
		c.release(now, dating{p, earliest}, true)
		c.accept(now, p, surely)
	}
}

// mayHaveQueued reports whether a muxed sender's reports show a packet to be late. Its bounds do not, once the queue has stood for a while.
func (c *conn) mayHaveQueued(now clock.Time, p *trunk.Packet, ssrc uint32) bool {
	if !c.muxed {
		return false
	}
	due, known := c.capture.Due(ssrc, p.Time)
	return known && now.Sub(due) > promptAge
}

func (c *conn) accept(now clock.Time, p *trunk.Packet, earliest clock.Time) {
	c.noteAccepted(p)
	seat := &c.room.seats[c.seat]
	if p.Unbounded || now.Sub(p.Earliest()) > agedAfter || c.sendOnly() {
		c.agedAt = now
	}
	if seat.Backstage {
		p.DateBackstage(earliest)
	} else if p.Video {
		p.Unmutes = seat.videoUnmutes
	}
	if c.stream == nil || c.stream.ended {
		before := c.stream
		c.stream = c.room.open(c.seat, c.streamID(seat.Since), true)
		if c.stream.inherit(before); c.sendOnly() {
			c.stream.reach = encoderReach
		}
	}
	if c.stream.encoder, c.stream.clock = c.sendOnly(), c.clock; seat.accept(now, c.stream, p, false) {
		c.room.hurry()
	}
}

// streamID names what the connection sends under one [room.Seat.Since]. The name outlasts a silence in which
// we forget the stream, so that a mixer can still save the frames that follow with their keyframe.
func (c *conn) streamID(since uint64) trunk.Stream {
	if c.serial == 0 {
		c.core().lastStream++
		c.serial = trunk.SerialOf(c.clientName(), uint64(c.core().lastStream))
	}
	return trunk.NewStream(since, c.serial)
}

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
		beforeQueue = max(beforeQueue, c.capture.NotBefore(ssrc, p.Time).Add(-senderLag))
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

// looselyDated reports whether a later round trip may show a packet to be much newer than [conn.left] says.
// It has no bounds, or the round trip that we go by has waited in a stalled link.
func (c *conn) looselyDated(p *trunk.Packet) bool {
	rtt := c.path.least
	if c.path.samples == 0 {
		rtt = c.checkRTT
	}
	return p.Unbounded || rtt > 2*p.Error+capture.DefaultRTT
}

// fitsHold reports whether a packet may be held beside so many bytes.
func fitsHold(held int, p *trunk.Packet) bool {
	limit := maxHeldBytes
	if p.Video {
		limit -= maxHeldBytes / 4
	}
	return held+trunk.RecordHeader+len(p.Payload) <= limit
}

func (c *conn) hold(p *trunk.Packet) {
	if !fitsHold(c.held.bytes, p) {
		c.core().counts[countUndated]++
		return
	}
	c.shareSender(p)
	kept := *p
	kept.Payload, kept.Held = slices.Clone(p.Payload), true
	c.held.packets, c.held.bytes = append(c.held.packets, kept), c.held.bytes+trunk.RecordHeader+len(p.Payload)
}

// release dates held packets by a later one of the same speaker, and puts those on air that prove to be from after the unmute.
// Within a track of this connection the timestamps tell how much older they are. Otherwise only the sender's own clock can.
func (c *conn) release(now clock.Time, by dating, ours bool) {
	if len(c.held.packets) == 0 {
		return
	}
	var tracks [rtc.Kinds][trunk.Layers]dating
	loose := ours && c.looselyDated(by.Packet)
	if ours {
		judged := &c.held.judged[kindOf(by.Packet)][by.Layer]
		if loose && now.Sub(*judged) < judgeEvery {
			return
		}
		*judged = now
		tracks[kindOf(by.Packet)][by.Layer] = by
	}
	for _, p := range slices.Backward(c.held.packets) {
		if track := &tracks[kindOf(&p)][p.Layer]; track.Packet == nil && !ours && p.Sender != 0 && by.Sender != 0 {
			*track = dating{&p, by.earliest.Add(p.Sender.Sub(by.Sender))}
			if p.Video {
				track.earliest = track.earliest.Add(-c.encoding)
			}
		}
	}
	seat := &c.room.seats[c.seat]
	c.held.packets = slices.DeleteFunc(c.held.packets, func(p trunk.Packet) bool {
		track := tracks[kindOf(&p)][p.Layer]
		if track.Packet == nil {
			return false
		}
		// A date that is after the packet's own arrival shows that a clock has jumped since.
		earliest := track.of(&p)
		parted := c.resumed.parts(&p, track.Packet)
		if presumed, ok := c.held.presumed[p.Seq]; ok && !p.Video && (parted || earliest > p.Latest()) {
			earliest, parted = min(earliest, presumed), parted && !seat.admits(&p, min(earliest, presumed))
		}
		switch datable := c.held.since == seat.Since && earliest <= p.Latest() && !parted; {
		case parted && p.Sender != 0 && now.Sub(c.resumed.at) < deliveryLife:
			return false // A report may yet come.
		case datable && seat.admits(&p, earliest):
			c.accept(now, &p, earliest)
		case datable && loose:
			return false // The round trip may have waited in a stalled link, and the next may be quicker.
		default:
			c.core().counts[countMuted]++
		}
		c.held.bytes -= trunk.RecordHeader + len(p.Payload)
		return true
	})
	if len(c.held.packets) == 0 {
		c.held.presumed = nil
	}
}

// releaseBy dates the held packets of a speaker who has moved on, by what they send to the other relay.
func (c *conn) releaseBy(now clock.Time, run trunk.Run) {
	if len(c.held.packets) == 0 && c.room.seats[c.seat].orphan == nil || !c.clock.times(&run) {
		return
	}
	for p := range run.Packets() {
		if !p.Unbounded && p.Sender != 0 {
			by := dating{&p, p.Earliest().Add(-c.capture.MostQueued())} // Its bounds take a queue inside the sender for a slip.
			c.releaseOrphan(now, by)
			c.release(now, by, false)
			return
		}
	}
}

// bequeath leaves the held packets of a connection that has ended to its seat. A dead downlink often ends with a new connection.
func (c *conn) bequeath() {
	if len(c.held.packets) > 0 && c.client != "" {
		c.room.seats[c.seat].orphan = c
	}
}

// releaseOrphan dates what an earlier connection of the same client held. Another client's clock says nothing of that.
func (c *conn) releaseOrphan(now clock.Time, by dating) {
	seat := &c.room.seats[c.seat]
	if orphan := seat.orphan; orphan != nil && orphan.client == c.client && by.Sender != 0 && !by.Unbounded {
		seat.orphan = nil
		orphan.release(now, by, false)
	}
}

// agedAfter is the age at its arrival from which a room's end may leave a packet to be handed in.
const agedAfter = 300 * time.Millisecond

// flushAged has the log of a room that has just ended written at once, if it may have to be handed in. A cell is often stopped then.
func (s *roomState) flushAged(now clock.Time) {
	for i := range s.seats {
		if c := s.seats[i].conn; c != nil && now.Sub(c.agedAt) < packetlog.Overdue {
			s.log.Flush(s.moment(now))
			return
		}
	}
}
