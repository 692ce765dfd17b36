// Package capture works out when a speaker's frames were captured, on the room clock.
//
// The sender's clocks run at an unknown offset from ours, and only two kinds of fact bound that offset. A packet was captured before it
// arrived, which gives an upper bound. An answer to a probe of ours left the sender after the probe left us, which gives a lower bound. The
// probe is an RTCP sender report, which a [ReceiverReport] answers, or an ICE check. Either makes a "round trip". A queue, wherever it is,
// can only loosen a bound. It can never make one wrong.
//
// On a relay, a [Connection] collects those bounds and writes them on each packet, as its [Bounds]. On a mixer, one [Estimator] for each
// speaker combines the bounds of all their tracks and connections, by way of the sender's own clock. The Estimator decides where each frame
// belongs, or that the frame is too uncertain to mix.
//
// Both sides have one rule for a discontinuity. Bounds that are more than maxJump apart do not describe the same clock, so
// the older bounds are discarded.
//
// The package uses these words:
//   - A frame's media time is its RTP timestamp, in nanoseconds.
//   - A frame's transit is its arrival time less its media time, as in RFC 3550. Only differences between transits mean anything.
//   - The sender's clock is the NTP clock of its sender reports, which all of its tracks share.
//   - A track's RTP timestamps slip when they stand still or fall behind the sender's clock, as they do while a browser is suspended.
//   - A track has converged once its bounds are narrow enough to be passed on. Until then its packets are Unbounded.
//
// Everything here is a state machine that is handed the time. Nothing is safe for concurrent use.
package capture

import (
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	// driftDivisor widens a bound by 1 ms a second, which is twice what a bad crystal drifts.
	driftDivisor = 1000
	// maxJump is the most by which two bounds on one clock may disagree. They can
	// disagree at all because encoding takes the sender a varying time.
	maxJump = 150 * time.Millisecond
)

// MaxFrameGap is more than the interval between two frames of a running track, and less
// than a speaker ever stays at one relay.
const MaxFrameGap = 250 * time.Millisecond

// Bounds say when one packet was captured.
type Bounds struct {
	// Capture is the best estimate, on the room clock. The packet was captured no later than Capture+Error.
	Capture clock.Time
	Error   time.Duration
	// Sender is the capture time on the sender's own clock, which is the same for all of a speaker's tracks and connections. It is 0 until
	// the track has had a sender report, or a packet with abs-capture-time.
	Sender SenderTime
	Doubt
}

// A Doubt qualifies a packet's [Bounds]. It is a struct of its own because Go keeps a struct in registers only if that has
// at most four fields, and bounds are passed around several times for each packet. See journal/mixer-cpu.md.
type Doubt struct {
	// Unbounded says that the packet may have been captured long before Capture. Otherwise
	// it was captured no earlier than Capture-Error.
	Unbounded bool
	// LongPath says that the bounds are wide because of the path's length, and not of a queue. A path
	// is about as long both ways, so the truth is near Capture however great the Error is.
	LongPath bool
}

// Earliest returns the lower bound on the capture time, unless s is Unbounded.
func (s Bounds) Earliest() clock.Time { return s.Capture.Add(-s.Error) }

// Latest returns the upper bound on the capture time.
func (s Bounds) Latest() clock.Time { return s.Capture.Add(s.Error) }

// After returns the bounds of what was captured d later, by the sender's clocks.
func (s Bounds) After(d time.Duration) Bounds {
	s.Capture, s.Error = s.Capture.Add(d), s.Error+d.Abs()/driftDivisor
	if s.Sender != 0 {
		s.Sender = max(1, s.Sender+SenderTime(d.Milliseconds()))
	}
	return s
}

// At returns the bounds of what was captured at a time on the sender's clock.
func (s Bounds) At(t SenderTime) Bounds { return s.After(t.Sub(s.Sender)) }

// Video that seems to lag its audio by less than minEncoding may only be jittery. If the lag seems to be over
// maxEncoding, a sender report is wrong.
const minEncoding, maxEncoding = 40 * time.Millisecond, 2 * time.Second

// BeforeEncoding corrects the bounds of a video frame for the time that the frame spent in its encoder. Without exact sender reports, a
// frame's own bounds date it too late by that time. Audio is encoded quickly, so if a recent audio packet of the same sender shows the
// frame to be older, the bounds that the audio implies are returned. Otherwise s is.
func (s Bounds) BeforeEncoding(audio Bounds) Bounds {
	apart := s.Sender.Sub(audio.Sender)
	if s.Sender == 0 || audio.Sender == 0 || audio.Unbounded || apart.Abs() > maxEncoding {
		return s
	}
	if byAudio := audio.After(apart); s.Capture.Sub(byAudio.Capture) > minEncoding && s.Capture.Sub(byAudio.Capture) < maxEncoding {
		return byAudio
	}
	return s
}

// SameInstant is how far apart the capture times of one camera frame may be in two simulcast layers, each of which
// has its own sender reports. It is half a frame at 60 frames/s.
const SameInstant = 8 * time.Millisecond

// Precedes reports whether s is of an earlier camera frame than t, which may be in another simulcast layer.
// The sender's clock tells that exactly. Until sender reports have told that clock, the estimates must do.
func (s Bounds) Precedes(t Bounds) bool {
	if s.Sender != 0 && t.Sender != 0 {
		return t.Sender.Sub(s.Sender) > SameInstant
	}
	return t.Capture.Sub(s.Capture) > SameInstant
}

// A SenderTime is a time on the NTP clock of a sender's reports, in milliseconds that wrap. 0 means unknown.
type SenderTime uint32

// SenderTimeAt returns the SenderTime of a time on that clock.
func SenderTimeAt(t clock.Time) SenderTime {
	return max(1, SenderTime(t/clock.Time(time.Millisecond)))
}

// Sub returns t-u.
func (t SenderTime) Sub(u SenderTime) time.Duration {
	return time.Duration(int32(t-u)) * time.Millisecond
}
