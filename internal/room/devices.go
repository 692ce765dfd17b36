package room

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// Devices is what a speaker has said of their own microphone and video. The zero value is a
// microphone and a camera, so a client that says nothing, such as a WHIP encoder, has both.
//
// Unlike a mute, none of this is fenced by a commit, and relays enforce only what [Seats.WithholdsVideo] says.
// It is in the room's order so that the others, a later guest and a successor mixer can tell a camera
// that was turned off from one whose frames are late.
type Devices struct {
	MicOff bool        `json:"mic_off,omitempty" doc:"The speaker has turned off their microphone, or has none."`
	Video  VideoSource `json:"video,omitempty" enum:"off,screen" doc:"Absent while the speaker's video is their camera."`
}

// A VideoSource is what a speaker's video shows.
type VideoSource string

// The sources of video.
const (
	Camera  VideoSource = ""
	Screen  VideoSource = "screen"
	NoVideo VideoSource = "off"
)

// The changes with which a speaker describes their own devices. Nobody else may make them, not even the host.
const (
	MicOn    Op = "mic_on"
	MicOff   Op = "mic_off"
	CameraOn Op = "camera_on" // in place of a screen, or of no video
	ScreenOn Op = "screen_on" // in place of the camera, or of no video
	VideoOff Op = "video_off"
)

// SwitchesDevice reports whether op is one of those.
func (op Op) SwitchesDevice() bool {
	return slices.Contains([]Op{MicOn, MicOff, CameraOn, ScreenOn, VideoOff}, op)
}

func (d *Devices) apply(op Op) {
	switch op {
	case MicOn, MicOff:
		d.MicOff = op == MicOff
	case CameraOn:
		d.Video = Camera
	case ScreenOn:
		d.Video = Screen
	case VideoOff:
		d.Video = NoVideo
	}
}

// Undo returns the changes that lead back to a microphone and a camera.
func (d *Devices) Undo() (ops []Op) {
	if d.Video != Camera {
		ops = append(ops, CameraOn)
	}
	if d.MicOff {
		ops = append(ops, MicOn)
	}
	return ops
}

// Forget drops what has been said of the device that op switches.
func (d *Devices) Forget(op Op) {
	if op == MicOn || op == MicOff {
		d.MicOff = false
	} else {
		d.Video = Camera
	}
}

// StopTime is how long after a VideoOff that is [Change.Stopped] the speaker's last frames may seem to have been captured.
const StopTime = time.Second

// exactWithin is the error up to which a capture time counts as exact. It is less than a frame.
const exactWithin = 20 * time.Millisecond

// SurelyFrom returns the time to compare with the end of a [VideoPause], for a frame whose capture time may be off by so much.
func SurelyFrom(captured clock.Time, off time.Duration) clock.Time {
	if off <= exactWithin {
		return captured
	}
	return captured.Add(-off)
}

// A VideoPause is a time for which a speaker's video was off. A feed that is behind shows none that they sent in it.
type VideoPause struct {
	Version uint64     `json:"version"` // of the change that ended it
	Speaker Speaker    `json:"speaker"`
	From    clock.Time `json:"from"`
	To      clock.Time `json:"to"`
	Unmutes uint16     `json:"unmutes,omitempty"` // the seat's [Staging.VideoUnmutes] at its end
}

// ForgottenPauses bounds the video pauses that the seats have dropped: none has a later Version or To.
// A reader that has not followed the seats up to that version cannot tell whether video from before To was on.
type ForgottenPauses struct {
	Version uint64     `json:"version"`
	To      clock.Time `json:"to"`
	// Seated has a closer bound for each speaker who had a seat when the last was dropped.
	Seated [MaxSeats]PausesOf `json:"seated,omitzero"`
}

// PausesOf bounds the forgotten pauses of one speaker.
type PausesOf struct {
	Speaker Speaker    `json:"speaker,omitempty"`
	To      clock.Time `json:"to,omitempty"`
}

// Until returns a time by which all of a speaker's forgotten pauses had ended.
func (f *ForgottenPauses) Until(who Speaker) clock.Time {
	for _, own := range f.Seated {
		if own.Speaker == who && who != Nobody {
			return min(own.To, f.To)
		}
	}
	return f.To
}

// Add notes that a reader has dropped one more pause.
func (f *ForgottenPauses) Add(p VideoPause) {
	f.Version, f.To = max(f.Version, p.Version), max(f.To, p.To)
	for i := range f.Seated {
		if own := &f.Seated[i]; own.Speaker == p.Speaker {
			own.To = max(own.To, p.To)
		}
	}
}

// forget notes that a pause is dropped.
func (s *Seats) forget(p VideoPause) {
	was := s.ForgottenPauses
	s.ForgottenPauses = ForgottenPauses{Version: max(was.Version, p.Version), To: max(was.To, p.To)}
	for i, seat := range s.Seat {
		if own := &s.ForgottenPauses.Seated[i]; seat.Speaker == p.Speaker {
			*own = PausesOf{seat.Speaker, max(was.Until(seat.Speaker), p.To)}
		} else if seat.Speaker != Nobody {
			*own = PausesOf{seat.Speaker, was.Until(seat.Speaker)}
		}
	}
}

// Missed reports whether video was captured since the pause began, and taken by a relay that had not heard how it ended.
func (p VideoPause) Missed(captured clock.Time, unmutes uint16) bool {
	return p.Unmutes != 0 && int16(unmutes-p.Unmutes) < 0 && captured > p.From
}

func (s Seat) resumesVideoIn(later Seat) bool {
	return s.Shows() == NoVideo && later.Shows() != NoVideo && later.Speaker == s.Speaker
}

// Date notes the time for each seat that has gone on air since earlier, or whose video has been turned off or on, and for a new message.
func (s *Seats) Date(earlier *Seats, now clock.Time) {
	s.noteLook(earlier, now)
	for i := range s.MessagesAfter(earlier.Version) {
		s.Messages[len(s.Messages)-1-i].At = now // Apply has copied the list.
	}
	if earlier.Rehearsal && !s.Rehearsal {
		s.LiveAt = now
	}
	for i, seat := range s.Seat {
		if seat.Speaks() && seat.Since != earlier.Seat[i].Since {
			s.OnAirAt[i] = now
		}
		was := earlier.Seat[i]
		if s.VideoUnmutes[i] != earlier.VideoUnmutes[i] {
			s.VideoOnAt[i] = now
		}
		if seat.Shows() == NoVideo && was.Shows() != NoVideo {
			s.VideoOffAt[i] = now
		} else if was.resumesVideoIn(seat) && !s.Rehearsal {
			pause := VideoPause{s.Version, seat.Speaker, s.VideoOffAt[i], now, s.VideoUnmutes[i]}
			if s.VideoStopped[i] {
				pause.To = min(now, pause.From.Add(StopTime))
			}
			s.VideoPauses = append(slices.Clip(s.VideoPauses), pause)
		}
	}
}

// Featured returns whose tile is the large one in the feed, or Nobody for the grid. Text on a screen
// cannot be read in a small tile, so with no spotlit speaker on air it is the first speaker on air who shares one.
func (s *Seats) Featured() Speaker {
	sharing := slices.IndexFunc(s.Seat[:], func(seat Seat) bool { return seat.Live() && seat.Shows() == Screen })
	spotlit := slices.ContainsFunc(s.Seat[:], func(seat Seat) bool { return seat.Live() && seat.Speaker == s.Spotlight })
	if !spotlit && sharing >= 0 {
		return s.Seat[sharing].Speaker
	}
	return s.Spotlight
}
