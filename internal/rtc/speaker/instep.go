package speaker

import (
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// This file has the rules by which a timeline keeps an encoder's tracks on time, and in step with each other.

const (
	// maxSkew is how far sound and picture may stay out of step. Viewers begin to notice at about that much.
	maxSkew = 60 * time.Millisecond
	// minLateSamples is the fewest samples that can show a track to stay late. Fewer may just have been large frames.
	minLateSamples = 5
)

// A lateRule says that a track is moved up once it has been over some time late for some time.
type lateRule struct {
	over, lasting time.Duration
	// alone says that only what the track lags behind the other counts. Both share one TCP connection, so that lag is not the link's.
	alone bool
}

// A late link is given time to recover. A track that is late alone is moved before the mix has missed much of it,
// and later if it is so little late that an encoder's jitter could explain that.
var lateRules = [...]lateRule{
	standing: {maxJitter, standingTime, false},
	{2 * maxSkew, maxJitter, true},
	{maxSkew, standingTime, true},
}

const standing = 0

// A lateRun is a run of one track's samples that have all come late by one rule, and have not caught up.
type lateRun struct {
	samples      int // 0 if there is no run
	since        clock.Time
	from         time.Duration // the first one's media time
	first, least time.Duration // of their lags
	compared     bool          // a sample of the other track has come during the run
	otherLeast   time.Duration // the least lag among those
}

// take notes a track's last sample. It returns by how much the rule moves the track, or 0.
func (r *lateRun) take(rule lateRule, track *trackClock) time.Duration {
	lag := track.lag()
	switch draining := lag < r.first-rule.over; {
	case lag <= rule.over:
		*r = lateRun{}
		return 0
	case r.samples == 0 || draining || rule.alone && lag < r.first-maxSkew:
		*r = lateRun{since: track.heardAt, from: track.last, first: lag, least: lag}
	}
	r.samples, r.least = r.samples+1, min(r.least, lag)
	switch {
	case min(track.heardAt.Sub(r.since), track.last-r.from) < rule.lasting:
		return 0
	case !rule.alone:
		return r.least
	case r.samples < minLateSamples:
		return 0
	case r.compared && r.least-r.otherLeast > rule.over:
		return r.least - r.otherLeast
	}
	*r = lateRun{}
	return 0
}

// compare notes the other track's last sample.
func (r *lateRun) compare(other *trackClock) {
	if !r.compared || other.lag() < r.otherLeast {
		r.compared, r.otherLeast = true, other.lag()
	}
}

// A lipSync keeps the tracks in step when one runs ahead, as one does whose clock is fast or whose queue drains after it was moved.
// Media time cannot step back, and a step of the other track would be heard. So only the video's sender reports change.
//
// An encoder that looks ahead sends each picture later than its sound from the start.
// That usual skew is kept, and the relay makes up for it.
type lipSync struct {
	began    clock.Time // when both tracks had started, or 0
	usual    time.Duration
	inStepAt clock.Time
	trim     time.Duration // added to the NTP time of the video's reports
	// fastVideo says that the video has run ahead by degrees. A mixer places both tracks by the quicker one, so it would take the sound
	// along, and leave a gap at each trim. From then on the trim therefore stays a little ahead of the video.
	fastVideo bool
}

// take notes by how much the quickest pictures come later than the quickest sound of the same media time.
func (s *lipSync) take(now clock.Time, skew time.Duration) {
	if s.began == 0 {
		s.began = now
	}
	skew -= s.trim
	shrunk := min(0, s.usual) <= skew && skew <= max(0, s.usual)
	switch {
	case shrunk || now.Sub(s.began) < standingTime:
		s.usual, s.inStepAt = skew, now
	case s.fastVideo && skew < s.usual:
		s.trim, s.inStepAt = s.trim+skew-s.usual-maxSkew/2, now
	case (skew - s.usual).Abs() <= maxSkew/2:
		s.inStepAt = now
	case now.Sub(s.inStepAt) >= standingTime:
		s.trim, s.inStepAt = s.trim+skew-s.usual, now
		s.fastVideo = s.usual-maxJitter < skew && skew < s.usual
	}
}
