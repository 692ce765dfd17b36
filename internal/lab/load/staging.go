package load

import (
	"context"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/room"
)

// viaBackstage draws whether a new guest is invited straight to backstage.
func (s *show) viaBackstage() bool { return s.venue.group.SeatOps.Stage > 0 && s.draw.IntN(3) == 0 }

// restage moves a seated speaker to or from backstage, or mutes or unmutes their video.
// Its rival is the opposite change, by the host or by that speaker.
func (s *show) restage(ctx context.Context, racing bool) {
	var choices []room.Change
	for _, seat := range s.seats.Seat {
		ops := []room.Op{room.Backstage, room.MuteVideo}
		if seat.Backstage { // Lifts are likelier, so that most speakers stay in the feed.
			ops = []room.Op{room.OnStage, room.OnStage, room.OnStage, room.MuteVideo}
		}
		if seat.VideoMuted {
			ops = append(ops[:len(ops)-1], room.UnmuteVideo, room.UnmuteVideo, room.UnmuteVideo)
		}
		for i := 0; i < len(ops) && s.people[seat.Speaker] != nil; i++ {
			choices = append(choices, room.Change{Op: ops[i], Speaker: seat.Speaker, By: s.seats.HostNow()})
		}
	}
	if len(choices) == 0 {
		return
	}
	changes := []room.Change{choices[s.draw.IntN(len(choices))]}
	if c := changes[0]; racing {
		opposites := map[room.Op]room.Op{
			room.Backstage: room.OnStage, room.OnStage: room.Backstage, room.MuteVideo: room.UnmuteVideo, room.UnmuteVideo: room.MuteVideo,
		}
		changes = append(changes, room.Change{Op: opposites[c.Op], Speaker: c.Speaker, By: []room.Speaker{c.By, c.Speaker}[s.draw.IntN(2)]})
	}
	s.change(ctx, changes...)
}

// rehearse changes the seats for the group's rehearsal, if it has one, and then goes live: at the latest at a time.
func (s *show) rehearse(ctx context.Context, latest record.Time) {
	live := min(s.clock.Now()+about(s.venue.group.Rehearsal, seeded(s.job.Scenario.Seed, s.record.Name+" rehearsal")), latest)
	if at := s.venue.group.LiveAt; at != nil {
		live = min(*at, latest)
	}
	s.churn(ctx, live)
	s.clock.Reach(ctx, live)
	s.change(ctx, room.Change{Op: room.GoLive, By: s.seats.HostNow()})
}
