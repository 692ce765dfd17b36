package relay

import (
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/rtc"
)

// An offence is a reason for dropping a speaker's packets.
type offence uint8

const (
	tooMuchMedia offence = iota
	tooMuchAudio
	tooMuchFeedback
	unknownType
	unknownLayer
)

// A policer holds one connection to its limits.
type policer struct {
	media, audio, feedback tokenBucket
	logged                 uint8 // a bit for each offence
}

// admitMedia charges the speaker for an RTP datagram, and reports whether it is within their limit.
// Video cannot use the last tenth of a burst, so that a camera over the limit does not take the microphone with it.
func (c *conn) admitMedia(now clock.Time, kind rtc.Kind, h rtc.Header, size int) bool {
	packetCost, byteCost := mediaCosts(c.stage.assignment.real)
	var reserve time.Duration
	if kind == rtc.Video {
		reserve = connBurst / 10
	}
	if c.policer.media.take(now.Add(-reserve), max(packetCost, time.Duration(size)*byteCost), connBurst-reserve) {
		return true
	}
	for _, r := range c.receivers {
		r.Discard(h)
	}
	c.offend(tooMuchMedia)
	return false
}

// admitAudio charges the speaker for a new frame of audio, and reports whether it is within their limit.
func (c *conn) admitAudio(now clock.Time) bool {
	if c.policer.audio.take(now, audioFrameCost, connBurst) {
		return true
	}
	c.offend(tooMuchAudio)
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

// offend logs why a speaker's packets are dropped, once for each reason and connection.
func (c *conn) offend(o offence) {
	if c.policer.logged&(1<<o) != 0 {
		return
	}
	c.policer.logged |= 1 << o
	log := c.logger()
	switch o {
	case tooMuchMedia:
		packetCost, byteCost := mediaCosts(c.stage.assignment.real)
		log.Warn("dropping media from a speaker who sends more than the room allows; lower the encoder's bitrate",
			"limit_kbit_s", int(8*time.Millisecond/byteCost), "limit_packets_s", int(time.Second/packetCost), "real_room", c.stage.assignment.real)
	case tooMuchAudio:
		log.Warn("dropping audio from a speaker whose frames are too short; they must be at least 10 ms long", "limit_frames_s", int(time.Second/audioFrameCost))
	case tooMuchFeedback:
		log.Warn("dropping RTCP from a speaker who sends too much of it", "limit_packets_s", int(time.Second/feedbackCost))
	case unknownType:
		log.Warn("dropping RTP of a payload type that was not negotiated; the sender must use a codec from the answer")
	case unknownLayer:
		log.Warn("dropping video that belongs to no simulcast layer; each SSRC must open with its rid in a header extension")
	}
}
