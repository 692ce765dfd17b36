package speaker

import (
	"encoding/binary"
	"log/slog"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/prefetch"
	"kiteline.dev/kiteline/internal/wire/api"
)

const (
	// consentInterval is the wait between checks while all is well.
	consentInterval = 2500 * time.Millisecond
	// probeInterval is the wait when a check is unanswered, or when we are away from
	// the primary and want to know how it is.
	probeInterval = 200 * time.Millisecond
	// firstChecks is the wait between a connection's first few, as a join waits for one.
	firstChecks = 50 * time.Millisecond
	// unsteadyGap is a silence that restarts the primary's probation.
	unsteadyGap = 5 * probeInterval
	// abandonAfter is the silence after which the relay is sent a new offer. It is
	// longer than the pauses and cuts that a connection can simply outlast.
	abandonAfter = 12 * time.Second
	// deafAfter takes its place for a client with a name, if every relay is silent. Only an offer's refusal says that the seat is another's.
	deafAfter = 2 * time.Second
	// A failed offer is retried within a time that doubles between these.
	minBackoff, maxBackoff = 500 * time.Millisecond, 8 * time.Second
)

// A connection is one attempt to reach one relay: an offer, a check, a handshake,
// then media. When it fails, a new one takes its place.
type connection struct {
	ends
	failoverState
	uplink   uplink
	downlink downlink

	closed    bool
	backoff   time.Duration
	offered   clock.Time
	ours      rtc.Credentials
	relay     rtc.Answer
	answered  room.Assignment // the relay that has answered the offer
	handshake *rtc.Handshake
}

// ends is the part of a connection that every datagram needs.
type ends struct {
	outlet
	feedbackAt clock.Time // the turn in which it next has something to NACK or to report
	speaker    *speaker
	up, down   linkPath
	stock      *stockState // nil for the app
	lingers    bool        // it is open only for its backlog, and takes no media
	cipher     *rtc.Cipher // nil until the handshake is done
	// heard is when anything authentic last came, and fed when SRTP or SRTCP did.
	heard, fed clock.Time
}

// An outlet is the part that a datagram needs as it leaves the link for the relay.
type outlet struct {
	bound      bool // once the relay has answered the offer
	port       int  // among the loop's
	deliveries []finishedDelivery
}

// A linkPath is a Path, and where its state lies.
type linkPath struct {
	Path
	memory prefetch.Opaque
}

// failoverState is the part that the choice of relay needs.
type failoverState struct {
	assignment                      room.Assignment
	offerAt                         clock.Time    // never, once the offer has gone
	turn                            time.Duration // the length of the turns by which offerAt was set, if it was
	checkAt                         clock.Time
	rtt                             time.Duration
	superseded                      bool // another attempt at its relay has begun, and this one stays for what its link may hold
	steadySince, promotedAt, leftAt clock.Time
	farewellAt                      clock.Time // see sayFarewell
}

func newConnection(s *speaker, assignment room.Assignment, offerAt clock.Time) *connection {
	up, down := s.Link.Paths()
	c := &connection{
		ends:          ends{speaker: s, feedbackAt: never, up: linkPath{up, prefetch.Behind(up)}, down: linkPath{down, prefetch.Behind(down)}},
		failoverState: failoverState{assignment: assignment, offerAt: offerAt},
		backoff:       minBackoff, uplink: newUplink(s.random),
	}
	if c.downlink.dues.feedback = never; s.Stock {
		c.stock = new(stockState)
	}
	return c
}

// later is speaker.post for work that dies with the connection.
func (c *connection) later(f func(now clock.Time)) {
	c.speaker.post(func() {
		if !c.closed {
			f(c.speaker.loop.now)
		}
	})
}

// close also tells the relay, which otherwise waits 30 s for more media before it lets a lost room go.
func (c *connection) close() {
	c.closed = true
	c.reportDeliveries()
	if c.handshake != nil {
		c.handshake.Close()
		c.speaker.loop.sendLast(c, c.farewell())
	}
	c.speaker.loop.shut(c)
}

