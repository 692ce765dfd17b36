package room

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// The changes of a speaker's role. A role belongs to the room's state, and never to a token, so it ends at its place in the order.
const (
	Promote  Op = "promote"   // makes an invited guest a moderator
	Demote   Op = "demote"    // makes them a plain guest again
	HandOver Op = "hand_over" // makes an invited guest the host, and the host a plain guest; nobody changes seats
)

// MaxModerators bounds a room's moderators.
const MaxModerators = 16

// Why a change is refused to a role.
var (
	ErrProtected = errors.New("a moderator may not do that to the host, or to a moderator")
	ErrIsHost    = errors.New("that speaker is the host")
	ErrNoSecret  = errors.New("that guest has only a link of which a host may have a copy, and no browser or app of theirs is connected " +
		"to tell them from the copy; have them take a seat, with a client's name in its join and offers, and ask again. " +
		"Or have the operator give them a token of their own first")
	ErrModerators = fmt.Errorf("the room has %d moderators, which is the most; demote one", MaxModerators)
)

// A Moderator is an invited guest, seated or not, who has [RankModerator].
type Moderator struct {
	Speaker Speaker `json:"speaker"`
	User    User    `json:"user,omitzero" required:"false"`
}

// HostNow returns who has the host's role. That is [Host] until it is handed over.
func (s *Seats) HostNow() Speaker { return cmp.Or(s.Host, Host) }

// Moderates reports whether who is the host or a moderator.
func (s *Seats) Moderates(who Speaker) bool { return who == s.HostNow() || s.moderator(who) >= 0 }

func (s *Seats) moderator(who Speaker) int {
	return slices.IndexFunc(s.Moderators, func(m Moderator) bool { return m.Speaker == who })
}

// permit lets the cell make the change that a reason stands for, and anyone else those of their rank.
func (s *Seats) permit(c Change) error {
	switch {
	case s.Ended:
		return ErrEnded
	case !validName(c.Name):
		return ErrBadName
	case c.Timeout == "":
		return s.checkRank(&c)
	case c.By != Nobody || c.Timeout != reasons[c.Op]:
		return ErrForbidden
	}
	return nil
}

// protects reports whether c is about the host or about another moderator, as any of the speakers that their user is.
func (s *Seats) protects(c *Change) bool {
	if c.Speaker == c.By && c.Op != Kick {
		return false
	}
	isModerator := slices.ContainsFunc(s.Moderators, func(m Moderator) bool { return m.User.ID == c.User.ID })
	return s.Moderates(c.Speaker) || c.User.ID != "" && (c.User.ID == s.HostUser.ID || isModerator)
}

// checkGuest returns why who is not an invited guest, or nil.
func (s *Seats) checkGuest(who Speaker) error {
	switch {
	case who == s.HostNow():
		return ErrIsHost
	case s.asker(who) >= 0:
		return ErrWaiting
	case !s.Admits(who):
		return ErrNotInvited
	}
	return nil
}

// promote succeeds for a moderator too, and demote for a plain guest: whoever asked has what they wanted.
func (s *Seats) promote(who Speaker, u User) error {
	switch err := s.checkGuest(who); {
	case err != nil || s.Moderates(who):
		return err
	case len(s.Moderators) == MaxModerators:
		return ErrModerators
	}
	s.Moderators = slices.Concat(s.Moderators, []Moderator{{who, u}})
	return nil
}

func (s *Seats) demote(who Speaker) {
	s.Moderators = withoutAny(s.Moderators, func(m Moderator) bool { return m.Speaker == who })
}

// handOver changes no seat's speaker, and nobody's time on air.
func (s *Seats) handOver(to Speaker, u User) error {
	if err := s.checkGuest(to); err != nil {
		return err
	}
	if s.Find(to) < 0 && s.Taken() == MaxSeats { // No seat could be kept for them.
		return ErrFull
	}
	s.demote(to)
	s.Invited = slices.Concat(without(s.Invited, slices.Index(s.Invited, to)), []Speaker{s.HostNow()})
	s.Host, s.HostUser, s.Identities.GuestsAtHandOver = to, u, s.Guests

	// The host's mute of the new host becomes their own. They can then lift it, and do not go on air unawares.
	inherit := func(m Mutes) Mutes { return Mutes{Self: m.Self || m.Host, Operator: m.Operator} }
	s.keepMutes(to, inherit(s.takeMutes(to)))
	if i := s.Find(to); i >= 0 {
		s.Seat[i].setMutes(inherit(s.Seat[i].Mutes))
	}
	return nil
}

// noteHostsSeat updates [Identities.HostLacksSeat] after one change.
func (s *Seats) noteHostsSeat(earlier *Seats) {
	noneWasLeft := earlier.Identities.HostLacksSeat || earlier.Find(earlier.HostNow()) >= 0
	s.Identities.HostLacksSeat = noneWasLeft && s.Find(s.HostNow()) < 0 && s.Taken() >= earlier.Taken()
}

// creditMutes names the present host in the MutedBy of each seat that the host's or the operator's side has muted.
func (s *Seats) creditMutes() {
	for i := range s.Seat {
		if s.Seat[i].Mutes.imposed() {
			s.Seat[i].MutedBy = s.HostNow()
		}
	}
}

// freeSeat returns the seat for a speaker who joins, or -1. One seat is always kept for the host, who takes the lowest.
// A guest takes seat 0 only if no other is free, which can be so once the host's role has been handed over.
func (s *Seats) freeSeat(who Speaker) int {
	free := func(seat Seat) bool { return seat.Speaker == Nobody }
	switch {
	case who == s.HostNow():
		return slices.IndexFunc(s.Seat[:], free)
	case count(s.Seat[:], func(seat Seat) bool { return !free(seat) && seat.Speaker != s.HostNow() }) >= Slots:
		return -1
	}
	return 1 + slices.IndexFunc(s.Seat[1:], free)
}
