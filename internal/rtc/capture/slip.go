package capture

import (
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A track's frames may begin to come later while round trips stay quick. Either its timestamps have slipped, or a queue has formed
// inside its sender. Its bounds take that for a slip, so that the speaker is mixed. But what is on air must hold in both cases.
// See journal/bugs/a-delay-inside-a-sender-let-a-mute-out.md.

const (
	// maxQueue is the longest that a sender is taken to keep any media.
	maxQueue = 30 * time.Second
	// A sender that obeys a mute stops and starts within obeyTime of the changes.
	obeyTime = time.Second
	// A longer silence than maxStall is taken for a pause of the source, and no longer queue is suspected without a report.
	maxStall = 3 * time.Second
)

// A slip is what a track's offset would be if none of its delay were a slip that nothing proves. It outlasts discontinuities.
type slip struct {
	byFrames clock.Time    // the quickest transit, raised by each slip that is believed
	transit  clock.Time    // of the last frame
	queued   time.Duration // likewise

	silence  interval      // the last that ended with a late frame, until its slip has been measured
	stood    time.Duration // what was queued before it
	shown    time.Duration // what only the last report showed to be queued, before the first silence since
	resumed  clock.Time    // the silence's end
	believed bool          // that the timestamps stood still in it

	byReports  clock.Time // the transit of a frame that is as quick as the sender reports
	least      clock.Time // the offset if the last report was written as soon as the round trip before it began
	toSender   clock.Time // see track
	reported   clock.Time // the last report's time on the sender's clock
	reportedAt clock.Time // its arrival, or 0
}

// Queued returns for how long a track's frames may wait inside their sender, beyond what their bounds say.
func (c *Connection) Queued(ssrc uint32) time.Duration {
	t := c.trackOf(ssrc)
	// An encoder is not asked for reports, so its next may be seconds away.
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

// QueuedByFrames is [Connection.Queued] if a silence since the last report is judged as in a sender without reports.
func (c *Connection) QueuedByFrames(ssrc uint32) time.Duration {
	t := c.trackOf(ssrc)
	seen := t.slip.seen(t.offset.hi)
	return max(seen, min(t.slip.shown+seen, behind(t.offset.hi, t.slip.byReports)))
}

// NotBefore returns the lower bound that a track's last sender report puts on a capture time, or 0. Unlike [Connection.Queued] it
// needs no RTT taken off, so a queue in the link does not count twice.
func (c *Connection) NotBefore(ssrc uint32, ticks int64) clock.Time {
	t := c.trackOf(ssrc)
	if !t.reported || c.sendOnly {
		return 0
	}
	return (t.codec.Time(ticks) + t.slip.least).Add(-t.heard.Sub(t.slip.reportedAt).Abs() / driftDivisor)
}

// Outran reports whether a track's frames are much quicker than its last report allows. That was then written while its sender was
// behind, and their times on the sender's clock are too late.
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

// noteSlip takes in a new frame of a track.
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
	// The link may have stalled too, so only round trips show how much of the delay is the slip.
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

// seen returns how much of an offset the frames alone have shown to be a queue.
func (s *slip) seen(offset clock.Time) time.Duration {
	return min(behind(offset, s.byFrames), maxStall)
}

// behind returns by how much a track's offset exceeds a prompt transit, unless that is only jitter.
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
	// A report that has waited in the link raises nothing. One that follows a round trip shows a sender's clock that has stood still.
	expected := written.hi - media
	if slipped := toSender.Sub(s.toSender); s.reportedAt != 0 && -maxJump < slipped && slipped < maxQueue {
		expected = s.byReports.Add(slipped + since/driftDivisor)
	}
	s.byReports = min(max(expected, written.lo-media), written.hi-media)
	s.byFrames, s.least = max(s.byFrames, s.byReports), written.lo-media
	s.toSender, s.reported, s.reportedAt = toSender, media+toSender, written.hi
}
