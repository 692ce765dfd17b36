package relay

import (
	"cmp"
	"log/slog"
	"net/netip"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/avc"
	"kiteline.dev/kiteline/internal/relay/onair"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/problem"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	// consentLife is how long a silent connection is kept (RFC 7675). We stop sending to it after
	// deliveryLife, which is two of a browser's consent checks. An unfinished connection is closed after as long.
	consentLife  = 30 * time.Second
	deliveryLife = 10 * time.Second
	// maxAddresses is how many addresses that have passed an ICE check a connection may send from.
	// The one that was checked longest ago is forgotten first, and never the one in use.
	maxAddresses = 4

	// moveOverlap is how long we go on delivering to a speaker who has moved to
	// the other relay, which needs a moment to start.
	moveOverlap = 200 * time.Millisecond
	// standbyLife is how long after their last media a standby delivers to a speaker.
	// A muted speaker sends only RTCP, once a second, so this allows for one lost report.
	standbyLife = 2500 * time.Millisecond
	// uplinkLife is how long we go on sending to a speaker whose media has stopped, and from whom nothing else has come.
	// Speakers leave only a relay that is silent, so one that cannot hear them must fall silent too. It outlasts
	// the wait for a report from a speaker who has merely turned off their devices.
	uplinkLife = 1500 * time.Millisecond
	// keysDoubt is how long we wait for SRTP from the speaker, which shows that their DTLS handshake has finished too.
	// Keyframes that reach them before it has are discarded.
	keysDoubt = 500 * time.Millisecond
	// overlapLife is how long at most we take media from a connection that its own client has replaced. The client
	// goes on with it until the last flight of our handshake has come, which may have to be sent again.
	overlapLife = 3 * time.Second
)

// A handshake is a connection's DTLS handshake. It is an *rtc.Handshake.
type handshake interface {
	Feed([]byte) bool
	Close()
}

// A conn is one speaker's WebRTC connection. This file receives from it, and downlink.go sends.
type conn struct {
	room *roomState
	seat int

	offerKey    string
	offerDigest uint64 // of its SDP
	client      string // see trunk.Offer
	clientBegan clock.Time
	credentials rtc.Credentials
	theirs      rtc.Credentials
	checker     rtc.Checker
	fingerprint rtc.Fingerprint
	formats     rtc.Formats
	passive     bool             // the speaker waits for us to start DTLS
	addr        netip.AddrPort   // where we send
	source      netip.AddrPort   // where the last SRTP or SRTCP came from
	checked     []netip.AddrPort // the addresses that have passed an ICE check, the latest last
	hello       [][]byte         // the DTLS datagrams that have come while it is in the handshakeQueue
	early       []rtc.Datagram   // SRTP that has overtaken the end of the handshake
	rank        int              // how many of the room's speakers were queued shortly before it
	handshake   handshake        // from its turn in the queue until the first SRTP
	hangUp      func()           // sends an encoder a close_notify; nil for other speakers, whom signaling tells
	greeted     clock.Time       // when it was queued, and then when its handshake started
	secured     clock.Time
	cipher      *rtc.Cipher
	proven      bool // the speaker has used the keys
	closed      bool
	predecessor *conn // the client's last connection, until this one has had RTP
	replaced    bool  // it is a predecessor, of which we take only RTP

	heard     clock.Time // the last authenticated datagram
	rtpAt     clock.Time // the last RTP packet, even while muted
	mediaAt   clock.Time // that, or a sender report that stands in for one
	alertAt   clock.Time // when a DTLS alert came, or 0; see hungUp
	elsewhere bool       // the other relay has had their media since mediaAt
	listening bool

	closing *closing // nil unless it is closing

	policer policer
	backlog backlog

	// receivers has one for the audio, and then one for each layer of the video.
	receivers    []*rtc.Receiver
	inline       [1 + rtc.MaxLayers]*rtc.Receiver // the memory of receivers
	simulcast    *rtc.Simulcast                   // nil if the video has one layer
	colour       media.ColourTag                  // the last that RTP has told
	ingresses    []avc.Ingress                    // one for each layer
	arrivals     rtc.Arrivals
	uplink       *uplink // nil unless the speaker takes a limit from us
	capture      capture.Connection
	lastAudio    capture.Bounds
	encoding     time.Duration // see trunk.Offer
	muxed        bool          // likewise
	prompt       bool          // see rtc.Offer.PromptAudio
	interleaved  bool          // likewise
	queue        onair.Queue
	clock        senderClock
	broughtQueue broughtQueue
	serial       uint64     // of its streams, or 0 before the first
	agedAt       clock.Time // when a packet last came that may have been over agedAfter old
	stream       *stream    // nil before the first packet
	// audioLevel is the last that the speaker sent. It stands in for that of a packet that is recovered from RED.
	audioLevel uint8

	// uplinkLoss is the share of the speaker's packets whose first transmission has lately been lost.
	uplinkLoss float32

	path     path
	checkRTT time.Duration // of the last ICE check of ours to be answered
	// checkedAt is when the latest check to be answered left, or 0. Whatever arrives now left the speaker after that.
	checkedAt  clock.Time
	answeredAt clock.Time // likewise, of our sender reports
	reports    reports
	fir        fir
	// requested is when our last keyframe request left, or 0 once a later round trip has ended.
	requested clock.Time
	answers   bool // a round trip has ended since we last waited for one in vain
	downlink  *downlink
}

