package check

import (
	"testing"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

// ignores adds a change that was acknowledged at 20 s, and that the quiet room's nodes have not acted on.
func ignores(op room.Op) func(*sample) {
	return func(s *sample) {
		guest := s.good[1].ID
		s.request(room.Change{Op: op, Speaker: guest, By: room.Host}, record.Done, sec(0.01))
		s.quiet.Changes[len(s.quiet.Changes)-1].Event = room.Event{Version: 1000, Op: op, Speaker: guest, By: room.Host}
		s.quiet.Rehearsal = op == room.GoLive
	}
}

func TestBackstage(t *testing.T) {
	expect(t, []planting{
		{"backstage, and in a later part", ignores(room.Backstage), absentFeed},
		{"backstage, and mixed", ignores(room.Backstage), absentStaged},
		{"backstage, and played on stage", ignores(room.Backstage), absentPlayed},
		{"muted video is mixed", ignores(room.MuteVideo), absentStaged},
		{"muted video is played", ignores(room.MuteVideo), absentPlayed},
		{"the sound stops with the video", func(s *sample) {
			ignores(room.MuteVideo)(s)
			unmix(s.quiet, rtc.Audio, during(20, 30), s.good[1])
		}, mixFloor},
		{"a mute of video excuses no camera that never started", func(s *sample) {
			ignores(room.MuteVideo)(s)
			unmix(s.quiet, rtc.Video, always, s.good[1])
			s.good[1].Captured[rtc.Video] = record.Tracks{}[rtc.Video]
		}, mixJoined},
		{"a rehearsal is mixed", ignores(room.GoLive), absentStaged},
		{"a feed starts with its rehearsal", ignores(room.GoLive), liveStarts},
	})
}
