package ingest

import (
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/speaker"
)

const (
	// A burst ends with a silence of at least minSilence. One of under minBurst of media is jitter, which a relay allows for.
	minSilence, minBurst = 50 * time.Millisecond, 60 * time.Millisecond
	// maxBurst is the longest that is paced, since what we hold when the seat or the room ends is lost. A longer one goes to the track.
	maxBurst = 1100 * time.Millisecond
)

// A rhythm finds the bursts in a series of samples, and says when each sample is due if they are played out in real time.
type rhythm struct {
	burst    burst
	last     time.Duration // the span of the burst before, or 0 if that was none
	usual    time.Duration // the span that is expected of this one
	underWay bool          // the stream has had a burst, or a steady run
}

// A burst is the samples that have come since the last silence.
type burst struct {
	began, heard time.Time
	origin       time.Duration // the timestamp of the first sample
	started      [rtc.Kinds]bool
	first        [rtc.Kinds]time.Duration // that of each kind's first
	span         time.Duration            // the most media of one kind
}

// limit returns for how long a sample may be held.
func (r *rhythm) limit() time.Duration { return r.usual + r.usual/4 }

// take notes a sample that has just come. It returns when that is due, and whether it is held until its turn.
func (r *rhythm) take(now time.Time, s speaker.Sample) (due time.Time, paced bool) {
	b := &r.burst
	steadyAgain := r.usual > 0 && now.Sub(b.began) > r.limit()
	if steadyAgain || now.Sub(b.heard) >= max(minSilence, r.last/3) {
		r.endBurst()
		*b = burst{began: now, origin: s.DTS}
	}
	if !b.started[s.Kind] {
		b.started[s.Kind], b.first[s.Kind] = true, s.DTS
	}
	b.heard, b.span = now, max(b.span, s.DTS-b.first[s.Kind])
	origin := b.origin
	if (b.first[s.Kind] - origin).Abs() > r.limit() { // One track's timestamps have stood still, and so are far from the other's.
		origin = b.first[s.Kind]
	}
	due = b.began.Add(min(s.DTS-origin, r.limit()))
	return due, due.After(now) && s.DTS-origin <= r.limit()
}

func (r *rhythm) endBurst() {
	span := r.burst.span
	if span < max(minBurst, 2*r.burst.heard.Sub(r.burst.began)) || span > maxBurst {
		span = 0
	}
	if r.usual = span; r.underWay {
		r.usual = min(span, r.last)
	}
	r.underWay = r.underWay || span > 0 || r.burst.heard.Sub(r.burst.began) > minBurst
	r.last = span
}
