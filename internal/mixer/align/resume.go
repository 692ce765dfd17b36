package align

import (
	"cmp"
	"time"

	"kiteline.dev/kiteline/internal/clock"
)

const (
	// videoStop is how long a speaker must send no video for it to count as stopped.
	videoStop = time.Second
	// outageNotice is by when a mixer has noticed an outage of the ledger.
	outageNotice = 3 * time.Second
	// reconnectTime is by when, after an outage, a client has said that its video is on.
	reconnectTime = 15 * time.Second
)

// A resumption follows the video of a speaker whose seat says that it is off. In an outage of the ledger nobody can
// say otherwise, so video that had stopped and comes back is taken to have been turned on. Video that never stopped is not.
type resumption struct {
	off     videoState // the switch that this is about
	stopped bool
	began   clock.Time // the start of the part for which it came back, or 0
	shown   bool
	excused clock.Time // the start of the last part that was composed in an outage
}

// Outage says whether the ledger is out of reach, for the parts that are composed from here on.
func (a *Aligner) Outage(outage bool) { a.outage = outage }

// resumes reports whether the part that starts at a time shows the speaker although their video is off. Their audio is mixed up to heard.
func (s *speaker) resumes(off videoState, at, heard clock.Time, outage bool) bool {
	r := &s.resumption
	if r.off != off {
		*r = resumption{off: off}
	}
	var latest clock.Time
	for _, st := range s.streams {
		for _, l := range st.layers {
			latest = max(latest, l.latest)
		}
	}
	if outage {
		r.excused = at
	}
	switch {
	case r.shown:
		return at.Sub(r.excused) <= reconnectTime
	case at.Sub(latest) > videoStop:
		// The outage may be a cut that has stopped all their media.
		r.began, r.stopped = 0, r.stopped || !outage || heard.Sub(latest) > videoStop
	default:
		r.began = cmp.Or(r.began, at)
		r.stopped = r.stopped && at.Sub(r.began) <= outageNotice
		r.shown = r.stopped && outage
	}
	return r.shown
}
