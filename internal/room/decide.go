package room

import (
	"cmp"
	"slices"
)

// A Decision is the outcome of a change that a client has asked for.
type Decision struct {
	// Seats is the record to store. It has nobody's metadata.
	Seats Seats
	// Details are those that it was decided with, and any that the change has brought.
	Details Details
	// Event is the answer: the last of the events that the change has made.
	Event Event
}

// Decide is [Seats.Apply] for whoever writes the room's record. The details must have the users of c.Speaker and c.By.
//
// One change may make several events, all or none. An ask may first displace another, whose asker leaves. A ban first
// kicks each speaker that its user is, so it has all that a kick has. A demotion covers each moderator that its user is.
// A hand-over first removes the restreams that the host has added, and demotes the moderators who cannot be told from the host.
func (s Seats) Decide(c Change, d Details) (Decision, error) {
	if s.HasUser(c.By) {
		c.Actor = d.User(c.By)
	}
	withUser := func(c Change) Change {
		if c.Speaker != Nobody && c.Op != Invite && c.Op != Ask {
			c.User = d.User(c.Speaker)
		}
		return c
	}
	steps, err := s.steps(withUser(c))
	next := Decision{Seats: s}
	for i := 0; i < len(steps) && err == nil; i++ {
		next.Seats, next.Event, err = next.Seats.Apply(withUser(steps[i]))
	}
	if err == nil { // Apply leaves these out, since a copy that follows the events must take whatever any build has allowed.
		err = cmp.Or(s.checkUser(&c), s.checkName(&next.Event))
	}
	if err != nil {
		return Decision{Seats: s, Details: d}, err
	}
	next.Seats.noteHostName(&next.Event)
	if next.Event.User.Metadata != "" {
		next.Seats.setUserMetadata(func(Speaker) string { return "" })
	}
	next.Seats.Metadata, next.Details = "", d.with(&next.Event)
	if e := &next.Event; e.Op == BanUser {
		next.Details[DetailKey{Version: e.Version}] = Detail{User: e.User, Name: s.nameOfUser(e.User.ID, d)}
	}
	return next, nil
}

// steps returns the changes that c stands for.
func (s *Seats) steps(c Change) ([]Change, error) {
	switch c.Op {
	case Ask:
		if who := s.Displaced(c.Origin); who != Nobody {
			return []Change{{Op: Leave, Speaker: who, By: who}, c}, nil
		}
	case BanUser:
		return s.banSteps(c)
	case Demote:
		return s.demoteSteps(c), nil
	case HandOver:
		return slices.Concat(s.removalsOfHostsRestreams(c), s.demotionsOfHostsModerators(c), []Change{c}), nil
	default:
	}
	return []Change{c}, nil
}

func (s *Seats) banSteps(c Change) (steps []Change, _ error) {
	named := c.Speaker
	if c.Speaker = Nobody; c.User.ID == "" && named != Nobody {
		if _, _, err := s.Apply(Change{Op: Kick, Speaker: named, By: c.By, Operator: c.Operator, Actor: c.Actor}); err != nil {
			return nil, err
		}
		return nil, ErrAnonymous
	}
	if _, _, err := s.Apply(c); err != nil {
		return nil, err
	}
	for _, who := range s.speakersOf(c.User.ID) {
		kick := c
		kick.Op, kick.Speaker, kick.Banned = Kick, who, true
		steps = append(steps, kick)
	}
	return append(steps, c), nil
}

func (s *Seats) demoteSteps(c Change) (steps []Change) {
	speakers := s.speakersOf(c.User.ID)
	moderators := slices.DeleteFunc(slices.Clone(speakers), func(who Speaker) bool { return s.moderator(who) < 0 })
	if either := slices.Concat(speakers, moderators); c.Speaker == Nobody && len(either) > 0 {
		c.Speaker = either[len(either)-1]
	}
	for _, who := range moderators {
		if other := c; who != c.Speaker {
			other.Speaker = who
			steps = append(steps, other)
		}
	}
	return append(steps, c)
}

// Concerns returns the speakers whose users [Seats.Decide] needs for c.
func (s *Seats) Concerns(c *Change) []Speaker {
	if len(s.Identities.Bindings) == 0 {
		return nil
	}
	speakers := []Speaker{c.By, c.Speaker}
	switch c.Op {
	case Demote, BanUser:
		key := KeyOf(c.User.ID)
		if i := s.binding(c.Speaker); i >= 0 {
			key = s.Identities.Bindings[i].Key
		}
		speakers = append(speakers, s.speakersWith(key)...)
	case HandOver:
		for _, m := range s.Moderators {
			speakers = append(speakers, m.Speaker)
		}
	case Ask: // Whom it displaces depends on the asks that are decided with it.
		for _, a := range s.Asking {
			speakers = append(speakers, a.Speaker)
		}
	default:
	}
	return slices.DeleteFunc(speakers, func(who Speaker) bool { return !s.HasUser(who) })
}
