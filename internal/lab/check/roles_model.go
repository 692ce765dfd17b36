package check

import (
	"cmp"
	"maps"
	"slices"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/room"
)

// roles is the part of the model of [seats] that docs/guides/users.md describes. Its maps and lists are copied before each change.
type roles struct {
	handedTo   room.Speaker
	moderators []room.Speaker // in the order of their promotions
	users      map[room.Speaker]room.User
	banned     []string
	metadata   string
}

// The documented limits.
const mostModerators, mostPerUser, mostBans = 16, 16, 1000

// newSeats returns the model of a room that has just been opened.
func newSeats(r *record.Room) seats {
	return seats{roles: roles{users: map[room.Speaker]room.User{room.Host: r.Host}}, staging: staging{rehearsal: r.Rehearsal}}
}

func (r roles) host() room.Speaker { return cmp.Or(r.handedTo, room.Host) }

// author returns the speaker in whose name a change is made. The operator acts as whoever is the host by then.
func (r roles) author(c room.Change) room.Speaker {
	if c.Operator {
		return r.host()
	}
	return c.By
}

func (r roles) isModerator(who room.Speaker) bool { return slices.Contains(r.moderators, who) }

func others[T comparable](list []T, one T) []T {
	return slices.DeleteFunc(slices.Clone(list), func(each T) bool { return each == one })
}

// subject returns the id of the user whom a change is about.
func (r roles) subject(c room.Change) string { return cmp.Or(c.User.ID, r.users[c.Speaker].ID) }

// speakersOf returns the host and the invited guests who are one user, oldest first.
func (s seats) speakersOf(user string) []room.Speaker {
	another := func(who room.Speaker) bool { return user == "" || s.users[who].ID != user || !s.admits(who) }
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.users)), another)
}

// entitled reports whether the caller's role allows a change.
func (s seats) entitled(c room.Change) bool {
	if c.By == s.host() || c.By == c.Speaker && slices.Contains([]room.Op{room.Join, room.Leave, room.Mute, room.Unmute}, c.Op) {
		return true
	}
	hasRole := func(who room.Speaker) bool { return who == s.host() || s.isModerator(who) }
	protected := hasRole(c.Speaker) || slices.ContainsFunc(s.speakersOf(s.subject(c)), hasRole)
	theirs := append([]room.Op{room.Kick, room.Mute, room.Unmute, room.BanUser, room.UnbanUser}, stageOps...)
	return s.isModerator(c.By) && (movesSelf(c) || !protected && slices.Contains(theirs, c.Op))
}

// objectToRoles adds the objections that follow from users, roles and bans.
func (s seats) objectToRoles(c room.Change, object func(bool, record.Outcome)) {
	user := s.subject(c)
	object(!s.admits(c.By), record.NotInvited)
	object(!s.entitled(c), record.Forbidden)
	switch c.Op {
	case room.Join:
		object(c.By != c.Speaker && user != "" && !c.Operator, record.Forbidden)
	case room.Invite:
		object(slices.Contains(s.banned, user), record.Banned)
		object(len(s.speakersOf(user)) == mostPerUser || c.Moderator && len(s.moderators) == mostModerators, record.Full)
	case room.Promote, room.Demote, room.HandOver:
		object(c.Speaker == s.host(), record.Forbidden)
		object(!s.admits(c.Speaker), record.NotInvited)
		object(c.Op == room.Promote && !s.isModerator(c.Speaker) && len(s.moderators) == mostModerators, record.Full)
		object(c.Op == room.HandOver && s.seatOf(c.Speaker) < 0 && !slices.Contains(s.sitting[:], room.Nobody), record.Full)
	case room.BanUser:
		object(user == s.users[s.host()].ID, record.Forbidden)
		object(!slices.Contains(s.banned, user) && len(s.banned) == mostBans, record.Full)
	}
}

// applyToRoles makes what a change does to users, roles and bans, and adds them to its event.
func (s *seats) applyToRoles(c room.Change, e *room.Event) {
	if c.Op == room.Invite && c.User.ID != "" {
		s.users = maps.Clone(s.users)
		s.users[e.Speaker] = c.User
	}
	e.User, e.Actor, e.Moderator = s.users[e.Speaker], s.users[c.By], c.Moderator
	if e.Actor.Metadata = ""; !slices.Contains([]room.Op{room.Invite, room.Join, room.Promote, room.HandOver}, c.Op) {
		e.User.Metadata = ""
	}
	if c.Operator {
		e.Actor = room.User{}
	}
	if e.Reason = c.Timeout; c.Banned {
		e.Reason = room.Banned
	}
	if (c.Op == room.Promote || c.Moderator) && !s.isModerator(e.Speaker) {
		s.moderators = append(slices.Clone(s.moderators), e.Speaker)
	}
	switch c.Op {
	case room.Demote, room.Kick:
		s.moderators = others(s.moderators, c.Speaker)
	case room.HandOver:
		if s.handedTo, s.moderators = c.Speaker, others(s.moderators, c.Speaker); s.mutesOn(c.Speaker) != 0 {
			s.setMutes(c.Speaker, ownMute)
		}
	case room.BanUser:
		e.User, s.banned = c.User, append(others(s.banned, c.User.ID), c.User.ID)
	case room.UnbanUser:
		e.User, s.banned = c.User, others(s.banned, c.User.ID)
	case room.SetMetadata:
		e.Metadata, s.metadata = c.Metadata, c.Metadata
	case room.End:
		s.moderators = nil
	}
}

// sideEffects returns the changes that come just before c, as part of it: a ban's kicks, or the demotions of the user's other moderators.
func (s seats) sideEffects(c room.Change) (changes []room.Change) {
	for _, who := range s.speakersOf(s.subject(c)) {
		switch {
		case c.Op == room.BanUser:
			changes = append(changes, room.Change{Op: room.Kick, Speaker: who, By: c.By, Banned: true})
		case c.Op == room.Demote && who != c.Speaker && s.isModerator(who):
			changes = append(changes, room.Change{Op: room.Demote, Speaker: who, By: c.By})
		}
	}
	return changes
}

// withSideEffects returns the changes that took effect, each after its side effects. Those were asked for and acknowledged with it.
func withSideEffects(s seats, done []record.Change) (all []record.Change) {
	for _, c := range done {
		if len(s.objections(c.Change)) == 0 { // Otherwise some change is known to nobody, or the history is not linearizable.
			effects := s.sideEffects(c.Change)
			for i, effect := range effects {
				implied := record.Change{Request: c.Request, Change: effect}
				s, implied.Event = s.apply(effect)
				implied.Event.Version = c.Event.Version - uint64(len(effects)-i)
				all = append(all, implied)
			}
			s, _ = s.apply(c.Change)
		}
		all = append(all, c)
	}
	return all
}

// showsRoles reports whether a snapshot has this state's users, roles and metadata.
func (s seats) showsRoles(snapshot *room.Seats) bool {
	wrongUser := func(seat room.Seat) bool { return seat.User != s.users[seat.Speaker] }
	sameModerator := func(m room.Moderator, who room.Speaker) bool { return m.Speaker == who && m.User == s.users[who] }
	sameHost := snapshot.Host == s.handedTo && snapshot.HostUser == s.users[s.host()]
	return sameHost && snapshot.Metadata == s.metadata &&
		!slices.ContainsFunc(snapshot.Seat[:], wrongUser) && slices.EqualFunc(snapshot.Moderators, s.moderators, sameModerator)
}