func newConn(now clock.Time, s *roomState, seat int, offer *rtc.Offer, ours rtc.Credentials) *conn {
	c := &conn{
		room: s, seat: seat, credentials: ours, theirs: offer.Credentials,
		fingerprint: offer.Fingerprint, formats: offer.Formats, passive: offer.Passive, heard: now, policer: newPolicer(now),
	}
	c.checker, c.downlink = rtc.NewChecker(ours, c.theirs), &downlink{slots: offer.Slots}
	c.downlink.targetTopLayers()
	if c.formats.SendTime != 0 {
		c.uplink = new(uplink)
	}
	c.receivers = c.inline[:rtc.Kinds]
	if c.simulcast = offer.Simulcast; c.simulcast != nil {
		c.receivers = c.inline[:1+c.simulcast.Layers()]
	}
	c.ingresses = newIngresses(offer, len(c.receivers)-1)
	for i := range c.receivers {
		c.receivers[i] = rtc.NewReceiver(kindOfReceiver(i), offer.Formats)
		c.receivers[i].AcceptLate(consentLife)
	}
	return c
}

func kindOfReceiver(i int) rtc.Kind { return min(rtc.Kind(i), rtc.Video) }

// videoReceiver returns the receiver of a layer.
func (c *conn) videoReceiver(id trunk.Layer) *rtc.Receiver { return c.receivers[max(1, id)] }

// nackDue returns when any receiver of a kind next has packets to NACK.
func (c *conn) nackDue(kind rtc.Kind) clock.Time {
	due := c.receivers[kind].Due()
	if kind == rtc.Video {
		for _, r := range c.receivers[rtc.Kinds:] {
			due = min(due, r.Due())
		}
	}
	return due
}

func (c *conn) core() *core { return c.room.core }

// alive reports whether the connection, which may be nil, has been heard lately.
func (c *conn) alive(now clock.Time) bool { return c != nil && now.Sub(c.heard) < deliveryLife }

// superseded reports whether this is an encoder that fell silent about when a later one was answered at the other relay.
// If both send, [roomState.contests] decides.
func (c *conn) superseded(now clock.Time) bool {
	takenOver := c.room.seats[c.seat].takenOver
	return c.sendOnly() && c.secured < takenOver && c.heard.Sub(takenOver) < standbyLife && now.Sub(c.heard) > standbyLife
}

// clientName tells clients apart. An encoder names none, and is known by its session.
func (c *conn) clientName() string {
	if c.sendOnly() {
		return cmp.Or(c.client, c.offerKey)
	}
	return c.client
}

// pinned reports whether the speaker is a WHIP encoder, which has one relay and follows no move. An RTMP encoder's edge names a client.
func (c *conn) pinned() bool { return c.sendOnly() && c.client == "" }

// sendOnly reports whether the speaker has no slots, like a WHIP encoder.
func (c *conn) sendOnly() bool { return c.downlink.slots == [rtc.Kinds]int{} }

// logger returns a logger that names the speaker.
func (c *conn) logger() *slog.Logger {
	return slog.With("room", c.room.spec.room, "speaker", c.room.seats[c.seat].Speaker)
}

