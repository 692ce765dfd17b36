package capture

import (
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A ReceiverReport is an RTCP report block that answers one of our sender reports. Its LSR and DLSR fields give the RTT (RFC 3550).
type ReceiverReport struct {
	RTT  time.Duration
	Held time.Duration // DLSR: how long the sender held our report before answering
}

// A Report is an RTCP sender report.
type Report struct {
	SSRC uint32
	rtc.Reading
}

// An earlyReport came before any packet had shown which track its SSRC is.
type earlyReport struct {
	Report
	sent   interval
	probed clock.Time // it left its sender after this
	at     clock.Time
}

// SentReport notes that we have sent a sender report, and whether the speaker has media to receive. A browser answers sender
// reports only while it receives media.
func (c *Connection) SentReport(receives bool) { c.ignored, c.receives = c.ignored+1, receives }

// WantsReceiverReport reports whether extra sender reports would help, because a running track is still Unbounded.
func (c *Connection) WantsReceiverReport(now clock.Time) bool {
	for t := range c.all() {
		if !t.converged && now.Sub(t.heard) < MaxFrameGap {
			return !c.believed(now)
		}
	}
	return false
}

// WantsCheck reports whether to send an ICE check along with a sender report, because the report may not be answered soon enough. A sender
// of exact reports needs no checks, and a check would not show a queue inside that sender as its reports do.
func (c *Connection) WantsCheck(now clock.Time) bool {
	overdue := now.Sub(c.receiverReportAt) > receiverReportGap && now.Sub(c.answeredAt) > checkGap
	return now.Sub(c.exactAt) > settleTime && (overdue || c.WantsReceiverReport(now))
}

// Answered takes in the answer to an ICE check. Unlike RTCP, such an answer may be sent after the last frame, and then says nothing about
// the frames' path. So it counts as a round trip only once a steady frame has followed it: see frame.
//
// The answer may also overtake frames that are queued in the sender, which would make the lower bound too late. An exact report has no such
// fault. So while exact reports are expected, answers to checks are not used for bounds.
func (c *Connection) Answered(now clock.Time, rtt time.Duration) {
	c.Heard(now)
	c.measurePath(rtt)
	c.probedAt = max(c.probedAt, now.Add(-rtt))
	if c.answeredAt = now; c.expectsExact {
		return
	}
	c.ignored = 0
	for t := range c.all() {
		if w := &t.window; w.answeredAt == 0 {
			w.answeredAt, w.answer = now, rtt
		}
	}
}

// WantsReport reports whether to ask for a track's sender report. Until one comes, the track's packets have
// no time on the sender's clock, so the mixer cannot place them by what it learned before a move.
func (c *Connection) WantsReport(now clock.Time, ssrc uint32) bool {
	t := c.trackOf(ssrc)
	if t == nil || c.sendOnly {
		return false
	}
	running := now.Sub(t.heard) < MaxFrameGap
	return !t.reported && !t.converged && running && !c.believed(now)
}

func (c *Connection) believed(now clock.Time) bool {
	return now > c.reportDue && (c.ignored >= ignoredByReceiver || c.ignored >= ignoredReports && !c.mayYetAnswer())
}

// provenByHandshake reports whether the handshake can stand in for a round trip: the sender has completed no other, and its frames are
// still as quick as those just after the handshake.
func (c *Connection) provenByHandshake(now clock.Time) bool {
	return !c.answered && c.answeredAt == 0 && c.ignored >= ignoredReports && now.Sub(c.promptAt) < MaxFrameGap
}

// mayYetAnswer reports whether a queue could explain why a sender has not answered our sender reports. Those reports travel with our media.
// So no queue explains a sender that reports on our media and has never echoed a report.
func (c *Connection) mayYetAnswer() bool {
	return c.answeredAt != 0 || c.receives && (c.answered || !c.deaf)
}

// ReportWithoutRTT notes a reception report on our media that echoes none of our sender reports.
func (c *Connection) ReportWithoutRTT() { c.deaf = true }

// RTCP takes in what one datagram held: any sender reports, and a receiver report or nil.
func (c *Connection) RTCP(now clock.Time, reports []Report, answer *ReceiverReport) {
	c.Heard(now)
	if answered, reported := answer != nil && !c.sendOnly, len(reports) > 0; answered != reported {
		c.expectsExact = answered && !c.tracks[rtc.Audio].started && !c.tracks[rtc.Video].started
	}
	sent := interval{-unknown, unknown}
	if answer != nil && !c.sendOnly {
		rtt := answer.RTT + answer.Held/driftDivisor // the sender measured Held by their own clock
		c.measure(rtt)
		c.measurePath(rtt)
		if c.receiverReportAt, c.ignored = now, 0; len(reports) > 0 {
			c.exactAt = now
		}
		sent, c.probedAt = interval{now.Add(-rtt), now}, max(c.probedAt, now.Add(-rtt))
		for t := range c.all() {
			t.window.addRoundTrip(rtt)
		}
	}
	for _, r := range reports {
		if t := c.trackOf(r.SSRC); t != nil {
			c.report(now, t, r, sent)
			continue
		}
		c.keepEarly(earlyReport{r, sent, c.probedAt, now})
	}
}

func (c *Connection) measure(rtt time.Duration) {
	if c.minRTT += c.minRTT / rttCreep; !c.answered || rtt < c.minRTT {
		c.minRTT = rtt
	}
	c.answered = true
}

// keepEarly remembers a sender report for a track that has not started. If the track has a recent report with a shorter RTT, that report is
// kept instead. It has lowered minRTT, and without it the track would not converge until another round trip happened to be as quick.
func (c *Connection) keepEarly(r earlyReport) {
	if c.early[0].SSRC != r.SSRC {
		c.early[0], c.early[1] = c.early[1], c.early[0]
	}
	if old := &c.early[0]; old.SSRC != r.SSRC || r.sent.width() <= old.sent.width() || r.at.Sub(old.at) > settleTime {
		*old = r
	}
}

// ByOpeningReport returns the lower bound that a sender report from before a track's first packet puts on a packet's capture time, or 0.
// Such a report counts no packets, so timestamps that have stood still can make this bound only too early.
func (c *Connection) ByOpeningReport(now clock.Time, ssrc uint32, ticks int64) clock.Time {
	for _, r := range c.early {
		since := c.trackOf(ssrc).codec.Time(int64(int32(uint32(ticks) - r.Time))).Sub(0)
		if bound := r.probed.Add(since - since/driftDivisor); r.SSRC == ssrc && r.Packets == 0 && since > 0 && bound <= now {
			return bound
		}
	}
	return 0
}

// report takes in a sender report that was written within an interval of room time.
func (c *Connection) report(now clock.Time, t *track, r Report, sent interval) {
	media := t.codec.Time(t.widen(r.Time))
	exact := sent.hi != unknown
	if exact {
		t.drift(now)
		t.bound(interval{sent.lo - media, sent.hi - media})
		c.converge(now, t)
	}
	if t.reported && (r.NTP.Time()-media).Sub(t.toSender) > maxJump {
		t.slippedAfter, t.toSenderThen = t.seq, t.toSender
	}
	if t.toSender = r.NTP.Time() - media; !t.reported {
		t.pairedToSender = t.toSender
	}
	t.reported, t.exact = r.NTP != 0, exact
	t.reading.take(now-media, t.toSender)
	t.slip.report(interval{c.probedAt, now}, media, t.toSender)
}
