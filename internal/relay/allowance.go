package relay

import (
	"cmp"
	"time"

	"kiteline.dev/kiteline/internal/node/tariff"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/problem"
)

// A cutback is what the relay drops while a room is over its allowance. Each level includes those before it.
// The relay reads each room's usage meter periodically. Every reading that is still too high raises the level by one,
// and the cutback ends once the room has repaid its excess by using less.
type cutback uint8

const (
	noCutback      cutback = iota
	costliestVideo         // the video of the speakers who send more than the room's mean
	allVideo               // all video, including what the room's other relay forwards
	allButPlain            // audio and feedback beyond what a plain client sends
)

// A plain client is an ordinary one, such as a browser. The relay accepts this much from a speaker at any level of cutback.
// The rates are costs in a token bucket that refills in real time: a cost of 40 ms allows 25 a second.
const (
	// Audio in frames of 20 ms with some retransmissions, at up to 250 kbit/s.
	plainAudioCost, plainAudioByteCost = 16 * time.Millisecond, 32 * time.Microsecond
	// Reports and transport-cc.
	plainFeedbackCost = 40 * time.Millisecond
	// New connections to a seat: a burst as large as a speaker may offer, and then one in 10 s.
	plainOfferCost  = 10 * time.Second
	plainOfferBurst = offerBurst / offerCost * plainOfferCost
)

const overAllowance = "the room needs more than it has booked, and its nodes have no more to spare; lower the bitrate, or turn a camera off"

// resizePools divides the relay's CPU capacity among its loops. A loop is one thread, so it gets at most one core.
func (r *relay) resizePools() {
	speed := r.node.BestRoomsPerCore()
	size, link := r.node.Capacity(tariff.RelayShare, speed, benchmarkPrice)
	r.link.Ration(link, tariff.LinkShare)
	oneCore := tariff.RelayShare * cmp.Or(speed*float64(benchmarkPrice.CPU), 1e6)
	size.CPU = min(size.CPU/int64(len(r.loops)), int64(oneCore))
	for _, l := range r.loops {
		l.core.pools.Resize(size)
		l.core.pools.CPU.Ration(size.CPU, tariff.RelayShare)
	}
}

// mixerDelay is how long a mixer takes to see that a room sends less, and to say so.
const mixerDelay = 2 * time.Second

// standingAtMixer returns how the room's usage at its mixer compares with its allowance. elapsed is the time since the last reading. Over
// deepens the cutback, and the mixer's reports lag. So a room that the mixer is limiting counts as Over only after mixerDelay.
func (s *roomState) standingAtMixer(elapsed time.Duration) tariff.Standing {
	if !s.mixerWants.Rationed() {
		s.usage.rationed = 0
		return tariff.Within
	}
	if s.usage.rationed += elapsed; s.usage.rationed < mixerDelay {
		return tariff.Repaying
	}
	return tariff.Over
}

// cutBack starts, deepens or ends the room's cutback after a reading of its usage meter.
func (s *roomState) cutBack(standing tariff.Standing) {
	switch {
	case standing == tariff.Within:
		s.cutback = noCutback
	case s.cutback == noCutback:
		s.cutback = costliestVideo
		s.core.counts[countOverAllowance]++
		s.markCostliest()
	case standing == tariff.Over:
		s.cutback = min(s.cutback+1, allButPlain)
	}
	for i := range s.seats {
		if c := s.seats[i].conn; c != nil {
			c.policer.offered -= c.policer.offered / 8 // With this decay, the sum covers about one GOP.
		}
	}
}

func (s *roomState) markCostliest() {
	var sum, senders time.Duration
	for i := range s.seats {
		if c := s.seats[i].conn; c != nil {
			sum, senders = sum+c.policer.offered, senders+1
		}
	}
	for i := range s.seats {
		if c := s.seats[i].conn; c != nil {
			c.policer.costliest = c.policer.offered*senders >= sum
		}
	}
}

// affordsMedia reports whether a room that is cut back still accepts an RTP datagram.
func (c *conn) affordsMedia(now clock.Time, kind rtc.Kind, size int) bool {
	switch {
	case kind != rtc.Video:
		return c.affordsAudio(now, &c.policer.plainAudio, max(plainAudioCost, time.Duration(size)*plainAudioByteCost))
	case c.room.cutback == costliestVideo && !c.policer.costliest:
		return true
	}
	c.report(now, problem.Video, problem.OverAllowance, overAllowance)
	return false
}

// affordsAudio reports whether a room that is cut back still accepts some audio. It is called for each datagram, and again for each
// frame, since RED can bring several.
func (c *conn) affordsAudio(now clock.Time, plain *tokenBucket, cost time.Duration) bool {
	if plain.take(now, cost, backlogBurst) || c.room.cutback < allButPlain {
		return true
	}
	c.report(now, problem.Audio, problem.OverAllowance, overAllowance)
	return false
}

// affordsFeedback reports whether a room that is cut back still accepts an RTCP datagram.
func (c *conn) affordsFeedback(now clock.Time) bool {
	return c.policer.plainFeedback.take(now, plainFeedbackCost, connBurst) || c.room.cutback < allButPlain
}

// affordsConnection reports whether a seat may begin another connection. Those of a plain client are in the room's price.
func (s *roomState) affordsConnection(now clock.Time, seat *seat) bool {
	if seat.plainOffers.take(now, plainOfferCost, plainOfferBurst) {
		return true
	}
	if s.cutback != noCutback {
		return false
	}
	s.usage.cpu += tariff.Handshake
	return true
}
