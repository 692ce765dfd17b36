package relay

import (
	"github.com/cespare/xxhash/v2"

	"kiteline.dev/kiteline/internal/relay/onair"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A speaker who leaves a connection during a stall sends nothing after the backlog, so only the sender's own clock can date the backlog's
// last packets. Each relay therefore tells the other which client it hears, and when that client's last sender report arrived.
//
// A packet's time on the sender's clock would not give a safe upper bound. pion dates a report by when it sent its last packet, so a report
// that it writes while it lags makes the next packets seem newer than they are.
//
// The other relay may be out of reach, so we also ask the speaker for sender reports.

// A senderClock is what a connection knows of its sender's clock.
type senderClock struct {
	client     uint64 // see trunk.SenderClock
	reported   capture.SenderTime
	reportedAt clock.Time
}

// newSenderClock returns the senderClock of the client that an offer names. Two connections that give no name may be from two
// devices, so they share no clock.
func newSenderClock(client string) senderClock {
	if client == "" {
		return senderClock{}
	}
	return senderClock{client: xxhash.Sum64String(client)}
}

func (s *senderClock) export(now clock.Time) trunk.SenderClock {
	return trunk.SenderClock{Client: s.client, Reported: s.reported, Age: now.Sub(s.reportedAt)}
}

// is reports whether a client's hash names this clock.
func (s *senderClock) is(client uint64) bool { return s.client != 0 && s.client == client }

// noteRun passes the capture bounds of what a speaker has sent to the other relay to that speaker's connections here.
func (s *roomState) noteRun(now clock.Time, run *trunk.Run) {
	if run.States || run.Stream.Quarantined() {
		return
	}
	if i, seated := s.seatOf(run.Speaker); seated && s.seats[i].conn != nil {
		s.seats[i].conn.noteRun(now, run)
	}
	for _, c := range s.closing {
		if c.speaker() == run.Speaker {
			c.noteRun(now, run)
		}
	}
}

func (c *conn) noteRun(now clock.Time, run *trunk.Run) {
	sameClock := c.clock.is(run.Clock.Client)
	bothNameless := c.clock.client == 0 && run.Clock.Client == 0
	if (sameClock || bothNameless) && run.Clock.Reported != 0 {
		c.broughtQueue.noteReport(capture.Bounds{Capture: now.Add(-run.Clock.Age), Sender: run.Clock.Reported})
	}
	if c.sendOnly() || !sameClock && (!bothNameless || c.queue.Empty()) {
		return
	}
	for p := range run.Packets() {
		if run.Replay && !p.Held {
			continue // The sender's clock may have stood still since.
		}
		if sameClock {
			c.queue.PacketElsewhere(now, p.Bounds)
		}
		if c.queue.Empty() {
			break // While no packet waits, one tie from each run is enough.
		}
		if sameClock || c.seated() || p.Capture < c.closing.at {
			c.queue.Moved(now, p.Bounds)
		}
	}
	if sameClock && run.Clock.Reported != 0 {
		c.queue.ReportElsewhere(now.Add(-run.Clock.Age), run.Clock.Reported)
	}
}

// noteElsewhere takes a packet that the speaker has sent to the other relay.
func (c *conn) noteElsewhere(now clock.Time, p *trunk.Packet, replay bool) {
	if p.Capture.Sub(c.mediaAt) > moveOverlap {
		c.elsewhere = true
	}
	switch {
	case p.Video || replay:
	case p.MayBeFresh: // Its timestamps have probably stood still.
		c.capture.AudioElsewhere(now, now)
	default:
		c.capture.AudioElsewhere(now, p.Latest())
	}
}

// shareClock passes the bounds of a forwarded packet to the closing connections of the same client. A client whose downlink has
// died often makes a new connection.
func (c *conn) shareClock(now clock.Time, p *trunk.Packet) {
	for _, earlier := range c.room.closing {
		if !p.Video && c.client != "" && earlier.client == c.client && earlier.speaker() == c.speaker() {
			earlier.queue.PacketElsewhere(now, p.Bounds)
		}
	}
}

// askForDates requests sender reports from a speaker who has stopped sending while some of their packets still await a verdict. An ICE
// check goes first, and its answer shows that the reports are fresh. A closing connection gets the check even while it still sends,
// since it has no other round trips.
func (c *conn) askForDates(now clock.Time) {
	idle := now.Sub(c.rtpAt)
	if !c.queue.InDoubt() || idle > consentLife {
		return
	}
	left := idle >= capture.MaxFrameGap && !c.sendOnly()
	mayAnswer := c.checkedAt != 0 || now.Sub(c.secured) < firstRTTTimeout // A new connection may close before its first check.
	if left || c.closing != nil && mayAnswer {
		c.sendCheck(now)
	}
	if !left {
		return
	}
	requests := c.core().feedback[:0]
	for _, receiver := range c.receivers {
		if receiver.SSRC() != 0 {
			requests = rtc.AppendReportRequest(requests, rtc.RelaySSRC, receiver.SSRC())
		}
	}
	c.sendQueued(now, requests)
}

// dateByReport passes a sender report to the connection's queue. If a round trip has ended since the last media, the report cannot have
// waited in a backlog, and so ties the sender's clock closely to ours.
func (c *conn) dateByReport(now clock.Time, ssrc uint32, r rtc.Reading) {
	if c.queue.Report(now, ssrc, r); r.NTP == 0 {
		return
	}
	if ssrc == c.receivers[rtc.Audio].SSRC() {
		c.queue.AudioReport(r, c.formats.AudioCodec)
	}
	c.clock.reported, c.clock.reportedAt = capture.SenderTimeAt(r.NTP.Time()), now
	rtt := now.Sub(c.checkedAt)
	// The report may overtake the answer to the check that went with our request. We then rely on the check before that one.
	if c.checkedAt.Sub(c.rtpAt) >= capture.MaxFrameGap && rtt <= onair.PromptAge+tidyEvery && !c.sendOnly() {
		c.queue.FreshReport(now, capture.Bounds{Capture: now.Add(-rtt / 2), Error: rtt/2 + captureError, Sender: c.clock.reported})
		c.settle(now)
	}
}
