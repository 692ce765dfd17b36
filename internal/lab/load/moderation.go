package load

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"kiteline.dev/kiteline/internal/room"
)

// newUser returns a user whom the room has not had, with as much metadata as one may have.
// In a group that is not moderated, everybody is anonymous.
func (s *show) newUser() room.User {
	if s.venue.group.SeatOps.Moderate == 0 {
		return room.User{}
	}
	n := s.draw.Uint32()
	return room.User{ID: fmt.Sprint("user-", n), Name: fmt.Sprint("User ", n), Metadata: s.text(room.MaxUserMetadata)}
}

func (s *show) text(size int) string {
	return strings.Repeat(fmt.Sprintf("%08x", s.draw.Uint32()), size/8)
}

// moderate plays one of a few short scenes with a seated guest. If racing is set, a role or a ban
// changes at the same moment as a request that depends on it. Otherwise that request comes second, and must be refused.
func (s *show) moderate(ctx context.Context, racing bool) {
	kick, ok := target(s.seats, room.Kick, s.draw)
	if !ok {
		return
	}
	host, guest := kick.By, kick.Speaker
	play := func(first, second room.Change) {
		if racing {
			s.change(ctx, first, second)
		} else {
			s.change(ctx, first)
			s.change(ctx, second)
		}
	}
	switch s.draw.IntN(4) {
	case 0:
		play(room.Change{Op: room.HandOver, Speaker: guest, By: host},
			room.Change{Op: room.SetMetadata, By: host, Metadata: s.text(room.MaxRoomMetadata)})
	case 1:
		if mod, ok := s.someModerator(ctx); ok {
			play(room.Change{Op: room.Demote, Speaker: mod, By: host}, room.Change{Op: room.Mute, Speaker: guest, By: mod})
		}
	case 2:
		s.change(ctx, room.Change{Op: room.Promote, Speaker: guest, By: host}, room.Change{Op: room.Mute, Speaker: host, By: guest})
		s.change(ctx, room.Change{Op: room.SetMetadata, By: host, Metadata: s.text(room.MaxRoomMetadata)})
	default:
		s.ban(ctx, s.seats.Seat[s.seats.Find(guest)].User, play)
	}
}

// ban bans a seated user who has a second invitation, and gives their seat to someone else, or to them after an unban.
func (s *show) ban(ctx context.Context, user room.User, play func(first, second room.Change)) {
	mod, ok := s.someModerator(ctx)
	join, invited := s.inviteAs(ctx, user, false)
	if !ok || !invited {
		return
	}
	if slices.ContainsFunc(s.seats.Moderators, func(m room.Moderator) bool { return m.User.ID == user.ID }) {
		mod = s.seats.HostNow()
	}
	play(room.Change{Op: room.BanUser, User: room.User{ID: user.ID}, By: mod}, join)
	if s.draw.IntN(2) == 0 {
		s.change(ctx, room.Change{Op: room.UnbanUser, User: room.User{ID: user.ID}, By: mod})
	}
	if join, ok = s.inviteAs(ctx, user, false); !ok {
		join, ok = s.invite(ctx)
	}
	if ok {
		s.change(ctx, join)
	}
}

// someModerator returns one of the room's moderators. If it has none, it invites one, who takes no seat.
func (s *show) someModerator(ctx context.Context) (room.Speaker, bool) {
	if all := s.seats.Moderators; len(all) > 0 {
		return all[s.draw.IntN(len(all))].Speaker, true
	}
	join, ok := s.inviteAs(ctx, s.newUser(), true)
	return join.Speaker, ok
}