// fail replaces the connection with a fresh attempt, after a wait that is drawn,
// so that speakers who failed together do not return together.
func (c *connection) fail(now clock.Time, err error) {
	s := c.speaker
	slog.Debug("a speaker lost a relay", "room", s.Room, "speaker", s.Speaker, "relay", c.assignment.Node, "err", err)
	c.close()
	wait := c.backoff/2 + s.within(c.backoff/2)
	if c.backoff > minBackoff { // The first retry goes to another control node, which may have time for it.
		wait = max(wait, api.RetryAfter(err)+s.within(c.backoff/2))
	}
	retry := newConnection(s, c.assignment, now.Add(wait))
	retry.backoff = min(2*c.backoff, maxBackoff)
	for i := range s.conns {
		if s.conns[i] == c {
			s.conns[i] = retry
		}
	}
}

func (c *connection) step(now clock.Time) (next clock.Time) {
	switch {
	case !c.bound && c.offerAt <= now:
		c.offerAt, c.offered = never, now
		c.offer()
		return never
	case !c.bound:
		return c.offerAt
	case c.lingers:
		return c.sayFarewell(now)
	case !c.superseded && c.speaker.givesUp(c, now):
		c.redial(now)
		return now
	case c.checkAt <= now:
		c.check(now)
	}
	next = c.checkAt
	if c == c.speaker.active {
		next = min(next, c.report(now))
	}
	return next
}

// offerBy brings the offer forward to a time, unless it has gone already.
func (c *connection) offerBy(at clock.Time) {
	if c.offerAt != never {
		c.offerAt = min(c.offerAt, at)
	}
}

// shortenTurns scales what is left of the wait for our turn. Every speaker does the same, so they keep their order.
func (c *connection) shortenTurns(now clock.Time, turn time.Duration) {
	if turn < c.turn && c.offerAt != never {
		c.offerBy(now.Add(time.Duration(float64(c.offerAt.Sub(now)) * float64(turn) / float64(c.turn))))
		c.turn = turn
	}
}

func (c *connection) offer() {
	s := c.speaker
	if s.seats.Find(s.Speaker) < 0 && s.dismissed(s.Speaker) {
		return
	}
	assignment, site := c.assignment, s.site
	go func() {
		ours := rtc.NewCredentials()
		offer := s.offerTo(assignment.Node, s.client.formats.Offer(ours, s.loop.identity))
		if offer.Site = site; assignment == anyRelay {
			offer.Relay = ""
		}
		answer, err := s.control.SendOffer(s.ctx, s.Room, offer)
		if s.Encoder != nil && api.CodeOf(err) == api.Seated {
			s.end(err)
		}
		var relay rtc.Answer
		if err == nil {
			relay, err = rtc.ParseAnswer(answer.SDP)
		}
		c.later(func(now clock.Time) {
			if c.answered = answer.Relay; err == nil && c.answered != c.assignment && c.assignment != anyRelay {
				err = &api.Error{Code: api.Moved, Reason: "the relay answered for another assignment than signaling names"}
			}
			if site != "" && api.CodeOf(err) == api.AtCapacity {
				s.full = append(s.full, site)
			}
			if err != nil {
				c.fail(now, err)
				return
			}
			c.ours, c.relay, c.heard, c.steadySince = ours, relay, now, now
			c.bind(now)
		})
	}()
}

func (c *connection) bind(now clock.Time) {
	c.checkAt = now
	if err := c.speaker.loop.open(c); err != nil {
		c.speaker.end(err)
	}
}

// promoted waives the probation of a relay that the placement has just made primary.
func (c *connection) promoted(now clock.Time) {
	c.checkAt, c.promotedAt = now, now
}

// trusted reports whether a primary has earned our return: it has answered all
// through its probation, or once since it was promoted, if we have not left it since.
func (c *connection) trusted() bool {
	return c.heard.Sub(c.steadySince) >= c.speaker.client.probation || c.heard >= c.promotedAt && c.promotedAt > c.leftAt
}

