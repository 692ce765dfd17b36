package align

import (
	"slices"

	"kiteline.dev/kiteline/internal/room"
)

// dropMuted drops the frames of a seat's on-air interval that a relay took because it had missed a mute of the video.
//
// A frame that is marked with too few unmutes is from before the last mute, or else from such a relay. The pauses
// say which. Once they are forgotten the feed has passed the mute, or a clock was wrong, and neither is a reason to show it.
func (a *Aligner) dropMuted(s *speaker, seat int, since uint64) {
	if a.unmutes[seat] == 0 {
		return
	}
	showing := a.intervals[seat].since == since && a.video[seat].source != room.NoVideo
	s.frames = slices.DeleteFunc(s.frames, func(f videoFrame) bool {
		if !f.stream.Within(since) || int16(f.unmutes-a.unmutes[seat]) >= 0 {
			return false
		}
		precedes := false
		for _, pause := range a.pauses {
			if pause.Speaker == s.id && pause.Version > since {
				if pause.Missed(f.Capture, f.unmutes) {
					return true
				}
				precedes = true
			}
		}
		return showing && !precedes
	})
}
