package sim

import (
	"fmt"
	"slices"

	"kiteline.dev/kiteline/internal/control"
	"kiteline.dev/kiteline/internal/room"
)

// someUser returns one of a few users, so that one is often several speakers. Outside [Moderation] everybody is anonymous.
func (c *cell) someUser() room.User {
	if !c.moderated {
		return room.User{}
	}
	n := c.IntN(5)
	return room.User{ID: fmt.Sprint("user-", n), Name: fmt.Sprint("User ", n)}
}

// host returns who has the host's role, as the ledger has it.
func (s *show) host() room.Speaker {
	if s.versions == nil {
		return room.Host
	}
	return s.seats().HostNow()
}

// inCharge returns who makes a change that takes the host. In a moderated room
// that is mostly the host, and otherwise someone who may have lost a role, or be about to get one.
func (s *show) inCharge() room.Speaker {
	switch c := s.cell; {
	case !c.moderated || c.chance(0.6):
		return s.host()
	case len(s.seats().Moderators) > 0 && c.chance(0.7):
		return pick(c.world, s.seats().Moderators).Speaker
	}
	return pick(s.cell.world, append([]room.Speaker{room.Host}, s.guests...))
}

// moderate asks for a change of who's role, or of the room's bans or metadata.
func (s *show) moderate(who room.Speaker) {
	c := s.cell
	change := pick(c.world, []room.Change{
		{Op: room.BanUser, Speaker: who},
		{Op: room.BanUser, User: room.User{ID: c.someUser().ID}},
		{Op: room.UnbanUser, User: room.User{ID: c.someUser().ID}},
		{Op: room.Promote, Speaker: who},
		{Op: room.Demote, Speaker: who},
		{Op: room.HandOver, Speaker: who},
		{Op: room.SetMetadata, Metadata: fmt.Sprint(len(s.asks))},
	})
	change.By = s.inCharge()
	s.ask(control.Request{Change: change}, func(r *control.Request) {
		if r.Event.Op == room.BanUser && !c.healed {
			s.invite()
		}
	})
}

// checkModeration checks the room's latest event against the roles and the bans that its earlier events have left.
func (s *show) checkModeration() {
	host, moderators, banned, users := room.Host, map[room.Speaker]bool{}, map[string]bool{}, map[room.Speaker]string{}
	users[host] = s.versions[0].HostUser.ID
	var entitled bool
	for _, v := range s.versions[1:] {
		e := v.event
		own := e.By == e.Speaker && slices.Contains([]room.Op{room.Join, room.Leave, room.Mute, room.Unmute}, e.Op)
		moderates := moderators[e.By] && e.Speaker != host && !moderators[e.Speaker] &&
			slices.Contains([]room.Op{room.Kick, room.Mute, room.Unmute, room.BanUser, room.UnbanUser}, e.Op)
		switch entitled = e.By == host || own || moderates; e.Op {
		case room.Invite:
			users[e.Speaker] = e.User.ID
		case room.Kick:
			delete(users, e.Speaker)
			delete(moderators, e.Speaker)
		case room.Promote, room.Demote:
			moderators[e.Speaker] = e.Op == room.Promote
		case room.HandOver:
			host, moderators[e.Speaker] = e.Speaker, false
		case room.BanUser, room.UnbanUser:
			banned[e.User.ID] = e.Op == room.BanUser
		default:
		}
	}
	if !entitled {
		s.cell.breach(SeatOrder, "room %s: %+v was made without the role for it", s.id, s.seats().event)
	}
	for who := room.Host; who <= room.Host+room.Speaker(s.seats().Guests); who++ {
		if banned[users[who]] {
			s.cell.breach(SeatOrder, "room %s: %s is banned, and is speaker %d", s.id, users[who], who)
		}
	}
}

// leadsTo reports whether an event is part of the same change as the next, whose answer then stands for both.
func leadsTo(e, next room.Event) bool {
	inBan := e.Reason == room.Banned && (next.Reason == room.Banned || next.Op == room.BanUser)
	inDemotion := e.Op == room.Demote && next.Op == room.Demote
	return e.User.ID == next.User.ID && e.By == next.By && (inBan || inDemotion)
}