// listens reports whether this relay is the one to send this speaker the others' media.
// That is the relay to which they send, or the primary if they send nothing.
func (c *conn) listens(now clock.Time) bool {
	ready := c.proven || now.Sub(c.secured) > keysDoubt
	ours := c.room.spec.primary || now.Sub(c.mediaAt) < standbyLife
	life := deliveryLife
	if c.room.seats[c.seat].Speaks() && c.heard.Sub(c.mediaAt) < capture.MaxFrameGap {
		life = uplinkLife
	}
	return ready && ours && !c.elsewhere && now.Sub(c.heard) < life
}

// authentic notes a datagram that has passed SRTP authentication. We send to the address
// that the last one came from, so a change of network needs only an ICE check.
func (c *conn) authentic(now clock.Time, from netip.AddrPort) {
	c.moveTo(from)
	c.source, c.heard, c.proven = from, now, true
	if c.handshake != nil {
		c.handshake.Close()
		c.handshake = nil
	}
}

func (c *conn) closePredecessor() {
	if c.predecessor != nil {
		c.beginClosingPredecessor()
		c.core().close(c.predecessor)
		c.predecessor = nil
	}
}

func (c *conn) moveTo(addr netip.AddrPort) {
	if addr.Addr() != c.addr.Addr() {
		c.path.forget()
	}
	c.addr = addr
}

func (c *conn) receiveRTP(now clock.Time, d rtc.Datagram) count {
	p, ok := c.cipher.OpenRTP(d.Data)
	if !ok {
		return countGarbage
	}
	c.authentic(now, d.Addr)
	c.closePredecessor()
	kind, ok := c.formats.KindOf(p.Type)
	if !c.admitMedia(now, kind, p, len(d.Data)) {
		return countFlood
	}
	c.room.usage.received(len(d.Data))
	c.room.usage.bytes += trunkCopies * len(d.Data)
	c.backlog.received += len(d.Data)
	c.timeArrival(now, p, kind, len(d.Data))
	if !ok {
		c.report(now, problem.Unknown, problem.Unsupported, "the RTP has a payload type that was not negotiated; use a codec from the answer")
		return countGarbage
	}
	receiver, layer := c.receivers[kind], trunk.OnlyLayer
	if kind == rtc.Video && c.simulcast != nil {
		i, ok := c.simulcast.LayerOf(p)
		if !ok && len(p.Payload) == 0 {
			return countReceived // A browser's first probes have no rid.
		} else if !ok {
			c.report(now, problem.Video, problem.Unsupported, "the video is of no simulcast layer; each SSRC must open with its rid")
			return countGarbage
		}
		layer = trunk.Layer(i + 1)
		receiver = c.videoReceiver(layer)
	}
	if repair := receiver.Receive(now, p, func(p rtc.Packet) { c.receiveMedia(now, kind, layer, p) }); !repair {
		if now.Sub(c.rtpAt) > stallSign {
			c.backlog.resumedAt = now
		}
		c.rtpAt, c.mediaAt, c.elsewhere = now, now, false
		if seat := &c.room.seats[c.seat]; seat.Speaks() && c.closing == nil {
			seat.requests.see(now)
		}
	} else if receiver.Foreign(p) {
		c.report(now, problem.Of(kind), problem.Unsupported, "the RTP comes on a second SSRC; a new stream needs a new offer")
	}
	if c.closing != nil {
		return countReceived
	}
	c.room.scheduleNACKs(c.seat, kind, c.nackDue(kind))
	if !c.listening {
		c.room.hurry()
	}
	return countReceived
}

// receiveMedia takes each of the speaker's packets once. Those of a muted seat too keep the bounds on capture time up to date.
func (c *conn) receiveMedia(now clock.Time, kind rtc.Kind, layer trunk.Layer, p rtc.Packet) {
	packet := trunk.Packet{Video: kind == rtc.Video, Layer: layer, Marker: p.Marker, Seq: int64(p.Seq), Payload: p.Payload}
	packet.Opus = c.formats.Codec(kind) == rtc.Opus
	lead := c.readVideo(now, &p, &packet)
	if kind == rtc.Audio {
		if level := p.Extension(c.formats.AudioLevel); len(level) > 0 {
			c.audioLevel = level[0] & 0x7f
		}
		packet.Level = c.audioLevel
	}
	packet.Time, packet.Bounds = c.capture.DatedPacket(now, kind, p.Header, p.Retransmitted, p.CaptureTime(c.formats.CaptureTime[kind]))
	packet.Time += lead
	if packet.Unbounded || now.Sub(packet.Latest()) > stallSign {
		c.backlog.lateAt = now
	}
	c.passOn(now, &packet, p.SSRC)
}

