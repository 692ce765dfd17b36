package capture

import (
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A broadcast encoder may look seconds ahead before it sends a frame, while it sends the sound at once. Its
// frames are placed by their arrivals, so only its sender reports can show that, and put the two in step again.
const (
	// maxLookahead is the longest that a report is believed to show a frame to have been in the encoder.
	maxLookahead = 4 * time.Second
	// A first report may be wrong by seconds, so it counts only if one of the two tracks is encoded within promptEncoding.
	promptEncoding = 500 * time.Millisecond
	// minSkew is how far out of step two tracks must be for one to be delayed. The mixer's Estimator mends less.
	minSkew = 100 * time.Millisecond
)

// A reading is what a track's sender reports say of the media that is being captured.
type reading struct {
	transit   clock.Time // the quickest report's arrival less its media time, or 0
	toSender  clock.Time // see track
	confirmed bool       // the last two reports agreed
	refuted   bool       // they did not
}

func (r *reading) take(transit, toSender clock.Time) {
	agrees := toSender.Sub(r.toSender).Abs() <= minEncoding
	r.confirmed, r.refuted = r.transit != 0 && agrees, r.transit != 0 && !agrees
	if r.confirmed {
		transit = min(transit, r.transit.Add(rttJitter)) // which follows any drift, and no short queue
	}
	r.transit, r.toSender = transit, toSender
}

// encoding returns how much longer the track's frames take to arrive than its reports do, if that can be believed.
func (t *track) encoding() (_ time.Duration, known bool) {
	lag := t.offset.hi.Sub(t.reading.transit)
	return lag, t.reported && !t.reading.refuted && -maxJump < lag && lag <= maxLookahead
}

// Encoding returns for how long an encoder's reports show it to keep each frame, or 0.
func (c *Connection) Encoding(kind rtc.Kind) time.Duration {
	if lag, known := c.tracks[kind].encoding(); known && c.sendOnly {
		return max(0, lag)
	}
	return 0
}

// Due returns when a packet would have come had it been as quick as its track's sender reports, once there has been one.
func (c *Connection) Due(ssrc uint32, ticks int64) (_ clock.Time, known bool) {
	t := c.trackOf(ssrc)
	return t.codec.Time(ticks) + t.reading.transit, t.reading.transit != 0
}

// LipSync returns what to add to the Capture of an encoder's quicker track, for it to be mixed with what the slower one captured then.
func (c *Connection) LipSync(kind rtc.Kind) time.Duration {
	if !c.sendOnly {
		return 0
	}
	if kind == rtc.Audio {
		return max(0, c.videoLag)
	}
	return max(0, -c.videoLag)
}

// SlowVideo returns what to take off the Capture of a speaker's video, whose reports and audio both show it to have waited in its encoder.
// Their sound is part of a conversation, so unlike an encoder's it cannot wait for the picture.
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

// measureLag finds how far a sender's video is behind its audio. Each change makes a gap or a cut, so a small one is ignored.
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
	consistent := (inVideo - inAudio - lag).Abs() <= maxJump // The two tracks' reports are by one clock.
	if believed := audioKnown && videoKnown && credible && consistent; !believed || lag.Abs() < minSkew {
		lag = 0
	}
	if c.sendOnly && (!c.lagMeasured || -lag < c.soundBehind) {
		c.soundBehind, c.lagMeasured = -lag, true
	}
	if (lag-c.videoLag).Abs() > minSkew+minEncoding || lag != 0 && (lag-c.videoLag).Abs() > minEncoding {
		c.videoLag = lag
	}
}
