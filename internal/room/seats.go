package room

import (
	"errors"
	"fmt"
	"slices"
)

// Op is a kind of change.
type Op string

// The changes that a room knows.
const (
	Invite Op = "invite" // names a new guest, who may then join
	Join   Op = "join"   // takes the lowest free seat
	Leave  Op = "leave"  // gives up the seat; the invitation stands
	Kick   Op = "kick"   // takes away the seat, if any, and the invitation, for good
	Mute   Op = "mute"   // removes sound and picture; the seat stays
	Unmute Op = "unmute"
	End    Op = "end" // empties the room; nothing follows
)

// A Change is something that a speaker asks of a room.
type Change struct {
	Op Op
	// Speaker is whom the change is about. Invite and End ignore it.
	Speaker Speaker
	// By is who asks. The operator acts as the Host.
	By Speaker
}

// An Event is a change that happened, at its place in the room's order.
type Event struct {
	Version uint64  `json:"version" doc:"The change's place in the room's order, from 1, with no gaps."`
	Op      Op      `json:"op" enum:"invite,join,leave,kick,mute,unmute,end"`
	Speaker Speaker `json:"speaker,omitempty" doc:"Whom the change is about."`
	By      Speaker `json:"by" doc:"Who asked for it. The operator acts as the host, speaker 1."`
	Seat    int     `json:"seat" doc:"The seat that changed, or -1 if none did."`
}

// Change returns the change that, applied to the version before, makes e.
func (e Event) Change() Change { return Change{Op: e.Op, Speaker: e.Speaker, By: e.By} }

// Why a change is refused.
var (
	ErrEnded      = errors.New("the room has ended")
	ErrFull       = errors.New("all eight guest seats are taken; try again when a guest has left")
	ErrNotInvited = errors.New("that guest was kicked, or has no invitation; ask the host for a new one")
	ErrSeated     = errors.New("that speaker has a seat already")
	ErrNotSeated  = errors.New("that speaker has no seat")
	ErrForbidden  = errors.New("only the host may do that")
	ErrKickHost   = errors.New("the host cannot be kicked; end the room instead")
)

// MaxInvited bounds a room's record. Past it, the oldest invitation that has no
// seat lapses.
const MaxInvited = 64

// A Seat is one microphone.
type Seat struct {
	Speaker Speaker `json:"speaker,omitempty"`
	// MutedBy is who muted the seat, or Nobody. A guest can undo only their own mute.
	MutedBy Speaker `json:"muted_by,omitempty"`
	// Since is the version of the join or unmute that began the current spell on
	// air. It tells a reader that skipped versions whether the spell was broken.
	Since uint64 `json:"since,omitempty"`
}

// Live reports whether the seat's sound and picture may be shown.
func (s Seat) Live() bool { return s.Speaker != Nobody && s.MutedBy == Nobody }

// Seats is a room's state after Version changes. The zero value is a new room.
type Seats struct {
	Version uint64         `json:"version"`
	Seat    [MaxSeats]Seat `json:"seats"`
	Invited []Speaker      `json:"invited,omitempty"` // the guests who may join, oldest first
	Guests  uint32         `json:"guests,omitempty"`  // how many were ever invited
	Peak    int            `json:"peak,omitempty"`    // the most seats that were ever taken at once
	Ended   bool           `json:"ended,omitempty"`
	History History        `json:"history,omitempty" hidden:"true"`
}

// Find returns the seat of who, or -1.
func (s *Seats) Find(who Speaker) int {
	return slices.IndexFunc(s.Seat[:], func(seat Seat) bool { return who != Nobody && seat.Speaker == who })
}

// Taken counts the seats that have a speaker.
func (s *Seats) Taken() (n int) {
	for _, seat := range s.Seat {
		if seat.Speaker != Nobody {
			n++
		}
	}
	return n
}

// Admits reports whether who is the host or a guest whose invitation stands.
func (s *Seats) Admits(who Speaker) bool { return who == Host || slices.Contains(s.Invited, who) }

// Apply returns the state after c and the event that records it, or why c is
// refused. It shares no memory that it writes with s, which stays valid.
func (s Seats) Apply(c Change) (Seats, Event, error) {
	if err := s.permit(c); err != nil {
		return s, Event{}, err
	}
	next := s
	next.Version++
	e := Event{Version: next.Version, Op: c.Op, Speaker: c.Speaker, By: c.By, Seat: s.Find(c.Speaker)}

	var err error
	switch c.Op {
	case Invite:
		e.Speaker, e.Seat = next.invite(), -1
	case Join:
		e.Seat, err = next.join(c.Speaker)
	case Kick:
		err = next.kick(c.Speaker)
	case Leave, Mute, Unmute:
		err = next.alter(e)
	case End:
		e.Speaker, e.Seat = Nobody, -1
		next.Seat, next.Invited, next.Ended = [MaxSeats]Seat{}, nil, true
	default:
		err = fmt.Errorf("there is no change called %q", c.Op)
	}
	if err != nil {
		return s, Event{}, err
	}
	next.Peak, next.History = max(s.Peak, next.Taken()), s.History.with(e)
	return next, e, nil
}

// permit lets the host do anything, and a guest look after their own seat.
func (s *Seats) permit(c Change) error {
	switch {
	case s.Ended:
		return ErrEnded
	case !s.Admits(c.By):
		return ErrNotInvited
	case c.By != Host && (c.Speaker != c.By || c.Op == Invite || c.Op == Kick || c.Op == End):
		return ErrForbidden
	}
	return nil
}

func (s *Seats) invite() Speaker {
	s.Guests++
	guest := Host + Speaker(s.Guests)
	s.Invited = slices.Concat(s.Invited, []Speaker{guest})
	if len(s.Invited) > MaxInvited {
		oldest := slices.IndexFunc(s.Invited, func(g Speaker) bool { return s.Find(g) < 0 })
		s.Invited = slices.Delete(s.Invited, oldest, oldest+1)
	}
	return guest
}

func (s *Seats) join(who Speaker) (seat int, err error) {
	switch {
	case !s.Admits(who):
		return -1, ErrNotInvited
	case s.Find(who) >= 0:
		return -1, ErrSeated
	case who != Host:
		seat = 1 + slices.Index(s.Seat[1:], Seat{})
		if seat == 0 {
			return -1, ErrFull
		}
	}
	s.Seat[seat] = Seat{Speaker: who, Since: s.Version}
	return seat, nil
}

func (s *Seats) kick(who Speaker) error {
	i := slices.Index(s.Invited, who)
	switch {
	case who == Host:
		return ErrKickHost
	case i < 0:
		return ErrNotInvited
	}
	s.Invited = slices.Concat(s.Invited[:i], s.Invited[i+1:])
	if seat := s.Find(who); seat >= 0 {
		s.Seat[seat] = Seat{}
	}
	return nil
}

// alter changes a taken seat. Muting the muted and unmuting the live succeed,
// and take a place in the order: whoever asked has what they wanted.
func (s *Seats) alter(e Event) error {
	if e.Seat < 0 {
		return ErrNotSeated
	}
	seat := &s.Seat[e.Seat]
	switch {
	case e.Op == Leave:
		*seat = Seat{}
	case e.Op == Mute && seat.MutedBy != Host:
		seat.MutedBy = e.By
	case e.Op == Unmute && seat.MutedBy == Host && e.By != Host:
		return ErrForbidden
	case e.Op == Unmute && seat.MutedBy != Nobody:
		seat.MutedBy, seat.Since = Nobody, s.Version
	}
	return nil
}
