package room

import (
	"cmp"
	"errors"
)

// This file is the one table of who may do what. The order of changes, the API's routes and the RTMP ingest all go by it.
// docs/operations/security.md has the same table for people, and tests hold the two together.

// A Rank is what someone is to a room. Each may do all that the ranks below it may.
type Rank int

// The ranks, from the lowest.
const (
	RankViewer    Rank = iota + 1
	RankGuest          // invited, or asking for a seat
	RankModerator      // acts on others only if they are plain guests
	RankHost
	RankOperator
	rankNobody
)

var rankNames = [...]string{"stranger", "audience", "guest", "moderator", "host", "operator", "nobody"}

func (r Rank) String() string { return rankNames[r] }

// The acts that take a power, but are no change in a room's order.
const (
	Attend      Op = "attend"       // see and follow the room, and connect one's own seat
	SeeBans     Op = "see_bans"     // list the banned users
	SpeakFor    Op = "speak_for"    // get a speaker's token or stream key
	NameUser    Op = "name_user"    // say which user the holder of a new invitation or audience token is
	AdmitViewer Op = "admit_viewer" // get a viewer's token
	ReadTracks  Op = "read_tracks"  // list and download the speakers' tracks
	Operate     Op = "operate"      // open and list rooms, delete recordings, and run nodes and cells

	SeeInvitations Op = "see_invitations" // list the invited guests
)

// A power has the lowest rank that may do something to each kind of subject.
type power struct {
	any Rank
	// own is for the caller's own speaker, and users for another speaker who has a user. Either is 0 if it is the same as any.
	own, users Rank
}

var (
	hosts      = power{any: RankHost}
	moderators = power{any: RankModerator}
	personal   = power{own: RankGuest, any: rankNobody}
)

var powers = map[Op]power{
	Ask:    {own: RankViewer, any: RankHost}, // A guest's ask would give them a second token, which would outlive a kick.
	Attend: {any: RankGuest},

	Rename: personal, MicOn: personal, MicOff: personal, CameraOn: personal, ScreenOn: personal, VideoOff: personal,

	Join:   {own: RankGuest, any: RankHost, users: RankOperator},
	Leave:  {own: RankGuest, any: RankHost},
	Mute:   {own: RankGuest, any: RankModerator},
	Unmute: {own: RankGuest, any: RankModerator},

	Accept: moderators, Kick: moderators, BanUser: moderators, UnbanUser: moderators, SeeBans: moderators,
	Backstage: moderators, OnStage: moderators, MuteVideo: moderators, UnmuteVideo: moderators, SeeInvitations: moderators,

	Invite: hosts, Promote: hosts, Demote: hosts, HandOver: hosts, GoLive: hosts, End: hosts,
	Spotlight: hosts, SetLayout: hosts, SetMetadata: hosts, SendMessage: hosts, Restream: hosts, AdmitViewer: hosts, ReadTracks: hosts,
	SpeakFor: {any: RankHost, users: RankOperator},
	NameUser: {own: RankHost, any: RankOperator}, // Whoever names the user gets the token, and could be seated with it.

	Operate: {any: RankOperator},
}

// ErrUsersOwn is why a host may not act in the name of one of the application's users.
var ErrUsersOwn = errors.New("that speaker has a user, so only the operator can seat them, or make their token or stream key")

// ErrAnotherUser is why a host may not say who somebody else is.
var ErrAnotherUser = errors.New("only the operator can name a user other than the caller's own; use the operator's token, or send no user")

// AllowNaming returns why someone who is the user own, and has at most a rank, may not get a token that names another, or nil.
func AllowNaming(rank Rank, own, named User) error {
	needed := powers[NameUser].any
	if named == own {
		needed = powers[NameUser].own
	}
	if named.ID != "" && rank < needed {
		return ErrAnotherUser
	}
	return nil
}

// LowestRank returns the lowest that may do op to anybody at all.
func (op Op) LowestRank() Rank { return cmp.Or(powers[op].own, powers[op].any, rankNobody) }

// RankOf returns the rank of a speaker, or of the viewer Nobody. A speaker whom the room does not know has 0.
func (s *Seats) RankOf(who Speaker) Rank {
	switch {
	case who == Nobody:
		return RankViewer
	case who == s.HostNow():
		return RankHost
	case s.Moderates(who):
		return RankModerator
	case s.Knows(who):
		return RankGuest
	}
	return 0
}

// Allow returns why c.By may not do c.Op to c.Speaker, or nil.
func (s *Seats) Allow(c Change) error { return cmp.Or(s.checkRank(&c), s.checkUser(&c)) }

func (s *Seats) rankBehind(c *Change) Rank {
	if c.Operator && c.By != Nobody {
		return RankOperator
	}
	return s.RankOf(c.By)
}

// checkRank applies the table's columns own and any.
func (s *Seats) checkRank(c *Change) error {
	rank, needed, own := s.rankBehind(c), cmp.Or(powers[c.Op].any, RankHost), c.Speaker == c.By
	if c.Op == Ask {
		own = c.By == Nobody // An ask's speaker is always a new one.
	}
	if own {
		needed = cmp.Or(powers[c.Op].own, needed)
	}
	switch {
	case rank < min(needed, RankGuest):
		return ErrNotInvited // No record is kept of this refusal, so it must not depend on a ban, which can begin and end.
	case needed == rankNobody:
		return ErrNotOwn
	case rank < needed:
		return ErrForbidden
	case rank == RankModerator && needed == RankModerator && s.protects(c):
		return ErrProtected
	}
	return nil
}

// checkUser applies the column users. A host would otherwise be seated and recorded as that user, and have any role that they get later.
func (s *Seats) checkUser(c *Change) error {
	if c.Speaker != c.By && s.rankBehind(c) < powers[c.Op].users && s.Knows(c.Speaker) && s.HasUser(c.Speaker) {
		return ErrUsersOwn
	}
	return nil
}
