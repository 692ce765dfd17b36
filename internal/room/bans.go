package room

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// The changes that are about a user, and not about one speaker.
const (
	BanUser   Op = "ban"   // refuses the user from now on; [Seats.Decide] first kicks each speaker that they are
	UnbanUser Op = "unban" // lets them ask and be invited again; their kicked speakers stay kicked
)

// Banned is the reason of a kick that is part of a ban.
const Banned Reason = "banned"

// MaxBans bounds the users whom a room bans at once.
const MaxBans = 1000

// Why a ban, or a banned user, is refused.
var (
	ErrBanned       = errors.New("that user is banned from the room")
	ErrBanHost      = errors.New("the host cannot be banned; hand the role over first")
	ErrAnonymous    = errors.New("that speaker has no user to ban; kick them instead")
	ErrOperatorsBan = errors.New("the operator has banned that user, and only the operator may lift that")
	ErrBans         = fmt.Errorf("%d users are banned, which is the most; unban one, or kick instead", MaxBans)
)

// A Ban keeps one user out of a room.
type Ban struct {
	Key      UserKey `json:"k"`
	Version  uint64  `json:"v"` // of the change, whose [Detail] has the user's id
	Operator bool    `json:"operator,omitempty"`
}

// Bans reports whether the user with that id is banned.
func (s *Seats) Bans(id string) bool { return s.ban(id) >= 0 }

// Banned returns the users who are banned.
func (s *Seats) Banned() (users []UserKey) {
	for _, b := range s.Identities.Bans {
		users = append(users, b.Key)
	}
	return users
}

func (s *Seats) ban(id string) int {
	if id == "" || len(s.Identities.Bans) == 0 {
		return -1
	}
	key := KeyOf(id)
	return slices.IndexFunc(s.Identities.Bans, func(b Ban) bool { return b.Key == key })
}

// Stranger returns the refusal for a speaker whom the room does not know, and whose token names u.
func (s *Seats) Stranger(u User) error {
	if s.Bans(u.ID) {
		return ErrBanned
	}
	return ErrNotInvited
}

// nameOfUser returns what the room calls a user: the name in their seat, or else that of their invitation or their ask.
func (s *Seats) nameOfUser(id string, d Details) string {
	var seated, invited, asking string
	for _, who := range s.speakersOf(id) {
		if i := s.Find(who); i >= 0 {
			seated = cmp.Or(seated, s.Seat[i].Name)
		} else if i := s.asker(who); i >= 0 {
			asking = cmp.Or(asking, s.Asking[i].Name)
		}
		invited = cmp.Or(invited, d.User(who).Name)
	}
	return cmp.Or(seated, invited, asking)
}

// changeBan makes a ban or an unban. Each succeeds if it has nothing to change.
func (s *Seats) changeBan(e *Event) error {
	i, bans := s.ban(e.User.ID), &s.Identities.Bans
	byOperator := i >= 0 && (*bans)[i].Operator
	switch {
	case e.User.ID == "":
		return ErrBadUser
	case e.Op == UnbanUser && byOperator && !e.Operator:
		return ErrOperatorsBan
	case e.Op == BanUser && e.User.ID == s.HostUser.ID:
		return ErrBanHost
	case e.Op == BanUser && i < 0 && len(*bans) == MaxBans:
		return ErrBans
	}
	key := KeyOf(e.User.ID)
	if *bans = withoutAny(*bans, func(b Ban) bool { return b.Key == key }); e.Op == BanUser {
		*bans = slices.Concat(*bans, []Ban{{key, e.Version, byOperator || e.Operator}})
	}
	return nil
}
