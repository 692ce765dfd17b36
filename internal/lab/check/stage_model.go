package check

import (
	"slices"

	"kiteline.dev/kiteline/internal/room"
)

// staging is the part of the model of [seats] that docs/guides/backstage.md describes. Its lists are copied before each change.
type staging struct {
	rehearsal             bool
	backstage, videoMuted []room.Speaker // seated or not
}

var stageOps = []room.Op{room.Backstage, room.OnStage, room.MuteVideo, room.UnmuteVideo}

func (s staging) staged(who room.Speaker) room.Staged {
	return room.Staged{Backstage: slices.Contains(s.backstage, who), VideoMuted: slices.Contains(s.videoMuted, who)}
}

// movesSelf reports whether a change takes its own caller to or from backstage, which a moderator may.
func movesSelf(c room.Change) bool {
	return c.By == c.Speaker && (c.Op == room.Backstage || c.Op == room.OnStage)
}

// applyToStaging makes what a change does to the stage, and adds that to its event.
func (s *staging) applyToStaging(c room.Change, e *room.Event) {
	switch who := e.Speaker; {
	case c.Op == room.Backstage, c.Op == room.Invite && c.Backstage:
		s.backstage, e.Backstage = append(others(s.backstage, who), who), c.Op == room.Invite
	case c.Op == room.OnStage:
		s.backstage = others(s.backstage, who)
	case c.Op == room.MuteVideo:
		s.videoMuted = append(others(s.videoMuted, who), who)
	case c.Op == room.UnmuteVideo:
		s.videoMuted = others(s.videoMuted, who)
	case c.Op == room.Join:
		e.Staged = s.staged(who)
	case c.Op == room.GoLive:
		s.rehearsal = false
	}
}

// showsStaging reports whether a snapshot has this state's stage.
func (s staging) showsStaging(snapshot *room.Seats) bool {
	return snapshot.Rehearsal == s.rehearsal && !slices.ContainsFunc(snapshot.Seat[:], func(seat room.Seat) bool {
		return seat.Speaker != room.Nobody && (seat.Staged != s.staged(seat.Speaker) || seat.Rehearsal != s.rehearsal)
	})
}
