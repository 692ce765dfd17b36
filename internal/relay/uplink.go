package relay

import (
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/bwe"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// limitCopies is how many times a new limit is sent, arrivalsEvery apart, in case of loss. After that it goes with the receiver reports.
const limitCopies = 3

// An uplink is the rate control for a browser's video. We estimate the bandwidth, and send the browser a limit by REMB.
type uplink struct {
	bwe.Uplink
	sendClock rtc.SendClock

	told   float64
	toldAt clock.Time
	copies int // how many copies of told are still to be sent
}

// congested reports whether the uplink, which may be nil, has a standing queue.
func (u *uplink) congested() bool { return u != nil && u.Congested() }

// countOther notes a datagram that is not RTP. Like audio, it takes a share of a narrow link from the video.
func (u *uplink) countOther(now clock.Time, size int) {
	if u != nil && u.Started() {
		u.Count(now, size+udpOverhead, false)
	}
}

// timeArrival notes when an RTP datagram of some size arrived, for the rate control that its sender has agreed on.
func (c *conn) timeArrival(now clock.Time, p rtc.Packet, kind rtc.Kind, size int) {
	u := c.uplink
	if u == nil {
		c.arrivals.Record(now, p, c.formats.TransportCC)
		return
	}
	if c.core().shedder.wasLate(now) {
		u.Stalled()
	}
	if sent, ok := u.sendClock.Read(now, p.Extension(c.formats.SendTime)); ok {
		u.Arrived(now, sent, size+udpOverhead, kind == rtc.Video, c.path.least)
	} else {
		u.Count(now, size+udpOverhead, kind == rtc.Video) // Firefox times only its video.
	}
}

// losses returns how many packets the speaker has sent, and how many of those were lost at first.
func (c *conn) losses() (expected, lost int64) {
	for _, receiver := range c.receivers {
		e, l := receiver.Losses()
		expected, lost = expected+e, lost+l
	}
	return expected, lost
}

// arrivalsDue reports whether the speaker is due transport-cc feedback.
func (c *conn) arrivalsDue(now clock.Time) bool {
	return c.formats.TransportCC != 0 && now.Sub(c.reports.arrivals) >= c.core().arrivalsInterval()
}

// appendRateControl appends what the speaker's rate control is due: a limit, or transport-cc feedback.
func (c *conn) appendRateControl(now clock.Time, b []byte) []byte {
	u, arrivalsDue := c.uplink, c.arrivalsDue(now)
	if u == nil && !arrivalsDue {
		return b
	}
	var ssrc uint32
	for _, receiver := range c.receivers {
		ssrc = max(ssrc, receiver.SSRC())
	}
	if arrivalsDue {
		b, c.reports.arrivals = c.arrivals.AppendFeedback(b, rtc.RelaySSRC, ssrc), now
	}
	if u == nil || !u.Started() {
		return b
	}
	expected, lost := c.losses()
	u.Update(now, expected, lost, min(c.path.least, time.Second))
	changed := u.Limit() != u.told
	if changed {
		u.told, u.copies = u.Limit(), limitCopies
	}
	if changed || u.copies > 0 && now.Sub(u.toldAt) >= arrivalsEvery || c.reports.receiver == now {
		b, u.toldAt, u.copies = rtc.AppendREMB(b, rtc.RelaySSRC, ssrc, uint64(u.told)), now, max(0, u.copies-1)
	}
	return b
}
