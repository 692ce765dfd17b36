package capture

import (
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// This file estimates how long frames wait inside their sender.
//
// If a track's frames begin to arrive later while the RTT stays low, either its RTP timestamps have slipped, or a queue has formed inside
// the sender. The track's bounds assume a slip, so that the speaker is still mixed. But muted media must stay off the air in both cases. So
// for that decision the relay assumes a queue, until something proves a slip: see [Connection.Queued].
// See journal/bugs/a-delay-inside-a-sender-let-a-mute-out.md.

const (
	// maxQueue is the longest that we assume a sender to keep any media.
	maxQueue = 30 * time.Second
	// A sender that obeys a mute stops within obeyTime of the mute, and starts within obeyTime of the unmute.
	obeyTime = time.Second
	// A silence longer than maxStall is taken for a pause of the source. Without a sender report, we suspect no queue longer than that.
	maxStall = 3 * time.Second
)

// A slip tracks the transit that a track's frames would have with no queue inside the sender. Only a proven slip of the timestamps raises
// that transit, so any further delay counts as a queue. Unlike the track's offset, it outlasts discontinuities.
type slip struct {
	byFrames clock.Time    // the least transit of any frame, raised by each proven slip
	transit  clock.Time    // of the last frame
	queued   time.Duration // how long the last frame seemed to have been queued

	silence  interval      // the last silence that ended with a late frame, until its slip has been measured
	stood    time.Duration // the value of queued before that silence
	shown    time.Duration // the part of the queue that only the last sender report showed, before the next silence
	resumed  clock.Time    // the end of that silence
	believed bool          // we accept that the timestamps stood still in that silence

	byReports  clock.Time // the transit of a frame that is as quick as the sender reports
	least      clock.Time // the lower bound on the offset, from the round trip before the last sender report
	toSender   clock.Time // see track
	reported   clock.Time // the last sender report's time, on the sender's clock
	reportedAt clock.Time // that report's arrival, or 0
}

// Queued returns for how long a track's frames may wait inside their sender, beyond what their bounds say.
func (c *Connection) Queued(ssrc uint32) time.Duration {
	t := c.trackOf(ssrc)
	// We request no sender reports from an encoder, so its next one may be seconds away.
	if s := &t.slip; s.reportedAt == 0 || c.sendOnly && s.reportedAt < s.resumed {
		return c.QueuedByFrames(ssrc)
	}
	return behind(t.offset.hi, t.slip.byReports)
}

// MostQueued returns the longest [Connection.Queued] of any track.
func (c *Connection) MostQueued() (most time.Duration) {
	for t := range c.all() {
		if t.started {
			most = max(most, c.Queued(t.ssrc))
		}
	}
	return most
}

// QueuedByFrames is [Connection.Queued], but judges any silence since the last sender report by the frames alone.
func (c *Connection) QueuedByFrames(ssrc uint32) time.Duration {
	t := c.trackOf(ssrc)
	seen := t.slip.seen(t.offset.hi)
	return max(seen, min(t.slip.shown+seen, behind(t.offset.hi, t.slip.byReports)))
}

// NotBefore returns the lower bound that a track's last sender report puts on a packet's capture time, or 0. The caller need not subtract
// an RTT from it, as it must with [Connection.Queued], so a queue in the link does not count twice.
func (c *Connection) NotBefore(ssrc uint32, ticks int64) clock.Time {
	t := c.trackOf(ssrc)
	if !t.reported || c.sendOnly {
		return 0
	}
	return (t.codec.Time(ticks) + t.slip.least).Add(-t.heard.Sub(t.slip.reportedAt).Abs() / driftDivisor)
}

// Exact reports whether a track's last sender report came with a receiver report, and so was written within that round trip.
func (c *Connection) Exact(ssrc uint32) bool { return c.trackOf(ssrc).exact }

// Outran reports whether a track's frames arrive much sooner than its last sender report allows. That report was then written while the
// sender was behind, so it gives the frames times on the sender's clock that are too late.
func (c *Connection) Outran(ssrc uint32) bool {
	t := c.trackOf(ssrc)
	return t.converged && t.slip.reportedAt != 0 && t.slip.byReports.Sub(t.offset.hi) > maxJump
}

// SetMuted notes whether the sender has been told to stop a kind of media.
func (c *Connection) SetMuted(now clock.Time, kind rtc.Kind, muted bool) {
	switch mute := &c.mutes[kind]; {
	case muted && mute.hi != unknown:
		*mute = interval{now, unknown}
	case !muted && mute.hi == unknown:
		mute.hi = now
	}
}

// noteSlip updates a track's estimate of the queue inside its sender, for a new frame.
func (c *Connection) noteSlip(now clock.Time, t *track, transit clock.Time) {
	s, mute := &t.slip, c.mutes[rtc.Video]
	if t == &c.tracks[rtc.Audio] {
		mute = c.mutes[rtc.Audio]
	}
	if late := transit.Sub(s.transit); t.heard == 0 {
		s.byFrames = transit
	} else if late > maxJump {
		away := c.awayAt > t.heard && !c.sendOnly
		paused := c.probedAt.Sub(t.heard) > maxStall || late > maxQueue // A stalled link completes no round trip.
		if !s.believed {
			s.stood = s.queued
		}
		if s.reportedAt != 0 && s.reportedAt >= s.resumed {
			before := min(t.offset.hi, s.transit) // The silence may have restarted the offset.
			s.shown = max(0, behind(before, s.byReports)-s.seen(before))
		}
		s.silence, s.resumed, s.believed = interval{t.heard, now}, now, s.believed || away || paused
	}
	// A silence that coincides with a mute proves a slip. But the link may have stalled too, so we take out the delay that the
	// latest round trip cannot rule out.
	if s.believed = s.believed || s.silence.hi != 0 && s.silence.matches(mute); s.believed {
		inLink := now.Sub(c.probedAt)
		if c.probedAt >= s.silence.hi {
			s.silence, s.believed, inLink = interval{}, false, max(0, inLink-c.minRTT-steadyJitter)
		}
		s.byFrames = max(s.byFrames, transit.Add(-inLink-s.stood))
	}
	s.byFrames, s.transit = min(s.byFrames, transit), transit
	if s.queued = transit.Sub(s.byFrames); s.queued <= maxJump {
		s.queued = behind(t.offset.hi, s.byFrames)
	}
}

// seen returns the queue that the frames alone have shown, given the track's offset.
func (s *slip) seen(offset clock.Time) time.Duration {
	return min(behind(offset, s.byFrames), maxStall)
}

// behind returns by how much a track's offset exceeds the transit of a frame that was not queued. It is 0 if that is only jitter.
func behind(offset, prompt clock.Time) time.Duration {
	if queued := offset.Sub(prompt); queued > rttJitter {
		return min(queued, maxQueue)
	}
	return 0
}

// matches reports whether a silence is that of a sender which has obeyed a mute.
func (i interval) matches(mute interval) bool {
	return max(i.lo.Sub(mute.lo).Abs(), i.hi.Sub(mute.hi).Abs()) <= min(obeyTime, mute.width()/2)
}

// report takes in a sender report for a media time, which was written within an interval of room time.
func (s *slip) report(written interval, media, toSender clock.Time) {
	since := (media + toSender).Sub(s.reported)
	if overtaken := since <= 0 && written.hi.Sub(s.reportedAt) < MaxFrameGap; overtaken {
		return
	}
	since = min(max(0, since), maxQueue)
	// A sender report may itself have waited in the link, so we prefer the transit that the last report predicts. But a report cannot have
	// been written before the round trip that precedes it, and that bound catches a sender's clock that has stood still.
	expected := written.hi - media
	if slipped := toSender.Sub(s.toSender); s.reportedAt != 0 && -maxJump < slipped && slipped < maxQueue {
		expected = s.byReports.Add(slipped + since/driftDivisor)
	}
	s.byReports = min(max(expected, written.lo-media), written.hi-media)
	s.byFrames, s.least = max(s.byFrames, s.byReports), written.lo-media
	s.toSender, s.reported, s.reportedAt = toSender, media+toSender, written.hi
}
