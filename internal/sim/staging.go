package sim

import (
	"slices"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

// staged draws whether a run of the family Staging does something. It draws nothing in another.
func (c *cell) staged(chance float64) bool { return c.trouble == Staging && c.chance(chance) }

// restage asks for one of the changes that only the family Staging has. A guest's own is refused.
func (s *show) restage(who room.Speaker) {
	ops := []room.Op{room.Backstage, room.OnStage, room.OnStage, room.MuteVideo, room.UnmuteVideo, room.GoLive}
	s.change(pick(s.cell.world, ops), who, pick(s.cell.world, []room.Speaker{room.Host, room.Host, room.Host, who}))
}

// checkRehearsal checks that a head says whether its room is rehearsing, and that no mixer has touched it if so.
func (s *show) checkRehearsal(h *feed.Head) {
	if rehearses := s.seats().Rehearsal; h.Rehearsal != rehearses || rehearses && h.Epoch != 0 {
		s.cell.breach(Absent, "room %s rehearses: %v, and has the head %+v", s.id, rehearses, *h)
	}
}

// witnessNoRecording checks that only a room that has ended without going live loses its head.
func (s *show) witnessNoRecording() {
	if seats := s.seats(); !seats.Rehearsal || !seats.Ended || len(s.parts) > 0 {
		s.cell.breach(Saved, "room %s has lost its recording", s.id)
	}
	s.head = feed.Head{Ended: true}
}

// checkVideoMute checks that a picture was not captured under a mute of the video, and is in no part that follows one.
func (s *show) checkVideoMute(k *cut, f *frame) {
	mutedIn := func(v version) bool { return slices.Contains(v.VideoMuted, f.speaker.id) }
	since := s.versions[s.versionAt(f.captured) : s.versionAt(max(f.captured, k.At))+1]
	if f.kind == media.Video && slices.ContainsFunc(since, mutedIn) {
		s.cell.breach(Absent, "room %s: speaker %d's muted video of %v is in part %d", s.id, f.speaker.id, f.captured.Sub(startTime), k.Part)
	}
}
