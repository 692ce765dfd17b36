package relay

import (
	"log/slog"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/rtc"
)

// An offence is a reason for dropping a speaker's packets.
type offence uint8

const (
	tooMuchMedia offence = iota
	tooMuchFeedback
	unknownType
	unknownLayer
)

// A policer holds one connection to its limits.
type policer struct {
	media, feedback tokenBucket
	videoDropped    clock.Time // when video was last over the limit
	logged          uint8      // a bit for each offence
}

// admitMedia charges the speaker for an RTP datagram, and reports whether it is within their limit.
// Video cannot use the last tenth of a burst, so that a camera over the limit does not take the microphone with it.
func (c *conn) admitMedia(now clock.Time, kind rtc.Kind, size int) bool {
	packetCost, byteCost := mediaCosts(c.stage.assignment.real)
	var reserve time.Duration
	if kind == rtc.Video {
		reserve = connBurst / 10
	}
	if c.policer.media.take(now.Add(-reserve), max(packetCost, time.Duration(size)*byteCost), connBurst-reserve) {
		return true
	}
	if kind == rtc.Video {
		c.policer.videoDropped = now
	}
	c.offend(tooMuchMedia)
	return false
}

// admitFeedback charges the speaker for some RTCP, and reports whether it is within their limit.
func (c *conn) admitFeedback(now clock.Time) bool {
	if c.policer.feedback.take(now, feedbackCost, connBurst) {
		return true
	}
	c.offend(tooMuchFeedback)
	return false
}

// dropsVideo reports whether the gaps in the speaker's video may be of our own making, so that a NACK would only add to the load.
func (c *conn) dropsVideo(now clock.Time) bool {
	return c.core().shedder.dropped() > 0 || now.Sub(c.policer.videoDropped) < rtc.Patience
}

// offend logs why a speaker's packets are dropped, once for each reason and connection.
func (c *conn) offend(o offence) {
	if c.policer.logged&(1<<o) != 0 {
		return
	}
	c.policer.logged |= 1 << o
	log := slog.With("room", c.stage.assignment.room, "speaker", c.stage.seats[c.seat].Speaker)
	switch o {
	case tooMuchMedia:
		packetCost, byteCost := mediaCosts(c.stage.assignment.real)
		log.Warn("dropping media from a speaker who sends more than the room allows; lower the encoder's bitrate",
			"limit_kbit_s", int(8*time.Millisecond/byteCost), "limit_packets_s", int(time.Second/packetCost), "real_room", c.stage.assignment.real)
	case tooMuchFeedback:
		log.Warn("dropping RTCP from a speaker who sends too much of it", "limit_packets_s", int(time.Second/feedbackCost))
	case unknownType:
		log.Warn("dropping RTP of a payload type that was not negotiated; the sender must use a codec from the answer")
	case unknownLayer:
		log.Warn("dropping video that belongs to no simulcast layer; each SSRC must open with its rid in a header extension")
	}
}