// check sends a binding request. Its transaction is the time, so the answer shows
// the RTT and nothing has to be remembered.
func (c *connection) check(now clock.Time) {
	var id rtc.Transaction
	binary.BigEndian.PutUint64(id[:], uint64(now))
	c.send(rtc.Check(c.ours, c.relay.Credentials, id))
	switch {
	case c.handshake != nil:
		c.checkAt = now.Add(c.speaker.client.recheck)
	case now.Sub(c.heard) < probeInterval:
		c.checkAt = now.Add(firstChecks)
	default:
		c.checkAt = now.Add(probeInterval)
	}
}

func (c *connection) checked(now, asked clock.Time) {
	s, sample := c.speaker, now.Sub(asked)
	if c.handshake == nil {
		c.rtt = sample
		c.handshake = s.loop.identity.Connect(c.relay.Fingerprint, rtc.EagerFlights, c.sendFlight, c.secured)
	}
	c.rtt += (sample - c.rtt) / 4

	// A page cannot make its browser probe a relay, so it sees no gaps, and counts from the first answer after it left.
	if s.Stock && c.heard <= c.leftAt || !s.Stock && now.Sub(c.heard) > unsteadyGap {
		c.steadySince = now
	}
	c.heard = now
	if c == s.active || c.assignment != s.relays.Primary || s.Stock {
		c.checkAt = now.Add(consentInterval - s.within(consentInterval/5))
	}
	s.loop.wake(s)
}

func (c *connection) sendFlight(datagram []byte) { c.later(func(clock.Time) { c.send(datagram) }) }

func (c *connection) secured(cipher *rtc.Cipher, err error) {
	c.later(func(now clock.Time) {
		if err != nil {
			c.fail(now, err)
			return
		}
		c.cipher, c.heard, c.backoff = cipher, now, minBackoff
	})
}

func (c *connection) send(datagram []byte) { c.speaker.loop.send(c, datagram) }

func (c *connection) sendRTP(h rtc.Header, payload []byte) {
	l := c.speaker.loop
	l.sealed = c.cipher.SealRTP(l.sealed[:0], h, payload, 0)
	c.send(l.sealed)
}

func (c *connection) sendRTCP(messages []byte) {
	l := c.speaker.loop
	l.sealed = c.cipher.SealRTCP(l.sealed[:0], messages)
	c.send(l.sealed)
}

func (c *connection) receive(now clock.Time, datagram []byte) {
	switch protocol := rtc.Classify(datagram); {
	case protocol == rtc.STUN && c.assignment.Vacant():
		c.speaker.probed(now, c)
	case protocol == rtc.STUN:
		if id, ok := rtc.Checked(datagram, c.relay.Credentials); ok {
			c.checked(now, clock.Time(binary.BigEndian.Uint64(id[:])))
		} else if check, ok := rtc.ParseBinding(datagram); ok {
			if answer, ok := check.Answer(c.ours, c.relay.Addr); ok {
				c.send(answer)
			}
		}
	case protocol == rtc.DTLS && c.handshake != nil && c.cipher == nil:
		c.handshake.Feed(datagram)
	case protocol == rtc.RTP && c.cipher != nil:
		c.receiveReal(now, datagram)
	case protocol == rtc.RTCP && c.cipher != nil:
		if messages, ok := c.cipher.OpenRTCP(datagram); ok {
			c.heard, c.fed = now, now
			c.receiveMessages(now, messages)
		}
	}
}

func (c *connection) receiveMessages(now clock.Time, messages []byte) {
	s := c.speaker
	for m := range rtc.Messages(messages) {
		switch m.Type {
		case rtc.Nack:
			c.retransmit(now, m)
		case rtc.KeyframeRequest:
			if !c.lingers && c.uplink.firs.isNew(now, m, c.rtt) {
				s.Observer.AskedForKeyframe(s.loop.wall)
				s.studio.camera.RequestKeyframe()
			}
		case rtc.ReportRequest:
			if s.Stock {
				c.sendRTCP(c.senderReports(now))
			} else if c != s.active { // Otherwise the app's reports are prompt without that.
				c.uplink.reportAt = now
				c.report(now)
			}
		case rtc.ReceiverReport:
			if c.uplink.learn(m.Reception); c.stock != nil {
				c.stock.noteReception(m.Reception)
			}
		case rtc.SenderReport:
			c.noteReport(now, m)
		}
	}
}