// receiveRTCP takes only the reports of a stale datagram. It is too late to act on its feedback.
func (c *conn) receiveRTCP(now clock.Time, d rtc.Datagram, stale bool) count {
	messages, ok := c.cipher.OpenRTCP(d.Data)
	if !ok {
		return countGarbage
	}
	c.authentic(now, d.Addr)
	if !c.admitFeedback(now) {
		return countFlood
	}
	c.room.usage.received(len(d.Data))
	c.uplink.countOther(now, len(d.Data))
	// A sender report and a receiver report that names one of ours bound the sender's clock
	// only together, so they are gathered first.
	reports, report, read := make([]capture.Report, 0, len(c.inline)), capture.ReceiverReport{Held: -1}, 0
	for m := range rtc.Messages(messages) {
		feedback, hasFeedback := rtc.ParseTransportFeedback(m.Body)
		for read += 1 + min(feedback.Count, logSize); read >= messagesPerCost; read -= messagesPerCost {
			if !c.admitFeedback(now) {
				return countFlood
			}
			c.room.usage.cpu += messagesTime
		}
		if stale && m.Type != rtc.SenderReport && m.Type != rtc.ReceiverReport {
			continue
		}
		switch m.Type {
		case rtc.SenderReport:
			if c.receiveSenderReport(now, m); len(reports) < cap(reports) {
				reports = append(reports, capture.Report{SSRC: m.SSRC, Reading: m.Reading})
			}
		case rtc.ReceiverReport:
			if rtt, ok := m.Reception.RTT(now); ok && (report.Held < 0 || m.Reception.Held() < report.Held) {
				report = capture.ReceiverReport{RTT: rtt, Held: m.Reception.Held()}
			} else if m.Reception.LastReport == 0 {
				c.capture.ReportWithoutRTT()
			}
		case rtc.Nack:
			c.receiveNACK(now, m.SSRC, m.Seq)
		case rtc.TransportCC:
			if hasFeedback {
				// A late loop sends packets well after it has timed them, which would look like the link's queue.
				if !c.core().shedder.wasLate(now) && c.downlink.bandwidth.Feedback(now, feedback) {
					c.reactToCongestion(now)
				}
				c.receiveAcks(now, feedback)
			}
		case rtc.KeyframeRequest:
			c.receiveKeyframeRequest(now, m.SSRC)
		}
	}
	if report.Held < 0 {
		c.capture.RTCP(now, reports, nil)
	} else {
		c.capture.RTCP(now, reports, &report)
		sent := now.Add(-report.RTT - report.Held)
		c.answeredAt = max(c.answeredAt, sent)
		c.confirmRequest(sent, report.RTT)
		c.measure(now, report)
	}
	return countReceived
}

func (c *conn) receiveSenderReport(now clock.Time, m rtc.Message) {
	for _, receiver := range c.receivers {
		if receiver.SSRC() == m.SSRC && m.SSRC != 0 {
			// A muxed sender's reports overtake its backlog. They bound the media's age from above, and prove none.
			if receiver.NoteReport(now, m); !c.muxed {
				c.dateByReport(now, m.SSRC, m.Reading)
			}
		}
	}
	if !c.listening {
		c.room.hurry() // They may be moving here, and need a sender report for the RTT.
	}
	if seat := &c.room.seats[c.seat]; !seat.Speaks() || seat.VideoMuted || c.core().shedder.dropped() > 0 {
		c.mediaAt = now // A speaker who is muted, or whose video we drop, may have no other way to show where they listen.
	}
}

func (c *conn) measure(now clock.Time, report capture.ReceiverReport) {
	if report.Held <= maxHeld {
		c.path.measure(report.RTT)
		if c.downlink.bandwidth.Report(now, c.path.latest-c.path.least) {
			c.reactToCongestion(now)
		}
	}
}
