package relay

import (
	"github.com/cespare/xxhash/v2"

	"kiteline.dev/kiteline/internal/relay/onair"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A speaker who leaves a connection in a stall sends nothing after their backlog, so only their own clock can date its end.
// Each relay therefore tells the other whose clock it sees, and when that client's last sender report arrived. A packet's time on
// that clock would not do for an upper bound: pion dates its reports by the sending, so a report that it writes while it lags makes
// the next packets seem later than they are. The other relay may be out of reach, so we also ask the speaker for reports.

// A senderClock is what a connection knows of its sender's clock.
type senderClock struct {
	client     uint64 // see trunk.SenderClock
	reported   capture.SenderTime
	reportedAt clock.Time
}

// newSenderClock is for the client that an offer names. Two connections that give no name may be from two devices, and share no clock.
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

// noteRun gives what a speaker has sent to the other relay to their connections here.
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
			break // One tie for each run is enough for a stall that has yet to show.
		}
		if sameClock || c.seated() || p.Capture < c.closing.at {
			c.queue.Moved(now, p.Bounds)
		}
	}
	if sameClock && run.Clock.Reported != 0 {
		c.queue.ReportElsewhere(now.Add(-run.Clock.Age), run.Clock.Reported)
	}
}

// shareClock gives a packet that goes on air to the earlier connections of the same client. A dead downlink often ends with a new one.
func (c *conn) shareClock(now clock.Time, p *trunk.Packet) {
	for _, earlier := range c.room.closing {
		if !p.Video && c.client != "" && earlier.client == c.client && earlier.speaker() == c.speaker() {
			earlier.queue.PacketElsewhere(now, p.Bounds)
		}
	}
}

// askForDates asks a speaker who has left us with packets in doubt for sender reports, behind an ICE check that shows those to be fresh.
// A closing connection has no other round trips, so it is checked in any case.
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

// dateByReport takes any sender report. One that follows a round trip, which no media has followed, was in no backlog.
func (c *conn) dateByReport(now clock.Time, ssrc uint32, r rtc.Reading) {
	if c.queue.Report(now, ssrc, r); r.NTP == 0 {
		return
	}
	if ssrc == c.receivers[rtc.Audio].SSRC() {
		c.queue.AudioReport(r, c.formats.AudioCodec)
	}
	c.clock.reported, c.clock.reportedAt = capture.SenderTimeAt(r.NTP.Time()), now
	rtt := now.Sub(c.checkedAt)
	if c.checkedAt.Sub(c.rtpAt) >= capture.MaxFrameGap && rtt <= onair.PromptAge && !c.sendOnly() {
		c.queue.FreshReport(now, capture.Bounds{Capture: now.Add(-rtt / 2), Error: rtt/2 + captureError, Sender: c.clock.reported})
	}
}
