package speaker

import (
	"time"

	"kiteline.dev/kiteline"
	"kiteline.dev/kiteline/internal/rtc"
	core "kiteline.dev/kiteline/internal/rtc/speaker"
)

// A Codec is what a frame holds.
type Codec string

// The codecs that a speaker receives. Our browser client changes from VP8 to H.264 for a room that has such a listener.
const (
	Opus Codec = "opus"
	PCMU Codec = "pcmu"
	H264 Codec = "h264" // in Annex B
)

var codecNames = [rtc.Codecs]Codec{rtc.Opus: Opus, rtc.PCMU: PCMU, rtc.H264: H264}

// A Frame is a packet of another speaker's audio, or a picture of their video.
type Frame struct {
	Speaker kiteline.Speaker
	Codec   Codec
	Key     bool
	// Time is when its stream began to arrive, plus how far its timestamps have come since.
	Time time.Time
	Data []byte
}

// Frames has the media of the other speakers, if Config.Listen is set, and is closed when the speaker stops.
//
// Each stream is in order, also across a change of relay, and its video can be decoded: it begins with a keyframe, and goes on with one
// after a loss that could not be repaired. If the reader falls 1,024 frames behind, those that follow are such a loss.
func (s *Speaker) Frames() <-chan Frame { return s.frames }

func (s *Speaker) hear(h core.Heard) bool {
	select {
	case s.frames <- Frame{h.Speaker, codecNames[h.Codec], h.Key, h.Time, h.Data}:
		return true
	default:
		return false
	}
}
