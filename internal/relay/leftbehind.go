package relay

import (
	"cmp"

	"kiteline.dev/kiteline/internal/capture"
	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/trunk"
)

// A speaker who leaves us in a stall sends nothing after their backlog, so no later packet dates its end. The other relay may be
// out of our reach. So we ask the speaker for sender reports, behind an ICE check that shows them to be fresh.

// askForDates does so while the connection has media that awaits its date. One that is parted has no other round trips.
func (c *conn) askForDates(now clock.Time) {
	idle := now.Sub(c.rtpAt)
	if len(c.stragglers.tracks)+len(c.held.packets) == 0 || idle > deliveryLife {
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
	s.noteReport(now, ssrc, r)
	fresh := c.checkedAt.Sub(c.rtpAt) >= capture.MaxFrameGap && now.Sub(c.checkedAt) <= promptAge
	if !fresh || r.NTP == 0 || c.sendOnly() {
		return
	}
	half := now.Sub(c.checkedAt) / 2
	written := capture.Bounds{Capture: now.Add(-half), Error: half + captureError, Sender: capture.SenderTimeAt(r.NTP.Time())}
	if len(s.tracks) > 0 {
		s.emptiedAt, s.early = now, cmp.Or(s.early, written)
	}
	if !c.closed {
		c.release(now, dating{&trunk.Packet{Bounds: written}, written.Earliest().Add(-c.encodings()[rtc.Audio])}, false)
	}
}
