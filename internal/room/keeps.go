package room

import (
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// UnboundedAge is how much older than its estimate a frame is taken to be, at most, if nothing bounds its age.
const UnboundedAge = 3 * time.Second

// Evidence is what is known of when a packet was captured, sent and received.
type Evidence struct {
	Source  uint64
	Arrived clock.Time // by when it reached that source, or 0 if unknown
	Sent    clock.Time // by when it was sent

	// The rest matters only for video.
	Video bool
	// Capture is the best estimate, between Earliest, which is 0 if unknown, and Latest.
	Earliest, Capture, Latest clock.Time
	Error                     time.Duration // of that estimate
	Unbounded                 bool          // it may have been captured long before Capture
	Unmutes                   uint16        // the seat's [Staging.VideoUnmutes], as its relay knew them
	Straggler                 bool          // its relay has proved it to be from after the last of those
}

// Keeps reports whether a speaker's track may have a packet of the interval that x ends. Mixers and stores both go by it.
func (l *AirLog) Keeps(x *Revocation, e Evidence) bool {
	if within := x.Follows(e.Sent, e.Source, e.Arrived); !within || !e.Video {
		return within
	}
	return l.shows(x, e) || l.beforeVideoMute(x, e)
}

// shows reports whether a frame of the interval that x ends was surely captured with its speaker's video on.
func (l *AirLog) shows(x *Revocation, e Evidence) bool {
	on := l.VideoOn(x, SurelyFrom(e.Capture, e.Error)) && l.VideoOn(x, e.Capture) && l.VideoOn(x, e.Latest)
	mayBeOlder := e.Unbounded && !e.Straggler && !l.VideoOn(x, e.Capture.Add(-UnboundedAge))
	return on && !mayBeOlder && !l.MissedVideoMute(x, e.Earliest, e.Latest, e.Unmutes)
}

// Follows reports whether x, or its cutoff, came after a packet that was sent by one time, and reached a source by another.
func (x *Revocation) Follows(sent clock.Time, source uint64, arrived clock.Time) bool {
	return x.OnAir(sent) || x.Cutoff.Covers(source, arrived)
}
