package capture

import (
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A broadcast encoder may look seconds ahead before it sends a video frame, while it sends audio at once. An encoder's frames are placed by
// their arrivals, so the video would be mixed late. Only the sender reports show that lag, and this file uses them to restore lip sync.
const (
	// MaxLookahead is the longest that a report is believed to show a frame to have been in the encoder.
	MaxLookahead = 4 * time.Second
	// A track's first sender report may be wrong by seconds. So until later reports confirm them, the reports count only if they show that
	// one of the two tracks is encoded within promptEncoding.
	promptEncoding = 500 * time.Millisecond
	// minSkew is how far out of sync two tracks must be before we delay one. The mixer's Estimator corrects smaller skews.
	minSkew = 100 * time.Millisecond
)

// A reading sums up a track's sender reports, which say what media time is being captured as they are written.
type reading struct {
	transit   clock.Time // the quickest report's arrival less its media time, or 0
	toSender  clock.Time // see track
	confirmed bool       // the last two reports agreed on toSender
	refuted   bool       // the last two reports disagreed
}

func (r *reading) take(transit, toSender clock.Time) {
	agrees := toSender.Sub(r.toSender).Abs() <= minEncoding
	r.confirmed, r.refuted = r.transit != 0 && agrees, r.transit != 0 && !agrees
	if r.confirmed {
		transit = min(transit, r.transit.Add(rttJitter)) // This follows any drift, and ignores a short queue.
	}
	r.transit, r.toSender = transit, toSender
}

// encoding returns the track's encoder delay, which is how much longer its frames take to arrive than its sender reports do. known is false
// if the reports are missing or implausible.
func (t *track) encoding() (_ time.Duration, known bool) {
	lag := t.offset.hi.Sub(t.reading.transit)
	return lag, t.reported && !t.reading.refuted && -maxJump < lag && lag <= MaxLookahead
}

// Encoding returns how long a send-only client keeps each frame in its encoder, as its sender reports show, or 0.
func (c *Connection) Encoding(kind rtc.Kind) time.Duration {
	if lag, known := c.tracks[kind].encoding(); known && c.sendOnly {
		return max(0, lag)
	}
	return 0
}

// Due returns when a packet would have arrived if it had been as quick as its track's sender reports. known is false
// before the first sender report.
func (c *Connection) Due(ssrc uint32, ticks int64) (_ clock.Time, known bool) {
	t := c.trackOf(ssrc)
	return t.codec.Time(ticks) + t.reading.transit, t.reading.transit != 0
}

// LipSync returns the delay to add to the Capture of an encoder's quicker track, so that it is mixed in sync with the slower track. It is 0
// for the slower track, and for a sender that receives media.
func (c *Connection) LipSync(kind rtc.Kind) time.Duration {
	if !c.sendOnly {
		return 0
	}
	if kind == rtc.Audio {
		return max(0, c.videoLag)
	}
	return max(0, -c.videoLag)
}

// SlowVideo returns how much to subtract from the Capture of a speaker's video, if both the sender reports and the audio show that the
// video has waited in its encoder. A speaker's audio is part of a conversation, so we cannot delay the audio as LipSync does.
func (c *Connection) SlowVideo(ssrc uint32) time.Duration {
	if c.sendOnly || c.videoLag <= 0 {
		return 0
	}
	if lag, known := c.trackOf(ssrc).encoding(); known && lag >= minSkew {
		return lag
	}
	return 0
}

// SoundBehind returns by how much an encoder's audio has always come later than the video with the same timestamps.
func (c *Connection) SoundBehind() time.Duration { return max(0, c.soundBehind) }

// measureLag updates videoLag, which is how far a sender's video is behind its audio. Each change of videoLag makes a gap or a cut in the
// mix, so small changes are ignored.
func (c *Connection) measureLag() {
	audio, video := &c.tracks[rtc.Audio], &c.tracks[rtc.Video]
	unconverged := !audio.converged || !video.converged
	unreported := !audio.reported || !video.reported
	if video.exact || unconverged || unreported {
		return
	}
	inAudio, audioKnown := audio.encoding()
	inVideo, videoKnown := video.encoding()
	credible := audio.reading.confirmed && video.reading.confirmed || min(inAudio, inVideo) <= promptEncoding
	lag := video.senderOffset().hi.Sub(audio.senderOffset().hi)
	consistent := (inVideo - inAudio - lag).Abs() <= maxJump // Both tracks' reports use the same NTP clock.
	if believed := audioKnown && videoKnown && credible && consistent; !believed || lag.Abs() < minSkew {
		lag = 0
	}
	if c.sendOnly && (!c.lagMeasured || -lag < c.soundBehind) {
		c.soundBehind, c.lagMeasured = -lag, true
	}
	if c.sendOnly && lag > max(0, c.videoLag) && !video.keepsItsDelay() {
		return
	}
	if (lag-c.videoLag).Abs() > minSkew+minEncoding || lag != 0 && (lag-c.videoLag).Abs() > minEncoding {
		c.videoLag = lag
	}
}

// keepsItsDelay reports whether a track's frames come steadily, and as quickly as they ever have. An encoder's lookahead is such a delay.
// The backlog of an encoder that lacks CPU grows or drains, so to delay the audio by it would leave a gap and bring no lip sync.
func (t *track) keepsItsDelay() bool {
	return t.heard.Sub(t.levelAt) >= promptEncoding && t.pace.even && t.level.Sub(t.offset.hi) <= steadyJitter
}
