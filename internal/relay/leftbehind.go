package relay

import (
	"slices"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A speaker who leaves us in a stall sends nothing after their backlog, so no later packet dates its end. The other relay may be
// out of our reach. So we ask the speaker for sender reports, behind an ICE check that shows them to be fresh.

// askForDates does so while the connection has media that awaits its date. One that is parted has no other round trips.
func (c *conn) askForDates(now clock.Time) {
	idle := now.Sub(c.rtpAt)
	if len(c.stragglers.tracks)+len(c.held.packets) == 0 || idle > consentLife {
		return
	}
	left := idle >= capture.MaxFrameGap && !c.sendOnly()
	if left || c.parting != nil && c.checkedAt != 0 {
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

// dateByReport takes any sender report. One that follows a round trip which no media has followed was in no backlog.
func (c *conn) dateByReport(now clock.Time, ssrc uint32, r rtc.Reading) {
	s := &c.stragglers
	if s.noteReport(now, ssrc, r); r.NTP != 0 {
		c.clock.reported, c.clock.reportedAt = capture.SenderTimeAt(r.NTP.Time()), now
	}
	fresh := c.checkedAt.Sub(c.rtpAt) >= capture.MaxFrameGap && now.Sub(c.checkedAt) <= promptAge
	if !fresh || r.NTP == 0 || c.sendOnly() {
		return
	}
	half := now.Sub(c.checkedAt) / 2
	written := capture.Bounds{Capture: now.Add(-half), Error: half + captureError, Sender: capture.SenderTimeAt(r.NTP.Time())}
	// The first report may open a later visit, before which the timestamps have stood still. Media would then precede the second.
	if before := c.resumed.reportedAt; before > c.rtpAt && now.Sub(before) > maxGain || ssrc != c.receivers[rtc.Audio].SSRC() {
		c.shareReport(ssrc, r.Time, written)
	}
	if len(s.tracks) > 0 {
		s.emptiedAt = now
		s.tieEarly(written)
	}
	if !c.closed {
		c.release(now, dating{&trunk.Packet{Bounds: written}, written.Earliest().Add(-c.encodings()[rtc.Audio])}, false)
	}
}

// shareReport gives the sender's clock to the last undated packets of a track, which came before its first report.
func (c *conn) shareReport(ssrc, ticks uint32, written capture.Bounds) {
	share := func(p *trunk.Packet) (goesOn bool) {
		if p.Sender != 0 || !p.Video && c.resumed.at != 0 && p.Seq < c.resumed.seq {
			return false
		}
		p.Sender = written.After(p.Codec().Time(int64(int32(uint32(p.Time) - ticks))).Sub(0)).Sender
		return true
	}
	for i := range slices.Backward(c.held.packets) {
		if p := &c.held.packets[i]; c.offAir[kindOf(p)][p.Layer].held.ssrc == ssrc && !share(p) {
			break
		}
	}
	if t := c.stragglers.track(ssrc); t != nil {
		for i := range slices.Backward(t.all) {
			if p := &t.all[i]; !p.report && !share(&p.Packet) {
				break
			}
		}
	}
}
