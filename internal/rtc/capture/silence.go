package capture

import (
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// Resuming reports whether the audio has just come back from a silence. A suspended browser's timestamps stand still, so its audio then
// seems late. Only a round trip and a new sender report tell that from a queue, and none of the audio is mixed until they come.
func (c *Connection) Resuming(now clock.Time) bool {
	return now.Sub(c.resumedAt) < resumeProbing && now.Sub(c.exactAt) > settleTime
}

// MayBeFresh reports whether an audio packet that seems old may prove fresh, once the reports come that [Connection.Resuming] waits for.
// ticks and s are what [Connection.Packet] returned for it. See [Refresh]. The first packet after a silence never qualifies, nor does
// any in one burst with it: those may have been on their way when the sender was suspended, which their timestamps would not show.
//
// The exception is audio that seems much older than a picture which came before it. A sender may hold video back behind audio, but not
// the reverse. So the audio's timestamps have stood still, as a browser's do while it sends to the other relay, and the video's have not.
func (c *Connection) MayBeFresh(now clock.Time, ticks int64, s Bounds) bool {
	if s.Unbounded || now.Sub(s.Latest()) < tooLate || !c.Resuming(now) {
		return false
	}
	if v := &c.tracks[rtc.Video]; v.started && !c.sendOnly && (v.codec.Time(v.ticks)+v.offset.hi).Sub(s.Latest()) > tooLate {
		return true
	}
	since, gained := now.Sub(c.burstAt), c.burstIn.Sub(now-c.tracks[rtc.Audio].codec.Time(ticks))
	return since >= rttJitter && gained <= since && -gained <= maxJump
}

// AudioLate reports whether the audio has either met a queue or slipped back.
func (c *Connection) AudioLate() bool {
	t := &c.tracks[rtc.Audio]
	return t.level.Sub(t.offset.hi) > maxJump
}

// Heard notes a datagram of the sender's that is not media.
func (c *Connection) Heard(now clock.Time) {
	if heard := c.tracks[rtc.Audio].heard; c.idleAt <= heard && now.Sub(heard) > MaxFrameGap {
		c.idleAt = now
	}
}

// Away notes that the other relay has passed on some of the sender's media.
func (c *Connection) Away(now clock.Time) {
	if heard := c.tracks[rtc.Audio].heard; c.awayAt <= heard && now.Sub(heard) > MaxFrameGap {
		c.awayAt = now
	}
}

// endSilence takes each frame, and forgets the round trips of a silence before it, unless that was as short as under DTX.
// The frames on both sides may have met the same queue, as on two visits to a standby, and the path have had none between them.
func (c *Connection) endSilence(now clock.Time) {
	if now.Sub(c.frameAt) > 2*MaxFrameGap && c.tracks[rtc.Audio].started { // Video alone may have few frames.
		for t := range c.all() {
			t.window.answered, t.window.answeredAt = false, 0
		}
	}
	c.frameAt = now
}

// paused reports whether the audio's timestamps have fallen behind in a silence, given the media time of the packet
// that ends it. A browser's stand still while it sends to the other relay, or make up for only part of that time.
// A stalled path looks alike, but lets nothing else through, and holds nothing that was captured after the sender left it.
func (c *Connection) paused(now, media clock.Time) bool {
	t := &c.tracks[rtc.Audio]
	captured := media + t.offset.hi
	stood := c.idleAt > t.heard && now.Sub(c.idleAt) > MaxFrameGap && c.idleAt.Sub(captured) > maxJump
	slipped := c.awayAt > t.heard && captured > c.awayAt && now.Sub(captured) > maxJump
	return !c.sendOnly && (stood || slipped)
}
