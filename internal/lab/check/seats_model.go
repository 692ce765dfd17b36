package check

import (
	"slices"
	"strings"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/room"
)

// seats is the lab's own model of a room's seats. It is written from the API's documentation and uses none of the
// system's logic, so that a mistake there can't excuse itself here.
type seats struct {
	version     uint64
	sitting     [room.MaxSeats]room.Speaker
	mutes       string // for each speaker number, seated or not, a byte with ownMute and hostsMute; the lab never acts as the operator
	guests      string // for each guest so far, whether the invitation stands
	ended       bool
	firstKicked bool // speaker 1, after handing over
	roles
	staging
}

const (
	invited = "i"
	kicked  = "k"

	ownMute, hostsMute byte = 1, 2
)

func (s seats) mutesOn(who room.Speaker) byte {
	if int(who) < len(s.mutes) {
		return s.mutes[who]
	}
	return 0
}

func (s *seats) setMutes(who room.Speaker, mutes byte) {
	all := append([]byte(s.mutes), make([]byte, who+1)...)
	all[who] = mutes
	s.mutes = strings.TrimRight(string(all), "\x00")
}

// shownMutes returns a speaker's mutes as the API gives them: each by itself, and summed up as muted_by.
func (s seats) shownMutes(who room.Speaker) (room.Mutes, room.Speaker) {
	mutes := s.mutesOn(who)
	return room.Mutes{Self: mutes&ownMute != 0, Host: mutes&hostsMute != 0}, [...]room.Speaker{room.Nobody, who, s.host(), s.host()}[mutes]
}

// sideOf returns the mute that a change sets or lifts.
func sideOf(c room.Change) byte {
	if c.By == c.Speaker {
		return ownMute
	}
	return hostsMute
}

// guest returns a speaker's place in guests.
func (s seats) guest(who room.Speaker) int { return int(who) - int(room.Host) - 1 }

func (s seats) admits(who room.Speaker) bool {
	i := s.guest(who)
	isInvited := i >= 0 && i < len(s.guests) && s.guests[i:i+1] == invited
	return who == room.Host && !s.firstKicked || isInvited
}

func (s seats) seatOf(who room.Speaker) int {
	if who == room.Nobody {
		return -1
	}
	return slices.Index(s.sitting[:], who)
}

// objections returns every reason for which the change may be refused. Without one, it must succeed.
func (s seats) objections(c room.Change) (reasons []record.Outcome) {
	if c.By = s.author(c); c.Timeout != "" {
		c.By = c.Speaker // It may happen whenever they could leave.
	}
	object := func(applies bool, reason record.Outcome) {
		if applies {
			reasons = append(reasons, reason)
		}
	}
	seat, seatedGuests := s.seatOf(c.Speaker), len(others(others(s.sitting[:], room.Nobody), s.host()))
	object(s.ended, record.Ended)
	s.objectToRoles(c, object)
	switch c.Op {
	case room.Join:
		object(!s.admits(c.Speaker), record.NotInvited)
		object(seat >= 0, record.Seated)
		object(c.Speaker != s.host() && seatedGuests == 8, record.Full)
	case room.Kick:
		object(c.Speaker == s.host(), record.Forbidden)
		object(!s.admits(c.Speaker), record.NotInvited)
	case room.Backstage, room.OnStage, room.MuteVideo, room.UnmuteVideo:
		object(!s.admits(c.Speaker), record.NotInvited)
	case room.Leave, room.Mute, room.Unmute:
		object(seat < 0, record.NotSeated)
		mutes, side := s.mutesOn(c.Speaker), sideOf(c)
		outranked, onlyAnothers := mutes&hostsMute != 0 && side == ownMute, mutes != 0 && mutes&side == 0
		object(c.Op == room.Unmute && seat >= 0 && (outranked || onlyAnothers), record.Forbidden)
	}
	return reasons
}

// apply makes a change to which there is no objection, without its side effects.
func (s seats) apply(c room.Change) (seats, room.Event) {
	s.version++
	c.By = s.author(c)
	e := room.Event{Version: s.version, Op: c.Op, Speaker: c.Speaker, By: c.By, Operator: c.Operator, Seat: s.seatOf(c.Speaker)}
	switch c.Op {
	case room.Invite:
		s.guests += invited
		e.Speaker, e.Seat = room.Host+room.Speaker(len(s.guests)), -1
	case room.Join:
		e.Seat, e.Name = slices.Index(s.sitting[:], room.Nobody), s.users[c.Speaker].Name
		if free := slices.Index(s.sitting[1:], room.Nobody); c.Speaker != s.host() && free >= 0 {
			e.Seat = 1 + free
		}
		s.sitting[e.Seat] = c.Speaker
		e.Mutes, _ = s.shownMutes(c.Speaker)
	case room.Mute:
		s.setMutes(c.Speaker, s.mutesOn(c.Speaker)|sideOf(c))
		e.Mutes, _ = s.shownMutes(c.Speaker)
	case room.Unmute:
		s.setMutes(c.Speaker, s.mutesOn(c.Speaker)&^sideOf(c))
		e.Mutes, _ = s.shownMutes(c.Speaker)
	case room.Kick, room.Leave:
		if c.Op == room.Kick && c.Speaker == room.Host {
			s.firstKicked = true
		} else if c.Op == room.Kick {
			i := s.guest(c.Speaker)
			s.guests = s.guests[:i] + kicked + s.guests[i+1:]
		}
		if e.Seat >= 0 {
			s.sitting[e.Seat] = room.Nobody
		}
	case room.End:
		s = seats{version: s.version, ended: true, roles: s.roles, staging: s.staging}
		e.Speaker, e.Seat = room.Nobody, -1
	}
	s.applyToRoles(c, &e)
	s.applyToStaging(c, &e)
	return s, e
}

// step reports whether a request could have had its outcome in this state, and returns the state after it.
//
// A request whose outcome is unknown takes effect if it can. It is also given for ever to do so, so the search
// covers its never doing so by putting it last.
func (s seats) step(c record.Change) (bool, seats) {
	objections := s.objections(c.Change)
	switch {
	case c.Outcome == record.NoCapacity:
		return asksToEnter(c), s
	case len(objections) > 0:
		return c.Outcome == record.Unknown || slices.Contains(objections, c.Outcome), s
	}
	next, events := s.applyWithSideEffects(c.Change)
	return c.Outcome == record.Unknown || c.Outcome == record.Done && c.Event == events[len(events)-1], next
}

// applyWithSideEffects makes a change to which there is no objection. Its own event is the last.
func (s seats) applyWithSideEffects(c room.Change) (_ seats, events []room.Event) {
	for _, each := range append(s.sideEffects(c), c) {
		var event room.Event
		s, event = s.apply(each)
		events = append(events, event)
	}
	return s, events
}

// shows reports whether a snapshot that a speaker was sent is of this state.
func (s seats) shows(snapshot *room.Seats) bool {
	for i, seat := range snapshot.Seat {
		if mutes, by := s.shownMutes(s.sitting[i]); seat.Speaker != s.sitting[i] || seat.MutedBy != by || seat.Mutes != mutes {
			return false
		}
	}
	return snapshot.Ended == s.ended && s.showsRoles(snapshot) && s.showsStaging(snapshot)
}
